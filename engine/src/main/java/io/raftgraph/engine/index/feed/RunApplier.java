package io.raftgraph.engine.index.feed;

import io.raftgraph.engine.index.message.EntryRun;
import io.raftgraph.engine.index.message.PartPosition;
import io.raftgraph.engine.index.message.ProjectedChanges;
import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.PartWriter;
import io.raftgraph.raft.Configuration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies an {@link EntryRun} to a part. Reusable; not thread-safe. */
final class RunApplier {
  private final EntryRun run = new EntryRun();
  private final ProjectedChanges changes = new ProjectedChanges();

  /**
   * Applies the entries of {@code encodedRun} that follow {@code position}, and returns the
   * position after them. Returns null, and applies nothing, if the run has another term at that
   * position.
   */
  @Nullable PartPosition applyRun(Slice encodedRun, PartPosition position, PartWriter writer) {
    run.wrap(encodedRun);
    while (run.getIndex() != position.index()) {
      if (run.getIndex() > position.index() || !run.nextEntry()) {
        return position;
      }
    }
    if (run.getTerm() != position.term()) {
      return null;
    }
    Configuration configuration = position.configuration();
    Consumer<ChangeView> applyChange = writer::applyChange;
    while (run.nextEntry()) {
      if (run.isConfiguration()) {
        configuration = Configuration.decode(run.getBody().toByteArray());
      } else {
        changes.readChanges(run.getBody(), applyChange);
      }
    }
    return run.getIndex() == position.index()
        ? position
        : new PartPosition(run.getIndex(), run.getTerm(), configuration);
  }
}
