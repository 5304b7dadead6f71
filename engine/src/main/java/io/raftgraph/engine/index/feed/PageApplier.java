package io.raftgraph.engine.index.feed;

import io.raftgraph.engine.index.message.PageCodec;
import io.raftgraph.engine.index.message.PartPosition;
import io.raftgraph.engine.index.message.ProjectedChanges;
import io.raftgraph.engine.index.message.SnapshotPage;
import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.PartLoader;
import io.raftgraph.index.PartWriter;
import io.raftgraph.protocol.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** Applies the replies that hold pages of a log or a snapshot. All methods block. */
final class PageApplier {
  /** {@code position} is null if the page is from another history, and was not applied. */
  record LogResult(@Nullable PartPosition position, boolean hasMore, int appliedBytes) {}

  private PageApplier() {}

  static LogResult applyLogPage(byte[] reply, PartPosition start, PartWriter writer) {
    WireReader input = PageCodec.decodePage(reply);
    boolean hasMore = input.readBoolean();
    Slice run = wrapRemainingBytes(input);
    return new LogResult(new RunApplier().applyRun(run, start, writer), hasMore, run.length());
  }

  /** Finishes {@code loader} after the last page. */
  static SnapshotPage loadSnapshotPage(byte[] reply, PartLoader loader) {
    WireReader input = PageCodec.decodePage(reply);
    SnapshotPage page = SnapshotPage.readFrom(input);
    new ProjectedChanges().readChanges(wrapRemainingBytes(input), row -> loadRow(row, loader));
    if (page.isLast()) {
      loader.finish();
    }
    return page;
  }

  private static void loadRow(ChangeView row, PartLoader loader) {
    if (row.isVertex()) {
      loader.addVertex(row.source, row.getVertexVersion(), row.after);
    } else {
      loader.addEdge(
          row.getOwner(),
          row.getDirection(),
          row.label,
          row.getNeighbor(),
          row.key,
          row.timestampMs,
          row.edgeVersion,
          row.after);
    }
  }

  private static Slice wrapRemainingBytes(WireReader input) {
    return new Slice().wrap(input.array(), input.position(), input.remaining());
  }
}
