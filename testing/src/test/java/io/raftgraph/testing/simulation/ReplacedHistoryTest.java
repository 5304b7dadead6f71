package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes 1 and 2 miss an override on node 3, and return while it is down. Node 4 has no replica. */
class ReplacedHistoryTest {
  private final ScriptedShard shard = new ScriptedShard(Map.of());
  @AutoClose private final SimulatedCluster cluster = shard.cluster;
  private final List<Machine> oldMajority = List.of(cluster.getMachine(1), cluster.getMachine(2));
  private final Machine survivor = cluster.getMachine(3);

  @BeforeEach
  void overrideAndStopSurvivor() {
    ScriptedShard.callSuccessfully(
        cluster, survivor, MembershipChange.newBuilder().setAddNode(cluster.addMachine()).build());
    shard.runUntil(() -> cluster.getMachine(4).process != null);
    shard.scheduler.runFor(SECOND_NS);

    oldMajority.forEach(shard::stopNode);
    shard.forceLeader(survivor, 0);
    shard.scheduler.runFor(SECOND_NS);
    shard.stopNode(survivor);
  }

  @Test
  void oldMajorityWaitsForTheSurvivor() {
    assertOldMajorityElectsNoLeader();

    shard.startNode(survivor);
    shard.runUntil(() -> shard.getReplica(survivor).getRaft().configuration().voters().size() == 3);
  }

  @Test
  void oldMajorityKeepsItsLogForAnotherOverride() {
    assertOldMajorityElectsNoLeader();
    Machine successor = oldMajority.getFirst();
    long appliedIndex = shard.getReplica(successor).getAppliedIndex();

    shard.forceLeader(successor, 0);

    assertThat(appliedIndex).isGreaterThan(1);
    assertThat(shard.getReplica(successor).isLeader()).isTrue();
    assertThat(shard.getReplica(successor).getAppliedIndex()).isGreaterThan(appliedIndex);
  }

  @Test
  void oldMajorityWaitsAfterAllOtherNodesRestarted() {
    cluster.crashNode(cluster.getMachine(4), 0);
    shard.scheduler.runFor(2 * SECOND_NS);

    assertOldMajorityElectsNoLeader();
  }

  @Test
  @ExpectedFailure("replaced replicas resume if they reach no node that has seen the override")
  void oldMajorityWaitsWhileAllOtherNodesAreDown() {
    shard.stopNode(cluster.getMachine(4));

    assertOldMajorityElectsNoLeader();
  }

  private void assertOldMajorityElectsNoLeader() {
    oldMajority.forEach(shard::startNode);
    boolean hasElected =
        shard.scheduler.runUntil(
            () -> oldMajority.stream().anyMatch(machine -> shard.getReplica(machine).isLeader()),
            10 * SECOND_NS);
    assertThat(hasElected).as("the replaced history has a leader").isFalse();
  }
}
