package io.raftgraph.testing.stream;

import static io.raftgraph.testing.stream.StreamFixtures.createVertexIds;
import static io.raftgraph.testing.stream.StreamFixtures.waitUntilAsserted;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.netty.NettyChannelBuilder;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.ChangeStreamsGrpc;
import io.raftgraph.protocol.v1.SubscribeManyRequest;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.SubscriptionCommand;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.process.TestCluster;
import java.io.Closeable;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures the memory of node 1, which has 100 stalled consumers, against that of node 2, which
 * holds the same data and has one.
 */
class StalledConsumerIT {
  private static final long MEBIBYTE = 1 << 20;
  private static final SubscribeRequest REQUEST =
      SubscribeRequest.newBuilder().setFrom(SubscribeRequest.From.LATEST).build();

  /**
   * @param nativeBytes what Java code has allocated off the heap, which includes direct buffers
   */
  private record MemoryUsage(long heapBytes, long nativeBytes) {
    MemoryUsage subtract(MemoryUsage other) {
      return new MemoryUsage(heapBytes - other.heapBytes, nativeBytes - other.nativeBytes);
    }
  }

  private final List<Closeable> connections = new ArrayList<>();
  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        TestCluster.start(
            directory,
            options ->
                options
                    .addJvmOptions(
                        List.of("-XX:NativeMemoryTracking=summary", "-XX:MarkSweepDeadRatio=0"))
                    .putSetting("stream.cache.size", "4MiB")
                    // Otherwise an election on a slow machine ends the streams that are measured.
                    .putSetting("stream.lag.max", "10m")
                    .putSetting("checkpoint.log.size", "1GiB"));
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
    for (Closeable connection : connections) {
      connection.close();
    }
  }

  @Test
  void memoryStaysFlatWithOneHundredStalledConsumers() throws IOException {
    openCall(2, ChangeStreamsGrpc.getSubscribeMethod(), REQUEST);
    for (int count = 0; count < 25; count++) {
      openHttpStream();
      openCall(1, ChangeStreamsGrpc.getSubscribeMethod(), REQUEST);
      openCall(1, ChangeStreamsGrpc.getSubscribeManyMethod(), createOpenRequest(0));
      // Reads its socket but returns no credit, as the Java client does while its handler blocks.
      openCall(1, ChangeStreamsGrpc.getSubscribeManyMethod(), createOpenRequest(512 << 10))
          .request(Integer.MAX_VALUE);
    }
    waitUntilAsserted(this::assertAllAreSubscribed);

    writeChanges("first", 10);
    MemoryUsage stalled = measureMemory(1).subtract(measureMemory(2));
    writeChanges("second", 50);
    MemoryUsage growth = measureMemory(1).subtract(measureMemory(2)).subtract(stalled);

    // The consumers are first 1 GB behind in total, and then 6 GB.
    System.out.println("100 stalled consumers use " + stalled + ", which grows by " + growth);
    assertAllAreSubscribed();
    assertThat(stalled.heapBytes()).isLessThan(8 * MEBIBYTE);
    assertThat(stalled.nativeBytes()).isLessThan(24 * MEBIBYTE);
    assertThat(growth.heapBytes()).isLessThan(2 * MEBIBYTE);
    assertThat(growth.nativeBytes()).isLessThan(8 * MEBIBYTE);
  }

  private void assertAllAreSubscribed() {
    assertThat(cluster.sendGet(1, "/metrics").body())
        .containsPattern("(?m)^raftgraph_stream_subscriptions\\S* 100\\b");
  }

  private <Q, R> ClientCall<Q, R> openCall(int nodeId, MethodDescriptor<Q, R> method, Q request) {
    ManagedChannel channel =
        NettyChannelBuilder.forTarget(cluster.getLauncher().getNode(nodeId).grpcAddress())
            .usePlaintext()
            .flowControlWindow(64 << 10)
            .build();
    connections.add(channel::shutdownNow);
    ClientCall<Q, R> call = channel.newCall(method, CallOptions.DEFAULT);
    call.start(new ClientCall.Listener<>() {}, new Metadata());
    call.sendMessage(request);
    call.halfClose();
    return call;
  }

  private void openHttpStream() throws IOException {
    URI uri = cluster.getHttpUri(1, "");
    Socket socket = new Socket(uri.getHost(), uri.getPort());
    connections.add(socket);
    socket.setReceiveBufferSize(64 << 10);
    socket
        .getOutputStream()
        .write(
            "GET /v1/shards/0/changes?from=latest HTTP/1.1\r\nHost: localhost\r\n\r\n"
                .getBytes(UTF_8));
  }

  private static SubscribeManyRequest createOpenRequest(int creditBytes) {
    return SubscribeManyRequest.newBuilder()
        .addCommands(SubscriptionCommand.newBuilder().setOpen(REQUEST).setCreditBytes(creditBytes))
        .build();
  }

  private void writeChanges(String label, int megabyteCount) {
    for (VertexId vertex : createVertexIds(label, 0, 20 * megabyteCount)) {
      cluster.getClient().write(Mutations.putVertex(vertex, Map.of("text", "x".repeat(50_000))));
    }
  }

  /** The histogram follows a full collection, so it counts only live objects. */
  private MemoryUsage measureMemory(int nodeId) throws IOException {
    return new MemoryUsage(
        readJvmValue(nodeId, "GC.class_histogram", "Total +\\d+ +(\\d+)"),
        readJvmValue(
            nodeId, "VM.native_memory scale=1", "Other \\(reserved=\\d+, committed=(\\d+)"));
  }

  private long readJvmValue(int nodeId, String command, String pattern) throws IOException {
    String program = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process process =
        new ProcessBuilder(
                program, String.valueOf(cluster.getLauncher().getNode(nodeId).pid()), command)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    Matcher matcher = Pattern.compile(pattern).matcher(output);
    assertThat(matcher.find()).as(output).isTrue();
    return Long.parseLong(matcher.group(1));
  }
}
