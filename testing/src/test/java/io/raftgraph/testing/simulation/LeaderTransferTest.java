package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.SafeToStopRequest;
import io.raftgraph.protocol.v1.SafeToStopResponse;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderTransferTest {
  private static final long DELAY_NS = 500 * Scheduler.MICROSECOND_NS;

  @Test
  void restartedNodeTakesItsShardBackAndAnOperatorMovesIt() {
    Scheduler scheduler = new Scheduler(new SplittableRandom(1));
    Profile profile =
        new Profile(3, 1, 3, 32, 24, DELAY_NS, DELAY_NS, SECOND_NS, List.of(), Map.of());
    try (Simulation simulation = new Simulation(scheduler, profile, new Coverage())) {
      SimulatedCluster cluster = simulation.cluster;
      Machine preferred =
          cluster.getMachine(cluster.findNewestTopology().orElseThrow().getPreferredLeader(0));
      BooleanSupplier leads =
          () ->
              preferred.process != null
                  && preferred.process.hasReplicaMatching(0, Replica::isLeader);
      scheduler.runFor(SECOND_NS);
      cluster.crashNode(preferred, SECOND_NS);
      assertThat(scheduler.runUntil(leads, 4 * SECOND_NS)).isTrue();
      Machine other = cluster.getOtherMachines(preferred).getFirst();

      MembershipChange.Builder change = MembershipChange.newBuilder();
      change.getPreferLeaderBuilder().setNode(other.nodeId);
      ScriptedShard.callSuccessfully(cluster, other, change.build());

      assertThat(
              scheduler.runUntil(
                  () -> other.process.hasReplicaMatching(0, Replica::isLeader), SECOND_NS))
          .isTrue();
      simulation.healAndCheck();
    }
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 0.95"})
  void operatorsTransferDoesNotWaitForWarmUpOrSpareCapacity(
      boolean isWarmingUp, double utilization) {
    Scheduler scheduler = new Scheduler(new SplittableRandom(1));
    Profile profile =
        new Profile(3, 12, 3, 64, 8, DELAY_NS, DELAY_NS, SECOND_NS, List.of(), Map.of());
    try (Simulation simulation = new Simulation(scheduler, profile, new Coverage())) {
      SimulatedCluster cluster = simulation.cluster;
      Machine machine = cluster.getMachine(2);
      scheduler.runFor(SECOND_NS);
      machine.isWarmingUp = isWarmingUp;
      machine.extraNetworkDelayNs = 1300 * Scheduler.MICROSECOND_NS;
      cluster.crashNode(machine, SECOND_NS);
      scheduler.scheduleWhen(
          () -> machine.process != null,
          2 * SECOND_NS,
          () -> machine.process.utilization = utilization);
      scheduler.runFor(4 * SECOND_NS);
      IntPredicate leadsShard =
          shard -> machine.process.hasReplicaMatching(shard, Replica::isLeader);
      // The map prefers node 2 for these shards.
      int shard = IntStream.of(1, 4, 7, 10).filter(leadsShard.negate()).findFirst().orElseThrow();

      MembershipChange.Builder change = MembershipChange.newBuilder();
      change.getPreferLeaderBuilder().setShard(shard).setNode(machine.nodeId);
      ScriptedShard.callSuccessfully(cluster, cluster.getMachine(1), change.build());

      assertThat(scheduler.runUntil(() -> leadsShard.test(shard), SECOND_NS)).isTrue();
      assertThat(countLeaderships(machine)).isLessThan(4);
      machine.process.utilization = 0;
      simulation.healAndCheck();
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 4", "1300, 1"})
  void nodeThatWarmsUpGetsShardsOnlyWhileItCommitsFast(long extraDelayUs, long expectedCount) {
    Scheduler scheduler = new Scheduler(new SplittableRandom(1));
    Profile profile =
        new Profile(3, 12, 3, 64, 8, DELAY_NS, DELAY_NS, SECOND_NS, List.of(), Map.of());
    try (Simulation simulation = new Simulation(scheduler, profile, new Coverage())) {
      Machine machine = simulation.cluster.getMachine(2);
      scheduler.runFor(SECOND_NS);
      machine.isWarmingUp = true;
      machine.extraNetworkDelayNs = extraDelayUs * Scheduler.MICROSECOND_NS;
      simulation.cluster.crashNode(machine, SECOND_NS);

      assertThat(scheduler.runUntil(() -> countLeaderships(machine) > 0, 4 * SECOND_NS)).isTrue();
      scheduler.runFor(SECOND_NS / 3);
      assertThat(countLeaderships(machine)).isOne();
      scheduler.runFor(2 * SECOND_NS);
      assertThat(countLeaderships(machine)).isEqualTo(expectedCount);

      machine.isWarmingUp = false;
      assertThat(scheduler.runUntil(() -> countLeaderships(machine) == 4, 2 * SECOND_NS)).isTrue();
      simulation.healAndCheck();
    }
  }

  @Test
  void stepsOfANodeThatWarmsUpGrowWithItsShards() {
    Scheduler scheduler = new Scheduler(new SplittableRandom(1));
    Profile profile =
        new Profile(3, 48, 3, 256, 2, DELAY_NS, DELAY_NS, SECOND_NS, List.of(), Map.of());
    try (Simulation simulation = new Simulation(scheduler, profile, new Coverage())) {
      Machine machine = simulation.cluster.getMachine(2);
      scheduler.runFor(SECOND_NS);
      machine.isWarmingUp = true;
      simulation.cluster.crashNode(machine, SECOND_NS);

      assertThat(scheduler.runUntil(() -> countLeaderships(machine) > 0, 8 * SECOND_NS)).isTrue();
      // One shard per step would take 7.5 s.
      assertThat(scheduler.runUntil(() -> countLeaderships(machine) == 16, 7 * SECOND_NS)).isTrue();
      machine.isWarmingUp = false;
      simulation.healAndCheck();
    }
  }

  @Test
  void busyClusterGivesAColdNodeNoShardAndStopsNoOtherNode() {
    Scheduler scheduler = new Scheduler(new SplittableRandom(1));
    Profile profile =
        new Profile(3, 12, 3, 64, 2, DELAY_NS, DELAY_NS, SECOND_NS, List.of(), Map.of());
    try (Simulation simulation = new Simulation(scheduler, profile, new Coverage())) {
      SimulatedCluster cluster = simulation.cluster;
      Machine machine = cluster.getMachine(2);
      // A shard is also at risk while a replica lacks the file of a consumer's new snapshot.
      simulation.consumers.stopDisruptions();
      scheduler.runFor(SECOND_NS);
      cluster.getOtherMachines(machine).forEach(other -> other.process.isBusy = true);
      machine.isWarmingUp = true;
      cluster.crashNode(machine, SECOND_NS);
      scheduler.runFor(4 * SECOND_NS);

      assertThat(countLeaderships(machine)).isZero();
      assertThat(checkSafeToStop(cluster, 1))
          .isEqualTo(SafeToStopResponse.newBuilder().addColdNodes(2).build());
      assertThat(checkSafeToStop(cluster, 2).getSafe()).isTrue();

      machine.isWarmingUp = false;
      assertThat(scheduler.runUntil(() -> countLeaderships(machine) == 4, 2 * SECOND_NS)).isTrue();
      assertThat(checkSafeToStop(cluster, 1).getSafe()).isTrue();
      simulation.healAndCheck();
    }
  }

  private static SafeToStopResponse checkSafeToStop(SimulatedCluster cluster, int nodeId) {
    return (SafeToStopResponse)
        ScriptedShard.callSuccessfully(
            cluster,
            cluster.getMachine(2),
            SafeToStopRequest.newBuilder().addNodes(nodeId).build());
  }

  private static long countLeaderships(Machine machine) {
    return machine.process == null
        ? 0
        : IntStream.range(0, machine.process.getTopology().getShardCount())
            .filter(shard -> machine.process.hasReplicaMatching(shard, Replica::isLeader))
            .count();
  }
}
