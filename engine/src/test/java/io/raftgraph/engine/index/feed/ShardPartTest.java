package io.raftgraph.engine.index.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.engine.index.coverage.PartCoverage;
import io.raftgraph.engine.index.message.EntryRun;
import io.raftgraph.engine.index.message.FeedReport;
import io.raftgraph.engine.index.message.PartPosition;
import io.raftgraph.engine.index.message.ProjectedChanges;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.index.TraversalIndex;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.Entry;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardPartTest {
  private static final long TERM = 3;
  private static final PartPosition START =
      new PartPosition(10, TERM, new Configuration(1, List.of(1), List.of()));

  private final TraversalIndex index = new TraversalIndex(IndexLayout.EMPTY, 1, Long.MAX_VALUE);
  private final ShardPart part = new ShardPart(0, index, () -> {});
  private long round;

  @BeforeEach
  void installPart() {
    part.installWriter(part.createWriter(), START, 0);
  }

  @AfterEach
  void closeIndex() {
    index.close();
  }

  @Test
  void overlappingRunAppliesOnlyItsNewEntries() {
    assertThat(applyRun(createRun(8, TERM, 12))).isTrue();

    assertThat(getState().getPosition().index()).isEqualTo(12);
    assertThat(getState().getCoveredRound()).isEqualTo(round);
  }

  @Test
  void runAfterAGapIsNotApplied() {
    var _ = applyRun(createRun(11, TERM, 12));

    assertThat(getState().getPosition()).isEqualTo(START);
    assertThat(getState().getPartlyCoveredRound()).isZero();
  }

  @Test
  void runOfAnotherHistoryRequestsAFetch() {
    assertThat(applyRun(createRun(10, TERM - 1, 12))).isFalse();

    assertThat(getState().getPosition()).isEqualTo(START);
  }

  @Test
  void nothingIsPublishedAfterARunHasFailedUntilThePartIsBuiltAgain() {
    assertThatThrownBy(() -> applyRun(createRun(10, TERM, 11).writeByte(1)))
        .isInstanceOf(RuntimeException.class);

    var _ = applyRun(createRun(10, TERM, 12));
    part.installWriter(part.takeWriter(), new PartPosition(12, TERM, START.configuration()), 0);
    assertThat(getState().getPosition()).isEqualTo(START);

    part.discard();
    installPart();
    assertThat(applyRun(createRun(10, TERM, 12))).isTrue();
    assertThat(getState().getPosition().index()).isEqualTo(12);
  }

  private PartCoverage getState() {
    return requireNonNull(part.getState());
  }

  /** Applies the report of a leader at index 12. */
  private boolean applyRun(WireWriter run) {
    FeedReport report = new FeedReport();
    report.position.set(TERM, 12, true);
    report.appliedIndex = 12;
    report.entries.wrap(run);
    return part.applyReport(1, ++round, report, new RunApplier());
  }

  private static WireWriter createRun(long previousIndex, long previousTerm, long lastIndex) {
    WireWriter run = new WireWriter();
    EntryRun.writeHeader(previousIndex, previousTerm, run);
    for (long entryIndex = previousIndex + 1; entryIndex <= lastIndex; entryIndex++) {
      Entry entry = new Entry(entryIndex, TERM, Entry.NO_OP, new byte[0]);
      EntryRun.writeEntry(IndexLayout.EMPTY, entry, new ProjectedChanges(), run);
    }
    return run;
  }
}
