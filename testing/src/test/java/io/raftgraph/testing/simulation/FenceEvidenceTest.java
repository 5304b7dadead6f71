package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.protocol.v1.RoutingRequest;
import io.raftgraph.protocol.v1.RoutingResponse;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node goes on beside a plan without it only on recent evidence. */
class FenceEvidenceTest {
  private static final Duration ABSENCE = Duration.ofSeconds(30);

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void pausedNodesAreFencedWhenTheyResume(int intervalSeconds) {
    try (BlockingCluster cluster = startCluster(3)) {
      cluster.pauseNode(2, ABSENCE);
      cluster.pauseNode(3, ABSENCE.plusSeconds(intervalSeconds));
      cluster.forceLeader(1);
      cluster.runFor(ABSENCE.plusSeconds(intervalSeconds));

      assertThat(listFencedNodes(cluster)).containsExactly(2, 3);
    }
  }

  @Test
  void machineThatWasSuspendedWithItsClocksIsFencedWhenItResumesAlone() {
    try (BlockingCluster cluster = startCluster(3)) {
      cluster.pauseNode(3, ABSENCE.multipliedBy(10));
      cluster.beginSuspension(2, ABSENCE, false);
      cluster.forceLeader(1);
      cluster.runFor(ABSENCE);

      assertThat(listFencedNodes(cluster)).containsExactly(2);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void suspendedMajorityIsFencedAndDoesNotStopThePlan(boolean stopsWallClocks) {
    try (BlockingCluster cluster = startCluster(3)) {
      cluster.runFor(ABSENCE);
      suspendMajority(cluster, stopsWallClocks);
      cluster.forceLeader(1);
      cluster.runFor(ABSENCE.multipliedBy(2));

      assertThat(listFencedNodes(cluster)).containsExactly(2, 3);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void suspendedMajorityThatResumesInAPartitionDoesNotStopThePlan(boolean stopsWallClocks) {
    try (BlockingCluster cluster = startCluster(3)) {
      cluster.runFor(ABSENCE);
      suspendMajority(cluster, stopsWallClocks);
      cluster.forceLeader(1);
      cluster.isolateNode(1);
      cluster.runFor(ABSENCE.multipliedBy(2));
      cluster.healNetwork();
      cluster.runFor(Duration.ofSeconds(5));

      assertThat(listFencedNodes(cluster)).doesNotContain(1);
    }
  }

  @Test
  void majorityThatWasCutOffAndThenSuspendedIsFenced() {
    try (BlockingCluster cluster = startCluster(3)) {
      cluster.isolateNode(1);
      cluster.runFor(ABSENCE.multipliedBy(2));
      suspendMajority(cluster, false);
      cluster.forceLeader(1);
      cluster.healNetwork();
      cluster.runFor(ABSENCE.multipliedBy(2));

      assertThat(listFencedNodes(cluster)).containsExactly(2, 3);
    }
  }

  @Test
  void isolatedNodesThatMeetJustBeforeTheNoticeAreFenced() {
    try (BlockingCluster cluster = startCluster(3)) {
      Runnable reconnectSurvivor =
          cluster.cluster.network.isolateMachine(cluster.cluster.getMachine(1));
      cluster.isolateNode(2);
      cluster.forceLeader(1);
      cluster.healNetwork();
      cluster.runFor(Duration.ofSeconds(1));
      reconnectSurvivor.run();
      cluster.runFor(Duration.ofSeconds(5));

      assertThat(listFencedNodes(cluster)).containsExactly(2, 3);
    }
  }

  @Test
  void planStopsWhenItMeetsAMajorityThatWasOnlyCutOff() {
    try (BlockingCluster cluster = startCluster(3)) {
      cluster.isolateNode(1);
      cluster.forceLeader(1);
      cluster.runFor(ABSENCE);
      cluster.healNetwork();
      cluster.runFor(Duration.ofSeconds(2));

      assertThat(listFencedNodes(cluster)).containsExactly(1);
      assertThatThrownBy(
              () -> cluster.call(1, RoutingRequest.getDefaultInstance(), RoutingResponse.parser()))
          .hasMessageStartingWith("UNAVAILABLE");
      assertThat(
              cluster
                  .call(1, StatusRequest.getDefaultInstance(), StatusResponse.parser())
                  .toString())
          .contains("were only cut off");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostMajorityThatHasReturnedDoesNotStopThePlan(boolean restartsSurvivor) {
    try (BlockingCluster cluster = startCluster(3)) {
      cluster.crashNode(2, ABSENCE);
      cluster.crashNode(3, ABSENCE);
      cluster.forceLeader(1);
      cluster.isolateNode(1);
      cluster.runFor(ABSENCE.multipliedBy(2));
      if (restartsSurvivor) {
        cluster.restartNode(1);
      }
      cluster.healNetwork();
      cluster.runFor(Duration.ofSeconds(5));

      assertThat(listFencedNodes(cluster)).doesNotContain(1);
    }
  }

  /** Idle nodes that share no shard do not probe each other by themselves. */
  @Test
  void mistakenPlanFencesNoNodeOfAnIdleMajority() {
    try (BlockingCluster cluster = startCluster(15)) {
      cluster.runFor(ABSENCE);
      cluster.isolateNode(1);
      cluster.forceLeader(1);
      cluster.pauseNode(2, Duration.ofSeconds(1));
      cluster.runFor(Duration.ofSeconds(2));
      cluster.healNetwork();
      cluster.runFor(Duration.ofSeconds(10));

      assertThat(listFencedNodes(cluster)).containsExactly(1);
      assertThat(cluster.cluster.getOtherMachines(cluster.cluster.getMachine(1)))
          .allMatch(machine -> machine.disk.exists("ignored-plans"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void independentPlansDoNotBothServeAfterLateNotices(boolean isPartitioned) {
    ScriptedShard shard = new ScriptedShard(Map.of());
    try (SimulatedCluster cluster = shard.cluster) {
      List<Machine> survivors = List.of(cluster.getMachine(3), cluster.getMachine(1));
      cluster.getMachines().forEach(shard::stopNode);
      for (Machine survivor : survivors) {
        shard.startNode(survivor);
        shard.forceLeader(survivor);
        shard.stopNode(survivor);
      }
      shard.simulation.clients.stopLoad();

      survivors.forEach(survivor -> survivor.downUntilNs = 0);
      if (isPartitioned) {
        Runnable healNetwork = cluster.network.isolateMachine(survivors.getFirst());
        shard.scheduler.runFor(40 * SECOND_NS);
        healNetwork.run();
      } else {
        survivors.forEach(survivor -> survivor.extraNetworkDelayNs = 3 * SECOND_NS);
      }
      shard.scheduler.runFor(30 * SECOND_NS);

      assertThat(survivors).anyMatch(FenceEvidenceTest::isFenced);
    }
  }

  @ParameterizedTest
  @CsvSource({"1,3", "3,1"})
  void earlierOfTwoIndependentPlansStopsAfterALongPartition(int earlierNode, int laterNode) {
    try (BlockingCluster cluster = startCluster(3)) {
      cluster.crashNode(2, Duration.ofDays(1));
      cluster.isolateNode(earlierNode);
      cluster.forceLeader(earlierNode);
      cluster.forceLeader(laterNode);
      cluster.runFor(ABSENCE.multipliedBy(2));
      cluster.healNetwork();
      cluster.runFor(Duration.ofSeconds(5));

      assertThat(isFenced(cluster.cluster.getMachine(earlierNode))).isTrue();
      assertThat(isFenced(cluster.cluster.getMachine(laterNode))).isFalse();
    }
  }

  private static BlockingCluster startCluster(int nodeCount) {
    BlockingCluster cluster = new BlockingCluster(1, nodeCount, 3, Map.of());
    cluster.runFor(Duration.ofSeconds(5));
    return cluster;
  }

  private static void suspendMajority(BlockingCluster cluster, boolean stopsWallClocks) {
    for (int nodeId : List.of(2, 3)) {
      cluster.beginSuspension(nodeId, ABSENCE, stopsWallClocks);
    }
  }

  private static List<Integer> listFencedNodes(BlockingCluster cluster) {
    return IntStream.rangeClosed(1, cluster.cluster.getMachines().size())
        .filter(nodeId -> isFenced(cluster.cluster.getMachine(nodeId)))
        .boxed()
        .toList();
  }

  private static boolean isFenced(Machine machine) {
    return machine.process.getEngine().getNode().isFenced();
  }
}
