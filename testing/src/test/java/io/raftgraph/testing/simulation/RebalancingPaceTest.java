package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.MILLISECOND_NS;
import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.admission.RequestPriority;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.MembershipChange;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rebalances four of eight shards from node 1 to the new node 4, which is in the same rack. */
class RebalancingPaceTest {
  private static final int MOVE_COUNT = 4;
  private static final long STEP_NS = 5 * MILLISECOND_NS;

  private final BlockingCluster blockingCluster = new BlockingCluster(1, 3, 8, 3, Map.of());
  private final SimulatedCluster cluster = blockingCluster.cluster;
  private final IntSummaryStatistics concurrentMoveCounts = new IntSummaryStatistics();

  @BeforeEach
  void addNode() {
    submitChange(MembershipChange.newBuilder().setAddNode(cluster.addMachine()));
    blockingCluster.runFor(Duration.ofSeconds(5));
  }

  @AfterEach
  void closeCluster() {
    blockingCluster.close();
  }

  @Test
  void replicasMoveConcurrentlyWithoutLiveTraffic() {
    runRebalancing(false);

    assertThat(concurrentMoveCounts.getMax()).isEqualTo(MOVE_COUNT);
  }

  @Test
  void replicasMoveOneAtATimeUnderLiveTraffic() {
    long durationNs = runRebalancing(true);

    assertThat(concurrentMoveCounts.getMax()).isEqualTo(1);
    assertThat(durationNs).isLessThan(4 * SECOND_NS);
  }

  @Test
  void saturatedNodeReceivesAllItsReplicasSlowly() {
    requireNonNull(cluster.getMachine(4).process).utilization = 1;

    assertThat(runRebalancing(true)).isGreaterThan((MOVE_COUNT - 1) * 2 * SECOND_NS);
  }

  /** Returns the duration of a complete rebalancing. */
  private long runRebalancing(boolean hasLiveTraffic) {
    for (long timeNs = 0; timeNs < SECOND_NS; timeNs += STEP_NS) {
      runStep(hasLiveTraffic);
    }
    long startNs = cluster.scheduler.getNowNs();
    submitChange(
        MembershipChange.newBuilder()
            .setRebalance(MembershipChange.Rebalance.getDefaultInstance()));
    while (getMap().getRebalancing()) {
      assertThat(cluster.scheduler.getNowNs() - startNs).isLessThan(30 * SECOND_NS);
      concurrentMoveCounts.accept(
          (int)
              getMap().getShardsList().stream()
                  .filter(shard -> shard.getJoiningNode() == 4)
                  .count());
      runStep(hasLiveTraffic);
    }
    assertThat(getMap().getShardsList())
        .filteredOn(shard -> shard.getNodesList().contains(4))
        .hasSize(MOVE_COUNT);
    return cluster.scheduler.getNowNs() - startNs;
  }

  private void runStep(boolean hasLiveTraffic) {
    if (hasLiveTraffic) {
      ClientConnection.sendRequest(
          cluster,
          cluster.getMachine(2).process,
          GetRequest.newBuilder().setVertex(BlockingCluster.findVertex("account", 0)).build(),
          RequestPriority.LIVE,
          0,
          _ -> {});
    }
    cluster.scheduler.runFor(STEP_NS);
  }

  private void submitChange(MembershipChange.Builder change) {
    ScriptedShard.callSuccessfully(cluster, cluster.getMachine(3), change.build());
  }

  private ClusterMap getMap() {
    return cluster.findNewestTopology().orElseThrow().getClusterMap();
  }
}
