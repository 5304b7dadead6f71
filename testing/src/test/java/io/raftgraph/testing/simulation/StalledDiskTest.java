package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.MembershipChange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The operator's commands while all writes to a node's disk block. */
class StalledDiskTest {
  @Test
  void statusNamesTheNodesWhileTheirDisksStall() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster cluster = shard.cluster) {
      shard.simulation.clients.stopLoad();
      List<Machine> machines = List.of(cluster.getMachine(1), cluster.getMachine(2));
      machines.forEach(machine -> machine.stallsWalSyncs = true);
      shard.sendWrite(shard.findLeader());
      shard.scheduler.runFor(10 * SECOND_NS);

      assertThat(shard.describeProblems(3))
          .contains("The disk of node 1", "The disk of node 2")
          .doesNotContain("The disk of node 3");

      machines.forEach(machine -> machine.stallsWalSyncs = false);
      shard.scheduler.runFor(10 * SECOND_NS);
      assertThat(shard.describeProblems(3)).isEmpty();
    }
  }

  @Test
  void statusListsADiskOnceIfBothItsWalAndItsMapStall() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster cluster = shard.cluster) {
      cluster.getMachine(3).stallsWalSyncs = true;
      cluster.getMachine(3).stallsBackgroundTasks = true;
      shard.call(1, MembershipChange.newBuilder().setUndrainNode(1).build(), ClusterMap.parser());
      shard.scheduler.runFor(10 * SECOND_NS);

      assertThat(shard.describeProblems(1)).containsOnlyOnce("The disk of node 3");
    }
  }

  @Test
  void undoneMoveRestartsWhenTheDiskOfItsDestinationRecovers() {
    ScriptedShard shard = new ScriptedShard(Map.of("node.dead.timeout", "10s"));
    try (SimulatedCluster cluster = shard.cluster) {
      Topology topology = cluster.getMachine(3).process.getTopology();
      drainNodeToStalledDisk(shard);
      shard.simulation.clients.stopLoad();
      shard.runUntil(() -> !topology.getReplicaNodes(0).contains(4));

      cluster.getMachine(4).stallsBackgroundTasks = false;
      shard.runUntil(() -> !topology.getReplicaNodes(0).contains(1));

      assertThat(shard.getReplica(cluster.getMachine(4)).getLog().getFirstIndex()).isOne();
    }
  }

  @Test
  void statusNamesAnEmptyDestinationWhoseDiskStalls() {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster _ = shard.cluster) {
      drainNodeToStalledDisk(shard);

      assertThat(shard.describeProblems(3)).contains("The disk of node 4");
    }
  }

  @Test
  void moveLeavesADestinationWhoseDiskStalls() {
    ScriptedShard shard = new ScriptedShard(Map.of("node.dead.timeout", "10s"));
    try (SimulatedCluster cluster = shard.cluster) {
      drainNodeToStalledDisk(shard);
      shard.scheduler.runFor(30 * SECOND_NS);

      assertThat(cluster.getMachine(3).process.getTopology().getReplicaNodes(0)).doesNotContain(4);
    }
  }

  private static void drainNodeToStalledDisk(ScriptedShard shard) {
    SimulatedCluster cluster = shard.cluster;
    Machine machine = cluster.getMachine(3);
    ScriptedShard.callSuccessfully(
        cluster, machine, MembershipChange.newBuilder().setAddNode(cluster.addMachine()).build());
    shard.scheduler.runFor(5 * SECOND_NS);
    cluster.getMachine(4).stallsBackgroundTasks = true;

    ScriptedShard.callSuccessfully(
        cluster, machine, MembershipChange.newBuilder().setDrainNode(1).build());
    shard.scheduler.runFor(10 * SECOND_NS);
  }

  @Test
  void drainEmptiesTheLeaderOfAnIdleShard() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      cluster.call(
          2,
          MembershipChange.newBuilder().setAddNode(cluster.cluster.addMachine()).build(),
          ClusterMap.parser());
      cluster.runFor(Duration.ofSeconds(10));
      int leaderId = cluster.findLeader(0).orElseThrow();
      int followerId = leaderId % 3 + 1;
      Machine leader = cluster.cluster.getMachine(leaderId);
      leader.stallsWalSyncs = true;
      leader.stallsBackgroundTasks = true;

      cluster.call(
          followerId,
          MembershipChange.newBuilder().setDrainNode(leaderId).build(),
          ClusterMap.parser());
      cluster.runFor(Duration.ofSeconds(20));

      assertThat(cluster.getReplica(followerId, 0).getRaft().configuration().members())
          .hasSize(3)
          .doesNotContain(leaderId);
    }
  }
}
