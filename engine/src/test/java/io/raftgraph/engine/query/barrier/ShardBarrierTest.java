package io.raftgraph.engine.query.barrier;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.query.message.NodeReadReply;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RecordingPlatform;
import io.raftgraph.engine.shard.FakeReplica;
import io.raftgraph.engine.shard.LogReport;
import io.raftgraph.graph.log.ChangedVertices;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.HistoryEpochs;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test is a case in which a weaker barrier on node 1 would miss a saved write. */
class ShardBarrierTest {
  private static final long READ_ROUND = 5;
  private static final List<Integer> VOTERS = List.of(1, 2, 3);
  private static final Configuration NEXT_CONFIGURATION =
      new Configuration(2, List.of(1, 2, 3, 4), List.of());

  private final EngineLoop loop = new RecordingPlatform().createLoops(5, 1).getFirst();
  private final BarrierProbes probes =
      new BarrierProbes(loop, (report, _) -> report.clear(), () -> {});
  @AutoClose private FakeReplica replica;
  private ShardBarrier barrier;

  @Test
  void laterTermOutranksALongerLog() {
    startReplica(VOTERS, List.of());
    replica.appendNoOp(1, 2);
    replica.appendNoOp(1, 3);

    receiveReport(2, READ_ROUND, 2, 2, false);
    assertThat(canAnswer()).isFalse();

    replica.appendNoOp(2, 2);
    assertThat(canAnswer()).isTrue();
  }

  @Test
  void reportFromBeforeTheReadDoesNotCount() {
    startReplica(VOTERS, List.of());

    receiveReport(2, READ_ROUND - 1, 1, 1, true);
    assertThat(canAnswer()).isFalse();

    receiveReport(2, READ_ROUND, 1, 1, true);
    assertThat(canAnswer()).isTrue();
  }

  @Test
  void reportFromBeforeTheConfigurationDoesNotCount() {
    for (int nodeId = 2; probes.getNextRound() <= READ_ROUND; nodeId++) {
      probes.requestReport(probes.getReplica(nodeId, 0), probes.getNextRound());
      loop.runCycle();
    }
    startReplica(VOTERS, List.of());

    receiveReport(2, READ_ROUND, 1, 1, false);
    assertThat(canAnswer()).isFalse();

    receiveReport(2, READ_ROUND + 1, 1, 1, false);
    assertThat(canAnswer()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "3, 0, 5, true",
    "3, 0, 4, true",
    "3, 0, 6, false",
    "3, -1, 5, false",
    "2, 0, 5, false",
    "5, 0, 5, false"
  })
  void claimNeedsALaterReportOfAnotherVoterWithoutALaterTerm(
      int reporterId, int roundOffset, long reportedTerm, boolean expectsConfirmation) {
    int leaderId = 2;
    LeaderClaims claims = new LeaderClaims(loop, (report, _) -> report.set(5, 1, false), probes);
    WireWriter claim = new WireWriter();
    NodeReadReply.writeHeader(5, Configuration.ofVoters(List.of(leaderId, 3, 4)), 1, claim);
    NodeReadReply header = new NodeReadReply();
    header.readHeader(new WireReader(claim.array(), 1, claim.size() - 1));

    receiveReport(reporterId, READ_ROUND + roundOffset, reportedTerm, 9, false);

    assertThat(claims.readClaim(0, leaderId, READ_ROUND, header) == null)
        .isEqualTo(expectsConfirmation);
  }

  @Test
  void learnerDoesNotCountItself() {
    startReplica(List.of(2, 3, 4), List.of(1));

    receiveReport(2, READ_ROUND, 1, 1, false);
    assertThat(canAnswer()).isFalse();

    receiveReport(3, READ_ROUND, 1, 1, false);
    assertThat(canAnswer()).isTrue();
  }

  @Test
  void appendedConfigurationBlocksReadsUntilItIsTruncated() {
    startReplica(VOTERS, List.of());
    receiveReport(2, READ_ROUND, 1, 2, false);

    replica.appendConfiguration(NEXT_CONFIGURATION);
    assertThat(canAnswer()).isFalse();

    replica.appendNoOp(2, 2);
    assertThat(canAnswer()).isTrue();
  }

  @Test
  void configurationInASnapshotInvalidatesTheReports() {
    startReplica(VOTERS, List.of());
    receiveReport(2, READ_ROUND, 1, 2, false);

    replica.installSnapshot(NEXT_CONFIGURATION);

    assertThat(canAnswer()).isFalse();
  }

  @Test
  void appliedIndexOfALeaderCountsOnlyWithAMajorityOfItsTerm() {
    startReplica(List.of(1, 2, 3, 4, 5), List.of());
    receiveReport(2, READ_ROUND, 1, 1, true);

    receiveReport(3, READ_ROUND, 2, 2, false);
    assertThat(canAnswer()).isFalse();

    receiveReport(4, READ_ROUND, 1, 9, false);
    assertThat(canAnswer()).isTrue();
  }

  @Test
  void reportOfALaterHistoryOverridesAMajority() {
    startReplica(VOTERS, List.of());
    receiveReport(2, READ_ROUND, 1, 1, true);
    receiveReport(3, READ_ROUND, HistoryEpochs.getFirstTerm(3), 2, true);

    assertThat(canAnswer()).isFalse();
  }

  private void startReplica(List<Integer> voters, List<Integer> learners) {
    replica = new FakeReplica(voters, learners);
    barrier = new ShardBarrier(loop, probes, new ChangedVertices(), 0, replica.getView(), () -> {});
  }

  private void receiveReport(int nodeId, long round, long term, long index, boolean isLeader) {
    probes.getReplica(nodeId, 0).reportedRound = round;
    probes.getReplica(nodeId, 0).report.set(term, index, isLeader);
  }

  private boolean canAnswer() {
    PendingRead read =
        new PendingRead(new long[1], READ_ROUND) {
          @Override
          protected void onWaitEnded() {}
        };
    LogReport target = barrier.findTarget(READ_ROUND);
    return target != null && barrier.hasReached(target, read);
  }
}
