package io.raftgraph.testing.query;

import static io.raftgraph.testing.query.TestRequests.assertFails;
import static io.raftgraph.testing.query.TestRequests.createAccount;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Problem;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An unexpected exception ends one read. The simulated cluster fails the test if a node halts. */
final class ReadFailureTest {
  private static final VertexId VERTEX = createAccount(0);
  private static final int SHARD = ShardRouting.getShard(VERTEX, BlockingCluster.SHARD_COUNT);
  private static final TraverseRequest TRAVERSAL =
      TraverseRequest.newBuilder()
          .addStart(VERTEX)
          .addSteps(Step.newBuilder().addLabels("transfer"))
          .build();

  @ParameterizedTest
  @EnumSource(names = {"LEADER", "FOLLOWER"})
  void exceptionInTheStoreFailsOneRequestAndAppearsInTheStatus(Consistency consistency) {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      TraverseRequest request = TRAVERSAL.toBuilder().setConsistency(consistency).build();
      writeEdges(cluster, 0, 10);

      cluster.swapDictionaries(SHARD);
      assertFails(() -> cluster.traverse(request), ErrorCode.INTERNAL, "NullPointer");
      cluster.swapDictionaries(SHARD);

      assertThat(
              cluster
                  .call(StatusRequest.getDefaultInstance(), StatusResponse.parser())
                  .getProblemsList())
          .extracting(Problem::getDescription)
          .anyMatch(text -> text.contains("a read of shard " + SHARD + " failed with NullPointer"));
      // A leaked read lock would block this write.
      writeEdges(cluster, 10, 11);
      assertThat(cluster.traverse(request).getVerticesCount()).isEqualTo(11);
    }
  }

  @Test
  void exceptionInALaterSliceFailsOneRequest() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of("query.slice_edges", "1"))) {
      writeEdges(cluster, 0, 1000);
      int leader = cluster.findLeader(SHARD).orElseThrow();
      EngineLoop loop = cluster.getReplica(leader, SHARD).getLoop();

      CompletableFuture<byte[]> response =
          cluster.send(leader, TRAVERSAL.toBuilder().setConsistency(Consistency.FOLLOWER).build());
      loop.execute(() -> runAfterCycles(loop, 200, () -> cluster.swapDictionaries(SHARD)));
      cluster.runUntil(response::isDone);
      cluster.swapDictionaries(SHARD);

      assertThat(response.exceptionNow())
          .isInstanceOf(RaftGraphException.class)
          .hasMessageContaining("a read of shard " + SHARD + " failed");
      assertThat(cluster.traverse(TRAVERSAL).getVerticesCount()).isEqualTo(1000);
    }
  }

  @Test
  void exceptionOnTheCoordinatorFailsOneRequest() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      CompletableFuture<ErrorCode> code = new CompletableFuture<>();
      RequestContext context =
          new RequestContext() {
            @Override
            public String getPrincipal() {
              return "";
            }

            @Override
            public boolean isCancelled() {
              throw new IllegalStateException("injected by the test");
            }

            @Override
            public void respond(byte[] encodedResponse, int offset, int length) {
              code.complete(ErrorCode.ERROR_CODE_UNSPECIFIED);
            }

            @Override
            public void fail(ErrorDetail error) {
              code.complete(error.getCode());
            }
          };
      EngineLoop loop = cluster.getReplica(1, SHARD).getLoop();

      loop.execute(() -> loop.getEndpoints().handle(TRAVERSAL, context));
      cluster.runUntil(code::isDone);

      assertThat(code).isCompletedWithValue(ErrorCode.INTERNAL);
    }
  }

  private static void runAfterCycles(EngineLoop loop, int cycleCount, Runnable action) {
    loop.runNextCycle(
        cycleCount == 0 ? action : () -> runAfterCycles(loop, cycleCount - 1, action));
  }

  private static void writeEdges(BlockingCluster cluster, int firstTarget, int endTarget) {
    PutEdge.Builder edge = PutEdge.newBuilder().setSource(VERTEX).setLabel("transfer");
    cluster.write(
        IntStream.range(firstTarget, endTarget)
            .mapToObj(target -> edge.setTarget(createAccount("target" + target)))
            .map(put -> Mutation.newBuilder().setPutEdge(put).build())
            .toList());
    cluster.runFor(Duration.ofSeconds(1));
  }
}
