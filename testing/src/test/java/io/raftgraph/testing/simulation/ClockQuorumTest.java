package io.raftgraph.testing.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.protocol.v1.RoutingRequest;
import io.raftgraph.protocol.v1.RoutingResponse;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A minority of all nodes' clocks has no effect, also if it is a majority of the reachable ones.
 */
final class ClockQuorumTest {
  private static final Duration ERROR = Duration.ofDays(60);

  @Test
  void oneWrongClockOfTwoHasNoEffectAfterARestart() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      cluster.runFor(Duration.ofSeconds(15));
      cluster.setClockError(3, ERROR);
      cluster.crashNode(2, ERROR);
      cluster.crashNode(1, Duration.ofSeconds(5));
      cluster.crashNode(3, Duration.ofSeconds(5));
      cluster.runFor(Duration.ofMinutes(11));
      // A correct clock also varies by some milliseconds.
      cluster.setClockError(1, Duration.ofMillis(-5));
      cluster.runFor(Duration.ofSeconds(10));

      assertTimesAreCorrect(cluster, 1);
      assertTimesAreCorrect(cluster, 3);
    }
  }

  @Test
  void twoWrongClocksOfFiveHaveNoEffectWhileTwoNodesAreDown() {
    try (BlockingCluster cluster = new BlockingCluster(1, 5, 3, Map.of())) {
      cluster.runFor(Duration.ofSeconds(3));
      cluster.crashNode(2, ERROR);
      cluster.crashNode(5, ERROR);
      cluster.runFor(Duration.ofSeconds(10));
      cluster.setClockError(1, ERROR);
      cluster.setClockError(4, ERROR);
      cluster.runFor(Duration.ofSeconds(80));

      IntStream.of(1, 3, 4).forEach(nodeId -> assertTimesAreCorrect(cluster, nodeId));
    }
  }

  @Test
  void partitionedRackOfThirtyNodesKeepsClusterTime() {
    try (BlockingCluster cluster = new BlockingCluster(1, 30, 3, Map.of())) {
      cluster.runFor(Duration.ofSeconds(3));
      for (int nodeId = 1; nodeId <= 10; nodeId++) {
        cluster.setClockError(nodeId, ERROR);
        for (int otherId = 11; otherId <= 30; otherId++) {
          var _ = cluster.cluster.network.cutLink(nodeId, otherId);
          var _ = cluster.cluster.network.cutLink(otherId, nodeId);
        }
      }
      cluster.runFor(Duration.ofSeconds(75));

      IntStream.rangeClosed(1, 30).forEach(nodeId -> assertTimesAreCorrect(cluster, nodeId));
    }
  }

  @Test
  void isolatedNodeGivesClientsNoTimeAfterARestart() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      cluster.isolateNode(3);
      cluster.setClockError(3, Duration.ofHours(-1));
      cluster.restartNode(3);
      cluster.runFor(Duration.ofSeconds(10));

      assertThat(getPublishedTimeMs(cluster, 3)).isZero();
      assertThat(getPublishedTimeMs(cluster, 1)).isPositive();
    }
  }

  private static long getPublishedTimeMs(BlockingCluster cluster, int nodeId) {
    return cluster
        .call(nodeId, RoutingRequest.getDefaultInstance(), RoutingResponse.parser())
        .getClusterTimeMs();
  }

  private static void assertTimesAreCorrect(BlockingCluster cluster, int nodeId) {
    ClusterClock clock =
        requireNonNull(cluster.cluster.getMachine(nodeId).process).getEngine().getClock();
    long trueTimeMs = cluster.getTrueTimeMs();
    assertThat(clock.getTimeMs()).isBetween(trueTimeMs - 3000, trueTimeMs + 3000);
    assertThat(clock.getExpiryTimeMs()).isBetween(trueTimeMs - 3000, trueTimeMs + 3000);
  }
}
