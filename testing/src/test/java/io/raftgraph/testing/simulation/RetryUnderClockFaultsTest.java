package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.RoutingRequest;
import io.raftgraph.protocol.v1.RoutingResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resends increments of every age while clocks step and all nodes restart. */
final class RetryUnderClockFaultsTest {
  private static final int ROUND_COUNT = 12;
  private static final List<Duration> CLOCK_ERRORS =
      List.of(Duration.ZERO, Duration.ofSeconds(45), Duration.ofMinutes(3), Duration.ofDays(1));

  private final List<WriteRequest> requests = new ArrayList<>();
  private final Set<WriteRequest> acknowledgedRequests = new HashSet<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void noIncrementIsAppliedTwiceAndNewWritesContinue(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    try (BlockingCluster cluster =
        new BlockingCluster(seed, Map.of("write.deduplication.window", "20s"))) {
      ForwardTimeChecker timeChecker = new ForwardTimeChecker(cluster.cluster);
      cluster.runFor(Duration.ofSeconds(3));
      for (int round = 0; round < ROUND_COUNT; round++) {
        injectFaults(cluster, random);
        // Long enough for a step of cluster time.
        for (int step = 0; step < 8; step++) {
          cluster.runFor(Duration.ofSeconds(9));
          timeChecker.checkTimes();
          requests.add(createIncrement(cluster, 1000L * random.nextInt(-10, 20)));
          sendWrite(cluster, requests.getLast());
          for (int retry = 0; retry < 10; retry++) {
            sendWrite(cluster, requests.get(random.nextInt(requests.size())));
          }
        }
        requests.add(createIncrement(cluster, 0));
        cluster.call(requests.getLast(), WriteResponse.parser());
      }

      for (WriteRequest request : requests) {
        GetRequest get =
            GetRequest.newBuilder()
                .setVertex(request.getMutations(0).getPutVertex().getVertex())
                .build();
        var properties = cluster.get(get).getPropertiesList();
        if (acknowledgedRequests.contains(request) || !properties.isEmpty()) {
          assertThat(properties).containsExactly(Elements.createProperty("count", 1));
        }
      }
      assertThat(acknowledgedRequests).hasSizeGreaterThan(7 * ROUND_COUNT);
    }
  }

  private static void injectFaults(BlockingCluster cluster, SplittableRandom random) {
    Duration error =
        CLOCK_ERRORS
            .get(random.nextInt(CLOCK_ERRORS.size()))
            .multipliedBy(random.nextBoolean() ? 1 : -1);
    List<Integer> nodes = IntStream.rangeClosed(1, BlockingCluster.NODE_COUNT).boxed().toList();
    nodes.forEach(node -> cluster.setClockError(node, error));
    if (random.nextInt(3) == 0) {
      boolean losesClockFiles = random.nextBoolean();
      Duration downtime = Duration.ofSeconds(random.nextInt(1, 40));
      for (int node : nodes) {
        cluster.crashNode(node, downtime);
        var disk = cluster.cluster.getMachine(node).disk;
        if (losesClockFiles && disk.exists("clock")) {
          disk.delete("clock");
        }
      }
      cluster.runFor(downtime);
    }
  }

  private WriteRequest createIncrement(BlockingCluster cluster, long skewMs) {
    String key = "counter-" + requests.size();
    VertexId vertex = Elements.createVertexId("account", key);
    Mutation.Builder increment = Mutations.putVertex(vertex, Map.of()).toBuilder();
    increment.getPutVertexBuilder().addIncrements(Elements.createProperty("count", 1));
    long timeMs =
        cluster
            .call(RoutingRequest.getDefaultInstance(), RoutingResponse.parser())
            .getClusterTimeMs();
    assertThat(timeMs).isPositive();
    return WriteRequest.newBuilder()
        .setRequestId(key)
        .setFirstAttemptTimeMs(timeMs + skewMs)
        .addMutations(increment)
        .build();
  }

  private void sendWrite(BlockingCluster cluster, WriteRequest request) {
    try {
      cluster.call(request, WriteResponse.parser());
      acknowledgedRequests.add(request);
    } catch (RaftGraphException e) {
      assertThat(e).hasMessageContaining("first_attempt_time_ms");
    }
  }
}
