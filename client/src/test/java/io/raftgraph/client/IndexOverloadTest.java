package io.raftgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raftgraph.protocol.v1.BatchCall;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.IndexedEdgeSchema;
import io.raftgraph.protocol.v1.MultiReadRequest;
import io.raftgraph.protocol.v1.MultiReadResponse;
import io.raftgraph.protocol.v1.ReadRequest;
import io.raftgraph.protocol.v1.ReadResult;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraversalIndexSchema;
import io.raftgraph.protocol.v1.TraverseRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks that the shards get the reads that the index nodes cannot carry. */
class IndexOverloadTest {
  private static final TraversalIndexSchema DECLARATION =
      TraversalIndexSchema.newBuilder()
          .putEdges("transfer", IndexedEdgeSchema.newBuilder().addDirections("out").build())
          .build();

  /** Starts in the shard that node 1 leads. */
  private static final ReadRequest READ =
      ReadRequest.newBuilder()
          .setTraverse(
              TraverseRequest.newBuilder()
                  .addStart(FakeNodes.findVertexInShard(0))
                  .addSteps(Step.newBuilder().addLabels("transfer")))
          .build();

  private static final MultiReadRequest CHECK =
      MultiReadRequest.newBuilder().addReads(READ).addReads(READ).build();

  @AutoClose private FakeNodes nodes;

  @BeforeEach
  void startNodes() throws IOException {
    nodes = new FakeNodes();
  }

  @Test
  void readsThatEveryIndexNodeRefusesGoToTheShards() {
    nodes.setIndexNodes(DECLARATION, 2, 3);
    nodes.getNode(2).responder = call -> FakeNode.createFailure(ErrorCode.OVERLOADED);
    nodes.getNode(3).responder = nodes.getNode(2).responder;

    assertThat(nodes.connectClient(builder -> builder).multiRead(CHECK).getResultsList())
        .hasSize(2)
        .allMatch(ReadResult::hasTraverse);
  }

  @Test
  void readsThatNoIndexNodeAnswersAreHedgedOnTheShards() {
    nodes.setIndexNodes(DECLARATION, 2, 3);
    nodes.getNode(2).responder = call -> null;
    nodes.getNode(3).responder = call -> null;
    RaftGraphClient client = nodes.connectClient(builder -> builder);

    // More than the budget of hedges.
    assertThat(Stream.generate(() -> client.multiReadAsync(CHECK)).limit(100).toList())
        .flatMap(response -> response.join().getResultsList())
        .hasSize(200)
        .allMatch(ReadResult::hasTraverse);
  }

  @Test
  void readsThatKeepFailingOnTheIndexNodesGoToTheShards() {
    nodes.setIndexNodes(DECLARATION, 2, 3);
    nodes.getNode(2).responder = call -> FakeNode.createFailure(ErrorCode.UNAVAILABLE);
    nodes.getNode(3).responder = nodes.getNode(2).responder;

    assertThat(nodes.connectClient(builder -> builder).multiRead(CHECK).getResultsList())
        .hasSize(2)
        .allMatch(ReadResult::hasTraverse);
  }

  @Test
  void readsThatTheShardsRefuseReturnToTheIndex() {
    nodes.setIndexNodes(DECLARATION, 3);
    nodes.forEachNode(
        node -> node.responder = call -> FakeNode.createFailure(ErrorCode.OVERLOADED));
    CompletableFuture<MultiReadResponse> response =
        nodes.connectClient(builder -> builder).multiReadAsync(CHECK);
    // The backoff of this many attempts exceeds a second.
    await()
        .atMost(Duration.ofSeconds(20))
        .until(() -> nodes.getCalls().stream().filter(BatchCall::hasTraverse).count() >= 12);
    nodes.getNode(3).responder = nodes.getNode(3)::createSuccess;

    assertThat(response.join().getResultsList()).hasSize(2).allMatch(ReadResult::hasTraverse);
  }

  @Test
  void readsBeyondTheBacklogOfAnIndexNodeGoToTheShards() {
    nodes.setIndexNodes(DECLARATION, 3);
    nodes.getNode(3).responder = call -> null;
    RaftGraphClient client = nodes.connectClient(builder -> builder);

    // A hedge would not be split.
    await()
        .atMost(Duration.ofSeconds(30))
        .pollInterval(Duration.ofMillis(2))
        .until(
            () -> {
              client.multiReadAsync(CHECK).cancel(false);
              return nodes.getNode(1).getCalls().stream().anyMatch(BatchCall::hasTraverse);
            });
  }
}
