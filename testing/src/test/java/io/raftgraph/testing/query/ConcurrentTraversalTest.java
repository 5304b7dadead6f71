package io.raftgraph.testing.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs many traversals at once on one loop, so that they share calls and buffers. */
final class ConcurrentTraversalTest {
  private static final int VERTEX_COUNT = 120;
  private static final int DEGREE = 6;

  @AutoClose private static final BlockingCluster CLUSTER = new BlockingCluster(1, Map.of());

  @BeforeAll
  static void writeRandomGraph() {
    Random random = new Random(1);
    for (int source = 0; source < VERTEX_COUNT; source++) {
      VertexId sourceId = createAccount(source);
      CLUSTER.write(
          IntStream.range(0, DEGREE)
              .mapToObj(
                  index ->
                      Mutations.putEdge(
                          sourceId,
                          "transfer",
                          createAccount(random.nextInt(VERTEX_COUNT)),
                          "k" + index,
                          index,
                          Map.of("note", "x".repeat(random.nextInt(600)))))
              .toList());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"VERTICES", "EDGES", "PATHS"})
  void concurrentResultsEqualSequentialOnes(TraverseRequest.Result result) throws Exception {
    List<TraverseRequest> requests = createRequests(result);
    List<TraverseResponse> expected =
        requests.stream().map(ConcurrentTraversalTest::traverseAlone).toList();

    List<CompletableFuture<byte[]>> responses = traverseConcurrently(requests, false);

    for (int index = 0; index < requests.size(); index++) {
      assertThat(
              TraverseResponse.parseFrom(responses.get(index).get()).toBuilder()
                  .clearShards()
                  .build())
          .isEqualTo(expected.get(index).toBuilder().clearShards().build());
    }
  }

  /** Unless it is rack-local, a second hop can call the leaders on both other nodes. */
  @ParameterizedTest
  @CsvSource({"true, 0", "false, 2"})
  void concurrentTraversalsShareTheirProbes(boolean isRackLocal, int maxCallsPerRequest) {
    List<TraverseRequest> requests = createRequests(TraverseRequest.Result.VERTICES);
    Counter messages =
        CLUSTER.getReplica(1, 0).getLoop().getMeterRegistry().counter("raftgraph.peer.messages");
    double initialCount = messages.count();

    assertThat(traverseConcurrently(requests, isRackLocal))
        .noneMatch(CompletableFuture::isCompletedExceptionally);

    assertThat(messages.count() - initialCount)
        .isPositive()
        .isLessThan((maxCallsPerRequest + 1) * requests.size());
  }

  private static List<TraverseRequest> createRequests(TraverseRequest.Result result) {
    Step step = Step.newBuilder().addLabels("transfer").setLimit(DEGREE - 1).build();
    return IntStream.range(0, VERTEX_COUNT)
        .mapToObj(
            index ->
                TraverseRequest.newBuilder()
                    .addStart(createAccount(index))
                    .addSteps(step)
                    .addSteps(step)
                    .setResult(result)
                    .build())
        .toList();
  }

  private static TraverseResponse traverseAlone(TraverseRequest request) {
    return CLUSTER.call(1, request, TraverseResponse.parser());
  }

  private static List<CompletableFuture<byte[]>> traverseConcurrently(
      List<TraverseRequest> requests, boolean isRackLocal) {
    List<CompletableFuture<byte[]>> responses =
        requests.stream().map(request -> CLUSTER.send(1, request, isRackLocal)).toList();
    CLUSTER.runUntil(() -> responses.stream().allMatch(CompletableFuture::isDone));
    return responses;
  }

  private static VertexId createAccount(int index) {
    return Elements.createVertexId("account", "a" + index);
  }
}
