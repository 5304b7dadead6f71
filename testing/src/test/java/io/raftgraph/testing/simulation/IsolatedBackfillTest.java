package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.MembershipChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** To a replica that is cut off, its draining peers look dead, although they hold the history. */
class IsolatedBackfillTest {
  private static final int DEAD_TIMEOUT_S = 10;

  @Test
  void isolatedReplicaKeepsTheHistoryOfItsDrainingPeers() {
    Map<String, String> settings = new HashMap<>(ScriptedShard.SLOW_BACKFILL_SETTINGS);
    settings.put("node.dead.timeout", DEAD_TIMEOUT_S + "s");
    ScriptedShard shard = new ScriptedShard(settings);
    try (SimulatedCluster cluster = shard.cluster) {
      shard.scheduler.runFor(20 * SECOND_NS);
      shard.simulation.clients.stopLoad();
      Machine isolated = cluster.getMachine(3);
      shard.installSnapshot(isolated, true);
      List<Integer> drainingNodes = List.of(1, 2);
      for (int nodeId : drainingNodes) {
        MembershipChange addition =
            MembershipChange.newBuilder().setAddNode(cluster.addMachine()).build();
        ScriptedShard.callSuccessfully(cluster, isolated, addition);
        ScriptedShard.callSuccessfully(
            cluster, isolated, MembershipChange.newBuilder().setDrainNode(nodeId).build());
      }
      Replica replica = shard.getReplica(isolated);
      shard.runUntil(() -> replica.getLoop().getTopology().isDraining(2));
      shard.runUntil(() -> replica.getRaft().hasLooseLagBound());
      // The moves stay incomplete, so that both draining nodes remain voters.
      shard.stopNode(cluster.getMachine(4));
      shard.stopNode(cluster.getMachine(5));
      List<Runnable> linkRepairs = new ArrayList<>();
      for (int nodeId : drainingNodes) {
        linkRepairs.add(cluster.network.cutLink(nodeId, 3));
        linkRepairs.add(cluster.network.cutLink(3, nodeId));
      }

      shard.scheduler.runFor(DEAD_TIMEOUT_S * SECOND_NS);
      assertThat(replica.isCaughtUp(0)).isFalse();
      shard.scheduler.runFor(2 * DEAD_TIMEOUT_S * SECOND_NS);
      assertThat(RetentionFloor.needsBackfill(replica)).isTrue();
      assertThat(replica.getRaft().configuration().voters()).containsAll(drainingNodes);
      linkRepairs.forEach(Runnable::run);
      shard.runUntil(() -> !RetentionFloor.needsBackfill(replica));

      assertThat(shard.getFloorIndex(isolated)).isEqualTo(1);
    }
  }
}
