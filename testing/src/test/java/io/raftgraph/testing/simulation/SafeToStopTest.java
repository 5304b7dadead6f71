package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.SafeToStopRequest;
import io.raftgraph.protocol.v1.SafeToStopResponse;
import io.raftgraph.storage.segment.SegmentLog;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SafeToStopTest {
  @Test
  void replicaWithStalledDiskDoesNotCountInAnIdleShard() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster cluster = shard.cluster) {
      stopLoadAndAwaitRepairs(shard);

      cluster.getMachine(3).stallsWalSyncs = true;
      assertThat(isSafeToStop(shard, 1)).isFalse();
      shard.sendWrite(cluster.getMachine(1));
      shard.scheduler.runFor(10 * SECOND_NS);
      assertThat(isSafeToStop(shard, 3)).isTrue();
      assertThat(shard.describeProblems(1)).contains("the replica on node 3 lags");

      cluster.getMachine(3).stallsWalSyncs = false;
      shard.scheduler.runFor(3 * SECOND_NS);
      assertThat(isSafeToStop(shard, 1)).isTrue();
      assertThat(shard.describeProblems(1)).isEmpty();
    }
  }

  @Test
  void nodeThatIsShuttingDownDoesNotCount() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster cluster = shard.cluster) {
      SimulatedProcess process = cluster.getMachine(3).process;
      process.runOnNode(() -> process.getEngine().handOverLeadership(() -> {}));
      shard.scheduler.runFor(3 * SECOND_NS);

      assertThat(isSafeToStop(shard, 2)).isFalse();
      assertThat(isSafeToStop(shard, 3)).isTrue();
      assertThat(shard.describeProblems(1)).isEqualTo("Node 3 is shutting down.");
    }
  }

  @Test
  void relayBetweenTheOtherReplicasIsNotSafeToStop() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster cluster = shard.cluster) {
      cluster.network.cutLink(2, 3);
      cluster.network.cutLink(3, 2);
      shard.scheduler.runFor(10 * SECOND_NS);

      assertThat(isSafeToStop(shard, 1)).isFalse();
      assertThat(isSafeToStop(shard, 2)).isTrue();
      assertThat(shard.describeProblems(1)).contains("Node 2 reaches the nodes [3] only through");
    }
  }

  @Test
  void rebuiltReplicaCountsOnlyOnceItHoldsTheRetainedLog() {
    ScriptedShard shard = new ScriptedShard(ScriptedShard.SLOW_BACKFILL_SETTINGS);
    try (SimulatedCluster cluster = shard.cluster) {
      shard.simulation.clients.stopLoad();
      Machine rebuilt = cluster.getMachine(3);
      assertThat(shard.simulation.faults.injectFault(Fault.WIPED_DISK, rebuilt, SECOND_NS))
          .isTrue();
      shard.startNode(rebuilt);
      shard.runUntil(() -> shard.getReplica(rebuilt).isCurrent());
      shard.scheduler.runFor(SECOND_NS);

      assertThat(isSafeToStop(shard, 1)).isFalse();
      assertThat(shard.describeProblems(1)).contains("still copying the retained log");

      shard.runUntil(() -> shard.getReplica(rebuilt).getLog().getFirstIndex() == 1);
      assertThat(isSafeToStop(shard, 1)).isTrue();
    }
  }

  @Test
  void replicaWithADamagedSegmentCountsOnlyAfterItsRepair() {
    ScriptedShard shard = new ScriptedShard(ScriptedShard.SLOW_BACKFILL_SETTINGS);
    try (SimulatedCluster cluster = shard.cluster) {
      stopLoadAndAwaitRepairs(shard);
      SegmentLog log = shard.corruptSealedSegments(cluster.getMachine(3));

      assertThat(isSafeToStop(shard, 1)).isFalse();
      assertThat(isSafeToStop(shard, 3)).isTrue();

      shard.runUntil(() -> log.getCorruptRanges().isEmpty());
      assertThat(isSafeToStop(shard, 1)).isTrue();
    }
  }

  @Test
  void replicaWithADamagedSegmentIsReportedAsBackfilling() {
    ScriptedShard shard = new ScriptedShard(ScriptedShard.SLOW_BACKFILL_SETTINGS);
    try (SimulatedCluster cluster = shard.cluster) {
      shard.simulation.clients.stopLoad();
      SegmentLog log = shard.corruptSealedSegments(cluster.getMachine(3));
      assertThat(shard.describeProblems(1)).contains("still copying the retained log");

      shard.runUntil(() -> log.getCorruptRanges().isEmpty());
      assertThat(shard.describeProblems(1)).doesNotContain("still copying the retained log");
    }
  }

  @Test
  void destinationOfAMoveCountsAsTheVoterThatItReplaces() {
    ScriptedShard shard = new ScriptedShard(ScriptedShard.SLOW_BACKFILL_SETTINGS);
    try (SimulatedCluster cluster = shard.cluster) {
      shard.simulation.clients.stopLoad();
      shard.call(
          1,
          MembershipChange.newBuilder().setAddNode(cluster.addMachine()).build(),
          ClusterMap.parser());
      shard.call(1, MembershipChange.newBuilder().setDrainNode(1).build(), ClusterMap.parser());
      Machine destination = cluster.getMachine(4);
      shard.runUntil(
          () ->
              destination.process != null
                  && destination.process.hasReplicaMatching(0, Replica::isCurrent));

      assertThat(checkSafeToStop(shard, 4).getShardsAtRiskList()).doesNotContain(0);
      assertThat(checkSafeToStop(shard, 2, 4).getShardsAtRiskList()).contains(0);
      assertThat(shard.getReplica(destination).getRaft().configuration().isVoter(4)).isFalse();
    }
  }

  /** The small tail of {@link ScriptedShard} can make a healthy follower copy segments. */
  private static void stopLoadAndAwaitRepairs(ScriptedShard shard) {
    shard.simulation.clients.stopLoad();
    int secondCount = 0;
    do {
      assertThat(++secondCount)
          .as("seconds until all replicas are complete")
          .isLessThanOrEqualTo(2);
      shard.scheduler.runFor(SECOND_NS);
    } while (!isSafeToStop(shard, 1) || !isSafeToStop(shard, 3));
  }

  private static boolean isSafeToStop(ScriptedShard shard, int nodeId) {
    return checkSafeToStop(shard, nodeId).getSafe();
  }

  private static SafeToStopResponse checkSafeToStop(ScriptedShard shard, Integer... nodeIds) {
    return shard.call(
        1,
        SafeToStopRequest.newBuilder().addAllNodes(List.of(nodeIds)).build(),
        SafeToStopResponse.parser());
  }
}
