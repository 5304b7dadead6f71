package io.raftgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ForwardingClientCall;
import io.grpc.MethodDescriptor;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.v1.ErrorDetail;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls and consumers end, and work again once their nodes do. */
class ClientLivenessTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  @AutoClose private FakeNodes nodes;
  private RaftGraphClient client;

  @BeforeEach
  void connectClient() throws IOException {
    nodes = new FakeNodes();
    client = nodes.connectClient(builder -> builder);
  }

  @Test
  void connectsToAnIpv6Literal() {
    // This form needs no IPv6 interface.
    String address = nodes.getNode(1).getAddress().replace("127.0.0.1", "[::ffff:127.0.0.1]");
    try (RaftGraphClient ipv6Client = RaftGraphClient.connect(address)) {
      assertThat(ipv6Client.getTopology().getShardCount()).isEqualTo(3);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"[invalid]:7400", "[::1:7400"})
  void invalidAddressIsUnavailable(String address) {
    assertThatThrownBy(() -> RaftGraphClient.connect(address))
        .hasMessageStartingWith("UNAVAILABLE");
  }

  @Test
  void callSucceedsAsSoonAsANodeIsBack() throws Exception {
    nodes.forEachNode(FakeNode::crash);
    await()
        .untilAsserted(() -> assertThatThrownBy(client::getStatus).hasMessageContaining("refused"));

    nodes.getNode(1).restart();

    // gRPC's first backoff is at least 800 ms, so one call after a shorter delay must suffice.
    await().pollDelay(Duration.ofMillis(150)).until(() -> true);
    assertThat(client.getStatus().getNodes(0).getId()).isEqualTo(1);
  }

  @Test
  void consumerCanBeClosedOnTheIoThread() throws Exception {
    ChangeConsumer consumer = startConsumer();

    client.getExecutor().submit(consumer::close).get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);

    assertThat(consumer.getCompletion()).succeedsWithin(TIMEOUT);
  }

  @Test
  void consumerFailsWhenItsClientIsClosed() {
    nodes.forEachNode(FakeNode::crash);
    List<ChangeConsumer> consumers = List.of(startConsumer(), startConsumer(), startConsumer());

    client.close();

    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                consumers.stream()
                    .allMatch(consumer -> consumer.getCompletion().isCompletedExceptionally()));
  }

  /** gRPC counts even a demand of Integer.MAX_VALUE down, so a stream that needs any can stall. */
  @Test
  void batchStreamReceivesMessagesWithoutDemand() {
    Channel channel = client.getChannel(1);
    AtomicLong demand = new AtomicLong();
    Channel countingChannel =
        new Channel() {
          @Override
          public <Q, R> ClientCall<Q, R> newCall(
              MethodDescriptor<Q, R> method, CallOptions options) {
            return new ForwardingClientCall.SimpleForwardingClientCall<>(
                channel.newCall(method, options)) {
              @Override
              public void request(int messageCount) {
                demand.addAndGet(messageCount);
                super.request(messageCount);
              }
            };
          }

          @Override
          public String authority() {
            return channel.authority();
          }
        };

    // The node sends one message when the stream opens.
    CountingListener listener = new CountingListener();
    client.getExecutor().execute(() -> new BatchStream(countingChannel, listener).flush());

    await().untilAsserted(() -> assertThat(listener.messageCount).hasValue(1));
    assertThat(demand).hasValue(0);
  }

  private ChangeConsumer startConsumer() {
    return ChangeConsumer.newBuilder(client).setStart(StartPosition.earliest()).start(event -> {});
  }

  private static final class CountingListener implements BatchStream.Listener {
    final AtomicLong messageCount = new AtomicLong();

    @Override
    public void onResponse(long callId, byte[] response, int offset, int length) {}

    @Override
    public void onError(long callId, ErrorDetail error) {}

    @Override
    public void onBatchEnd(NodeReport report) {
      messageCount.incrementAndGet();
    }

    @Override
    public void onWritable() {}

    @Override
    public void onClose(Throwable failure) {}
  }
}
