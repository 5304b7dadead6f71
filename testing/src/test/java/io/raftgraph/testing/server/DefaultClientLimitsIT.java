package io.raftgraph.testing.server;

import static io.raftgraph.client.Elements.createVertexId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.grpc.Status;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.GrpcErrors;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.BatchCall;
import io.raftgraph.protocol.v1.BatchResult;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GraphServiceGrpc;
import io.raftgraph.protocol.v1.MultiReadRequest;
import io.raftgraph.protocol.v1.ReadResult;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.testing.process.TestCluster;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that a gRPC client with its default limits gets a true status. */
class DefaultClientLimitsIT {
  private static final int VERTEX_BYTES = 1_040_000;
  private static final List<VertexId> LARGE_VERTICES =
      IntStream.range(0, 5).mapToObj(index -> createVertexId("large", "v" + index)).toList();
  private static final VertexId HUB = createVertexId("hub", "hub");

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static RawGrpcClient grpc;

  @BeforeAll
  static void startNode() {
    cluster = TestCluster.start(directory, options -> options.setNodeCount(1));
    grpc = new RawGrpcClient(cluster.getLauncher().getNode(1).grpcAddress());
    for (VertexId vertex : LARGE_VERTICES) {
      cluster
          .getClient()
          .write(
              Mutations.createRequest(
                  Mutations.putVertex(HUB, Map.of("text", "x".repeat(100_000))),
                  Mutations.putVertex(vertex, Map.of("text", "x".repeat(VERTEX_BYTES))),
                  Mutations.putEdge(HUB, "has", vertex, "", Map.of())));
    }
  }

  @AfterAll
  static void stopNode() {
    grpc.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1500, Limits.MAX_MUTATION_COUNT})
  void largePartlyAppliedWriteNamesItsFailedMutations(int mutationCount) {
    WriteRequest.Builder request = WriteRequest.newBuilder().setAllowPartial(true);
    for (int index = 0; index < mutationCount; index++) {
      request.addMutations(
          Mutations.putVertex(createVertexId("write" + mutationCount, "v" + index), Map.of()));
    }
    request.getMutationsBuilder(0).getPutVertexBuilder().setExpectedVersion(999_999);

    Throwable failure =
        catchThrowable(() -> GraphServiceGrpc.newBlockingStub(grpc.channel).write(request.build()));

    assertThat(Status.fromThrowable(failure).getCode()).isEqualTo(Status.Code.ABORTED);
    ErrorDetail error = GrpcErrors.findDetail(failure);
    assertThat(error.getFailedMutationCodesList()).containsExactly(ErrorCode.CONDITION_FAILED);
    BitSet failedMutations = BitSet.valueOf(error.getFailedMutationBitmap().toByteArray());
    for (int index = 0; index < mutationCount; index += 97) {
      VertexId vertex = request.getMutations(index).getPutVertex().getVertex();
      assertThat(cluster.getClient().get(vertex).getFound())
          .isNotEqualTo(failedMutations.get(index));
    }
  }

  @Test
  void oversizedResponseFailsOnlyItsCallOfABatch() throws Exception {
    BatchCall.Builder get = BatchCall.newBuilder().setGet(GetRequest.newBuilder().setVertex(HUB));
    List<BatchResult> results =
        RawGrpcClient.sendBatch(
            grpc.openStream(GraphServiceGrpc.getBatchMethod()),
            List.of(
                get,
                BatchCall.newBuilder().setTraverse(createTraversal(4)),
                BatchCall.newBuilder().setTraverse(createTraversal(5)),
                get));

    assertThat(results.get(1).getTraverse().getVerticesCount()).isEqualTo(4);
    assertThat(results.get(2).getError().getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    assertThat(results.get(3).getGet().getFound()).isTrue();
    assertThat(cluster.getClient().traverse(createTraversal(5)).getVerticesCount()).isEqualTo(5);
  }

  @Test
  void multiReadFailsTheReadsThatWouldExceedTheMessageLimit() {
    MultiReadRequest.Builder request = MultiReadRequest.newBuilder();
    LARGE_VERTICES.forEach(vertex -> request.addReadsBuilder().getGetBuilder().setVertex(vertex));

    List<ReadResult> results =
        GraphServiceGrpc.newBlockingStub(grpc.channel).multiRead(request.build()).getResultsList();

    assertThat(results).filteredOn(ReadResult::hasGet).hasSize(3);
    assertThat(results)
        .filteredOn(result -> result.getError().getCode() == ErrorCode.LIMIT_EXCEEDED)
        .hasSize(2);
  }

  private static TraverseRequest createTraversal(int limit) {
    return TraverseRequest.newBuilder()
        .addStart(HUB)
        .addSteps(Step.newBuilder().setLimit(limit))
        .setIncludeVertexProperties(true)
        .build();
  }
}
