package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.MILLISECOND_NS;
import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.runtime.PeerHealth;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowNodeTest {
  private static final long DELAY_NS = 500 * Scheduler.MICROSECOND_NS;
  private static final int NODE_COUNT = 7;

  private final Scheduler scheduler = new Scheduler(new SplittableRandom(1));
  private final Simulation simulation =
      new Simulation(
          scheduler,
          new Profile(
              NODE_COUNT,
              NODE_COUNT,
              3,
              16,
              24,
              DELAY_NS,
              DELAY_NS,
              SECOND_NS,
              List.of(),
              Map.of()),
          new Coverage());
  private final SimulatedCluster cluster = simulation.cluster;
  private boolean isPausing = true;

  @BeforeEach
  void warmUp() {
    scheduler.runFor(2 * SECOND_NS);
    assertThat(cluster.getMachines()).allMatch(this::leadsAShard);
  }

  @AfterEach
  void healAndCheck() {
    isPausing = false;
    try (simulation) {
      simulation.healAndCheck();
    }
  }

  @Test
  void leadershipLeavesTwoSlowNodesOnceAndReturnsWhenTheyRecover() {
    List<Machine> slowMachines = List.of(cluster.getMachine(1), cluster.getMachine(5));
    slowMachines.forEach(this::pauseRepeatedly);

    assertThat(
            scheduler.runUntil(
                () -> slowMachines.stream().noneMatch(this::leadsAShard), 2 * SECOND_NS))
        .isTrue();
    scheduler.runFor(SECOND_NS);
    double electionCount = countElections();
    scheduler.runFor(10 * SECOND_NS);
    assertThat(countElections()).isEqualTo(electionCount);
    assertThat(cluster.getMachines())
        .flatMap(machine -> machine.process.getEngine().getNode().listProblems())
        .map(Problem::getDescription)
        .satisfiesExactly(
            first -> assertThat(first).startsWith("Node 1 has been slow"),
            second -> assertThat(second).startsWith("Node 5 has been slow"));

    isPausing = false;
    assertThat(
            scheduler.runUntil(
                () -> slowMachines.stream().allMatch(this::leadsAShard), 4 * SECOND_NS))
        .isTrue();
  }

  @Test
  void slowLeaderKeepsAShardWhoseQuorumNeedsIt() {
    List<Integer> replicaNodes = cluster.findNewestTopology().orElseThrow().getReplicaNodes(0);
    Machine leader = cluster.getMachine(replicaNodes.getFirst());
    BooleanSupplier leadsShard = () -> leader.process.hasReplicaMatching(0, Replica::isLeader);
    cluster.crashNode(cluster.getMachine(replicaNodes.getLast()), 4 * SECOND_NS);
    leader.extraNetworkDelayNs = 20 * MILLISECOND_NS;

    assertThat(scheduler.runUntil(() -> !leadsShard.getAsBoolean(), 3 * SECOND_NS)).isFalse();
    assertThat(leader.process.getEngine().getNode().getPeerHealth().getState(leader.nodeId))
        .isEqualTo(PeerHealth.State.SLOW);

    assertThat(scheduler.runUntil(() -> !leadsShard.getAsBoolean(), 5 * SECOND_NS)).isTrue();
    leader.extraNetworkDelayNs = 0;
  }

  @Test
  void nothingMovesWhenAllNodesAreEquallySlow() {
    double electionCount = countElections();
    cluster.getMachines().forEach(this::pauseRepeatedly);
    scheduler.runFor(5 * SECOND_NS);

    assertThat(countElections()).isEqualTo(electionCount);
  }

  @Test
  void delayThatVisitsAllNodesInTurnMakesFewOfThemSlow() {
    for (Machine machine : cluster.getMachines()) {
      machine.extraNetworkDelayNs = 3 * MILLISECOND_NS;
      scheduler.runFor(SECOND_NS);
      machine.extraNetworkDelayNs = 0;
    }

    assertThat(Convergence.sumCounters(cluster, "raftgraph.node.slow.periods")).isBetween(1.0, 4.0);
    Machine slowMachine = cluster.getMachine(NODE_COUNT);
    slowMachine.extraNetworkDelayNs = 30 * MILLISECOND_NS;
    assertThat(scheduler.runUntil(() -> !leadsAShard(slowMachine), 2 * SECOND_NS)).isTrue();
    slowMachine.extraNetworkDelayNs = 0;
  }

  @Test
  void coldNodeKeepsItsShardUntilItsPeersAreWarm() {
    cluster.getMachines().forEach(machine -> machine.isWarmingUp = true);
    cluster.getMachines().forEach(machine -> cluster.crashNode(machine, SECOND_NS));
    scheduler.runFor(5 * SECOND_NS);
    assertThat(cluster.getMachines()).allMatch(this::leadsAShard);
    double electionCount = countElections();
    Machine slowMachine = cluster.getMachine(1);
    slowMachine.extraNetworkDelayNs = 10 * MILLISECOND_NS;
    scheduler.runFor(2 * SECOND_NS);
    assertThat(countElections()).isEqualTo(electionCount);

    cluster.getOtherMachines(slowMachine).forEach(machine -> machine.isWarmingUp = false);
    assertThat(scheduler.runUntil(() -> !leadsAShard(slowMachine), 2 * SECOND_NS)).isTrue();
    slowMachine.extraNetworkDelayNs = 0;
  }

  @Test
  void oneShortPauseMovesNothing() {
    double electionCount = countElections();
    cluster.getMachine(1).process.pause(100 * MILLISECOND_NS);
    scheduler.runFor(2 * SECOND_NS);

    assertThat(countElections()).isEqualTo(electionCount);
  }

  @Test
  void growingPausesOfAnOverloadedNodeDoNotDisconnectIt() {
    List<Integer> disconnectedNodes = new ArrayList<>();
    Topology.Listener listener =
        new Topology.Listener() {
          @Override
          public void onPeerDisconnected(int nodeId) {
            disconnectedNodes.add(nodeId);
          }
        };
    cluster.getProcesses().forEach(process -> process.getTopology().addListener(listener));
    Machine overloaded = cluster.getMachine(1);

    for (long pauseMs = 40; pauseMs <= 640; pauseMs *= 2) {
      overloaded.process.pause(pauseMs * MILLISECOND_NS);
      scheduler.runFor((pauseMs + 100) * MILLISECOND_NS);
    }

    assertThat(disconnectedNodes).isEmpty();
    assertThat(leadsAShard(overloaded)).isFalse();
    assertThat(scheduler.runUntil(() -> leadsAShard(overloaded), 4 * SECOND_NS)).isTrue();
  }

  @Test
  void nothingMovesWhileTheRoundTripsOfAllNodesGrowPastTheDownTimeout() {
    double electionCount = countElections();

    // A round trip has four of these delays, so the last one takes 240 ms.
    for (long delayMs = 1; delayMs <= 60; delayMs++) {
      for (Machine machine : cluster.getMachines()) {
        machine.extraNetworkDelayNs = delayMs * MILLISECOND_NS;
      }
      scheduler.runFor(100 * MILLISECOND_NS);
    }

    double finalElectionCount = countElections();
    cluster.getMachines().forEach(machine -> machine.extraNetworkDelayNs = 0);
    assertThat(finalElectionCount).isEqualTo(electionCount);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void silentlyCutLeaderIsReplacedWellBeforeTheElectionTimeout(
      boolean cutsInput, boolean cutsOutput) {
    Machine leader = cluster.getMachine(cluster.findNewestTopology().orElseThrow().getLeader(0));
    List<Machine> others = cluster.getOtherMachines(leader);
    List<Runnable> linkRepairs = new ArrayList<>();
    for (Machine other : others) {
      if (cutsInput) {
        linkRepairs.add(cluster.network.cutLink(other.nodeId, leader.nodeId));
      }
      if (cutsOutput) {
        linkRepairs.add(cluster.network.cutLink(leader.nodeId, other.nodeId));
      }
    }

    boolean isReplaced =
        scheduler.runUntil(
            () ->
                others.stream()
                    .anyMatch(other -> other.process.hasReplicaMatching(0, Replica::isLeader)),
            300 * MILLISECOND_NS);
    linkRepairs.forEach(Runnable::run);
    assertThat(isReplaced).isTrue();
  }

  private void pauseRepeatedly(Machine machine) {
    if (isPausing) {
      machine.process.pause(60 * MILLISECOND_NS);
      scheduler.schedule(100 * MILLISECOND_NS, () -> pauseRepeatedly(machine));
    }
  }

  private boolean leadsAShard(Machine machine) {
    return IntStream.range(0, NODE_COUNT)
        .anyMatch(shard -> machine.process.hasReplicaMatching(shard, Replica::isLeader));
  }

  private double countElections() {
    return Convergence.sumCounters(cluster, "raftgraph.elections");
  }
}
