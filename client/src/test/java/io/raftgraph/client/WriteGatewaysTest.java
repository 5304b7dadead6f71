package io.raftgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raftgraph.protocol.v1.BatchCall;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.WriteResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriteGatewaysTest {
  private static final Mutation MUTATION =
      Mutations.putVertex(FakeNodes.findVertexInShard(0), Map.of());

  @AutoClose private FakeNodes nodes;

  @BeforeEach
  void startNodes() throws IOException {
    nodes = new FakeNodes();
  }

  @Test
  void writeOfASilentGatewayMovesToItsLeaderWithTheSameId() {
    nodes.setLeader(2, 1);
    nodes.getNode(2).responder = call -> null;
    RaftGraphClient client = nodes.connectClient(builder -> builder.setWriteGateways(true));

    // 15 writes in 20 ms are within the rates at which two leaders serve as gateways.
    await()
        .atMost(Duration.ofSeconds(60))
        .pollInterval(Duration.ofMillis(20))
        .until(() -> sendWrites(client, 15) && !nodes.getNode(2).getCalls().isEmpty());

    assertThat(listRequestIds(1)).containsAll(listRequestIds(2));
    assertThat(nodes.getNode(3).getCalls()).as("calls of a node that leads nothing").isEmpty();
  }

  @Test
  void preferredLeaderThatHasAnsweredNoReadGetsNoWarmUpWrite() {
    nodes.setLeader(0, 2);
    RaftGraphClient client = nodes.connectClient(builder -> builder);
    // One such write makes the client busy.
    Mutation largeMutation =
        Mutations.putVertex(FakeNodes.findVertexInShard(0), Map.of("text", "x".repeat(40_000)));

    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> client.writeAsync(largeMutation).join().getResults(0).getVersion() == 2);
  }

  @Test
  void occasionalWritesGoToTheirLeader() {
    RaftGraphClient client = nodes.connectClient(builder -> builder.setWriteGateways(true));
    sendWrites(client, 50);

    assertThat(nodes.getNode(1).getCalls()).hasSize(50).isEqualTo(nodes.getCalls());
  }

  private static boolean sendWrites(RaftGraphClient client, int writeCount) {
    List<CompletableFuture<WriteResponse>> responses =
        Stream.generate(() -> client.writeAsync(MUTATION)).limit(writeCount).toList();
    assertThat(responses).allMatch(response -> response.join().getResults(0).getVersion() == 1);
    return true;
  }

  private List<String> listRequestIds(int nodeId) {
    return nodes.getNode(nodeId).getCalls().stream()
        .map(BatchCall::getWrite)
        .map(write -> write.getRequestId())
        .toList();
  }
}
