package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.MembershipChange;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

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
}
