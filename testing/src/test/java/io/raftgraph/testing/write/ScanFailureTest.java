package io.raftgraph.testing.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.graph.state.Deletion;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.v1.VerifyEdgesRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An unexpected exception ends one task. The simulated cluster fails the test if a node halts. */
final class ScanFailureTest {
  private static final VertexId HUB = BlockingCluster.findVertex("account", 0);
  private static final EdgeTtl TTL = EdgeTtl.newBuilder().setLabel("used").setTtlMs(1000).build();
  private static final int EDGE_COUNT = 2_000;

  private final BlockingCluster cluster = new BlockingCluster(1, Map.of());

  @BeforeEach
  void writeEdges() {
    cluster.write(IntStream.range(0, EDGE_COUNT).mapToObj(ScanFailureTest::createEdge).toList());
    cluster.runFor(Duration.ofSeconds(1));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void expiryIsReportedAndRetried() {
    cluster.swapDictionaries(0);
    cluster.call(TTL.toBuilder().setConfirmDeletes(true).build(), EdgeTtl.parser());
    assertReportedAndRetried("the expiry");
  }

  @Test
  void vertexDeleteIsReportedAndRetried() {
    var _ = cluster.send(1, Mutations.createRequest(Mutations.deleteVertex(HUB)));
    ShardState state = cluster.getReplica(cluster.findLeader(0).orElseThrow(), 0).getState();
    state.addSystemValueListener(
        (_, key, value) -> {
          if (key.startsWith(Deletion.KEY_PREFIX) && value != null) {
            cluster.swapDictionaries(0);
          }
        });
    assertReportedAndRetried("a stepwise delete");
  }

  @Test
  void requestsFailWithoutAnEffect() {
    WriteRequest write =
        Mutations.createRequest(Mutations.putVertex(HUB, Map.of("risk", 1L)), createEdge(0));
    int changeCount = cluster.getChanges(0).size();
    cluster.swapDictionaries(0);
    for (Message request : List.of(TTL, VerifyEdgesRequest.getDefaultInstance(), write)) {
      assertThatThrownBy(() -> cluster.call(request, Empty.parser()))
          .hasMessageContaining("of shard 0 failed with NullPointerException");
    }
    cluster.swapDictionaries(0);

    assertThat(cluster.call(write, WriteResponse.parser()).getResults(0).getVersion())
        .isEqualTo(changeCount + 1L);
  }

  private void assertReportedAndRetried(String task) {
    cluster.runFor(Duration.ofSeconds(3));
    cluster.swapDictionaries(0);
    assertThat(
            cluster
                .call(StatusRequest.getDefaultInstance(), StatusResponse.parser())
                .getProblemsList())
        .anyMatch(problem -> problem.getDescription().contains(task + " of shard 0 failed"));
    cluster.runUntil(
        () -> cluster.getReplica(1, 0).getState().getGraph().getEdgeCount(EdgeDirection.OUT) == 0);
  }

  private static Mutation createEdge(int number) {
    return Mutations.putEdge(
        HUB, "used", Elements.createVertexId("device", "d" + number), "", 0, Map.of());
  }
}
