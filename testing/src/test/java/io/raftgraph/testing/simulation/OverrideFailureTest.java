package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.MembershipChange;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Interrupts replicas that discard a replaced history. {@link CommitObserver} checks every applied
 * entry.
 */
class OverrideFailureTest {
  private static final long SECOND_NS = Scheduler.SECOND_NS;
  private static final long DELAY_NS = 500 * Scheduler.MICROSECOND_NS;
  private static final long UNTIL_HEALED_NS = 1000 * SECOND_NS;
  private static final Map<String, String> SETTINGS =
      Map.of("log.segment.size", "4KiB", "wal.file.size", "64KiB", "checkpoint.log.size", "8KiB");

  @Test
  void powerLossAtAnyPointOfTheDiscardNeverMixesHistories() {
    for (int trial = 0; trial < 60; trial++) {
      Scheduler scheduler = new Scheduler(new SplittableRandom(trial));
      Profile profile =
          new Profile(3, 1, 3, 4, 1, DELAY_NS, DELAY_NS, SECOND_NS, List.of(), SETTINGS);
      try (SimulatedCluster cluster = new SimulatedCluster(scheduler, profile, new Coverage())) {
        interruptDiscard(cluster, trial * DELAY_NS / 5);
      }
    }
  }

  @Test
  void mapOfOverriddenMetadataGroupSupersedesLaterVersionsOfTheOldHistory() {
    ScriptedShard shard = new ScriptedShard(SETTINGS);
    SimulatedCluster cluster = shard.cluster;
    Machine survivor = cluster.getMachine(3);
    shard.stopNode(survivor);
    shard.scheduler.runFor(2 * SECOND_NS);
    for (int nodeId : List.of(2, 1, 2)) {
      MembershipChange.Builder change = MembershipChange.newBuilder();
      change.getPreferLeaderBuilder().setNode(nodeId);
      ScriptedShard.callSuccessfully(cluster, cluster.getMachine(1), change.build());
    }
    // The new history does not know this node.
    ScriptedShard.callSuccessfully(
        cluster,
        cluster.getMachine(1),
        MembershipChange.newBuilder().setAddNode(cluster.addMachine()).build());
    shard.runUntil(() -> cluster.getMachine(4).process != null);
    shard.scheduler.runFor(SECOND_NS);
    cluster.getOtherMachines(survivor).forEach(shard::stopNode);
    shard.startNode(survivor);
    shard.forceLeader(survivor, 1);

    cluster.getOtherMachines(survivor).forEach(machine -> machine.downUntilNs = 0);

    shard.runUntil(
        () ->
            cluster.getProcesses().stream()
                    .map(process -> process.getTopology().getClusterMap())
                    .distinct()
                    .count()
                == 1);
    shard.healAndCheck();
  }

  @Test
  void leavingReplicaVotesAgainWhileItsMoveIsBlocked() {
    ScriptedShard shard = new ScriptedShard(SETTINGS);
    try (SimulatedCluster cluster = shard.cluster) {
      Machine survivor = cluster.getMachine(2);
      ScriptedShard.callSuccessfully(
          cluster,
          survivor,
          MembershipChange.newBuilder().setAddNode(cluster.addMachine()).build());
      ScriptedShard.callSuccessfully(
          cluster, survivor, MembershipChange.newBuilder().setDrainNode(1).build());
      shard.runUntil(() -> survivor.process.getTopology().getPlacement(0).getLeavingNode() == 1);
      shard.stopNode(cluster.getMachine(4));

      shard.simulation.faults.injectFault(Fault.ISOLATION, survivor, 3 * SECOND_NS);
      shard.forceLeader(survivor, 0);
      shard.scheduler.runFor(10 * SECOND_NS);

      assertThat(shard.getReplica(survivor).getRaft().configuration().voters())
          .containsOnly(1, 2, 3);
      assertThat(survivor.process.getTopology().getPlacement(0).getLeavingNode())
          .as("the leaving node of the blocked move")
          .isEqualTo(1);
    }
  }

  private static void interruptDiscard(SimulatedCluster cluster, long powerLossDelayNs) {
    Scheduler scheduler = cluster.scheduler;
    Clients clients = new Clients(cluster);
    FaultInjector faults = new FaultInjector(cluster);
    Machine first = cluster.getMachine(1);
    Machine survivor = cluster.getMachine(3);
    clients.startLoad();
    scheduler.runFor(SECOND_NS);

    // The first override leaves nodes 1 and 2 as all the voters, so they can elect without node 3.
    cluster.crashNode(survivor, UNTIL_HEALED_NS);
    cluster.crashNode(cluster.getMachine(2), 3 * SECOND_NS);
    ScriptedShard.forceLeader(cluster, first, 0);
    assertThat(
            scheduler.runUntil(
                () ->
                    first
                        .process
                        .findReplica(0)
                        .getAppliedState()
                        .getConfiguration()
                        .voters()
                        .equals(List.of(1, 2)),
                10 * SECOND_NS))
        .isTrue();
    scheduler.runFor(2 * SECOND_NS);

    faults.injectFault(Fault.ISOLATION, survivor, 3 * SECOND_NS);
    survivor.downUntilNs = 0;
    ScriptedShard.forceLeader(cluster, survivor, 0);
    Replica replaced = first.process.findReplica(0);
    while (!replaced.isClosed()) {
      scheduler.runFor(DELAY_NS / 5);
    }
    scheduler.runFor(powerLossDelayNs);
    cluster.cutPower(survivor, UNTIL_HEALED_NS);
    cluster.getOtherMachines(survivor).forEach(machine -> cluster.cutPower(machine, 0));
    scheduler.runFor(3 * SECOND_NS);

    faults.healCluster();
    clients.stopLoad();
    Convergence.awaitConvergence(cluster, clients, List::of);
    Convergence.checkDigests(cluster);
    Convergence.checkSegments(cluster);
  }
}
