package io.raftgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.raftgraph.protocol.v1.BatchResult;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.Property;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The client's own framing against gRPC's server. */
class BatchStreamTest {
  @AutoClose private FakeNodes nodes;
  private RaftGraphClient client;

  @BeforeEach
  void connectClient() throws IOException {
    nodes = new FakeNodes();
    client = nodes.connectClient(builder -> builder);
  }

  @Test
  void messagesOfAllSizesArriveBeyondTheFlowControlWindows() {
    Random random = new Random(1);
    for (int round = 0; round < 40; round++) {
      List<String> keys = new ArrayList<>();
      List<CompletableFuture<GetResponse>> responses = new ArrayList<>();
      for (int i = 0; i < 1 + round % 2 * 30; i++) {
        String key = round + "-" + i + "k".repeat(random.nextInt(1 << random.nextInt(8, 20)));
        keys.add(key);
        responses.add(client.getAsync(createRequest(key)));
      }
      for (int i = 0; i < keys.size(); i++) {
        assertThat(responses.get(i))
            .succeedsWithin(Duration.ofSeconds(30))
            .extracting(response -> response.getProperties(0))
            .extracting(Property::getStringValue)
            .isEqualTo(keys.get(i));
      }
    }
  }

  @Test
  void smallMessagesUseUpAndRegainTheFlowControlWindows() {
    String key = "k".repeat(15_000);
    for (int i = 0; i < 300; i++) {
      assertThat(client.get(createRequest(key)).getProperties(0).getStringValue()).isEqualTo(key);
    }
  }

  @Test
  void readIsRepeatedAfterAMalformedResponse() {
    AtomicBoolean isFirstCall = new AtomicBoolean(true);
    nodes.forEachNode(
        node ->
            node.responder =
                call ->
                    isFirstCall.getAndSet(false)
                        ? BatchResult.newBuilder().setCompact(ByteString.fromHex("7f"))
                        : node.createSuccess(call));

    assertThat(client.get(createRequest("a")).getProperties(0).getStringValue()).isEqualTo("a");
    assertThat(nodes.getCalls()).hasSizeGreaterThan(1);
  }

  private static GetRequest createRequest(String key) {
    return GetRequest.newBuilder().setVertex(Elements.createVertexId("account", key)).build();
  }
}
