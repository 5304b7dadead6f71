package io.raftgraph.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.raftgraph.engine.wire.FeatureRange;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.server.config.HostPort;
import io.raftgraph.server.config.ServerConfig;
import io.raftgraph.server.loop.Pacer;
import io.raftgraph.server.loop.ServerLoop;
import io.raftgraph.server.loop.ServerLoops;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerTransportTest {
  private static final long CLUSTER_ID = 42;

  private final List<TestNode> nodes = new ArrayList<>();
  private final Map<Integer, String> addresses = Map.of(1, findFreeAddress(), 2, findFreeAddress());

  private final class TestNode implements PeerTransport.Listener {
    final List<String> events = new CopyOnWriteArrayList<>();
    final List<byte[]> batches = new CopyOnWriteArrayList<>();
    final ServerLoops loops;
    final PeerSockets sockets;
    final PeerTransport transport;

    TestNode(int nodeId, int loopCount) {
      ServerConfig config =
          ServerConfig.create(
              Map.of(
                  "cluster.name",
                  "test",
                  "node.id",
                  "" + nodeId,
                  "node.data_directory",
                  "unused",
                  "peer.listen_address",
                  addresses.get(nodeId),
                  "peer.send_buffer_size",
                  "1MiB"),
              Path.of(""),
              false);
      ClusterMap.Builder map = ClusterMap.newBuilder().setClusterId(CLUSTER_ID);
      addresses.forEach(
          (id, address) -> map.addNodes(NodeInfo.newBuilder().setId(id).setPeerAddress(address)));
      loops = new ServerLoops(loopCount, new Pacer(Duration.ZERO));
      sockets = new PeerSockets(config, null);
      transport = new PeerTransport(loops, sockets, map.build(), this);
      nodes.add(this);
      transport.start();
    }

    boolean send(int loopIndex, int target, boolean isBulk, byte[] batch) {
      long dropCount = sockets.getDroppedFrames().sum();
      CompletableFuture<Boolean> isWritten = new CompletableFuture<>();
      loops
          .get(loopIndex)
          .getIoLoop()
          .execute(
              () -> {
                transport.send(loopIndex, target, isBulk, batch, batch.length);
                loops
                    .get(loopIndex)
                    .runAfterLaterCycle(
                        0, () -> isWritten.complete(sockets.getDroppedFrames().sum() == dropCount));
              });
      return isWritten.join();
    }

    void awaitEvents(String... expected) {
      await().untilAsserted(() -> assertThat(events).containsExactly(expected));
    }

    @Override
    public void onBatch(int loopIndex, int senderNode, byte[] batch, int length) {
      if (ServerLoop.getCurrent().getIndex() == loopIndex) {
        batches.add(Arrays.copyOf(batch, length));
      }
    }

    @Override
    public void onConnected(int nodeId) {
      events.add("connected");
    }

    @Override
    public void onDisconnected(int nodeId) {
      events.add("disconnected");
    }
  }

  private static String findFreeAddress() {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return "127.0.0.1:" + socket.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private TestNode first;
  private TestNode second;

  @BeforeEach
  void connectNodes() {
    first = new TestNode(1, 2);
    second = new TestNode(2, 3);
    first.awaitEvents("disconnected", "connected");
    second.awaitEvents("disconnected", "connected");
  }

  @AfterEach
  void stopNodes() {
    nodes.forEach(node -> node.loops.close());
  }

  @Test
  void everyLoopDeliversBatchesOfAnySizeAfterTheConnectNotice() {
    byte[] large = new byte[5 << 20];
    new Random(1).nextBytes(large);

    assertThat(first.send(1, 2, true, large)).isTrue();
    for (int loop = 0; loop < 3; loop++) {
      assertThat(second.send(loop, 1, false, new byte[] {(byte) loop, 0})).isTrue();
    }

    await().until(() -> first.batches.size() == 3 && second.batches.size() == 1);
    assertThat(second.batches.getFirst()).isEqualTo(large);
    assertThat(first.batches)
        .extracting(batch -> (int) batch[0])
        .containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void everyBatchArrivesOnceFromConcurrentLoops() {
    int batchCount = 30_000;
    for (int value = 0; value < batchCount; value++) {
      int loopIndex = value % 3;
      byte[] batch = ByteBuffer.allocate(Integer.BYTES).putInt(value).array();
      if (value % 100 == 0) {

        assertThat(second.send(loopIndex, 1, false, batch)).isTrue();
      } else {
        second
            .loops
            .get(loopIndex)
            .getIoLoop()
            .execute(() -> second.transport.send(loopIndex, 1, false, batch, batch.length));
      }
    }

    await()
        .until(
            () ->
                first.batches.stream().mapToInt(batch -> batch.length).sum()
                    >= batchCount * Integer.BYTES);
    assertThat(
            first.batches.stream()
                .map(batch -> ByteBuffer.wrap(batch).asIntBuffer())
                .flatMapToInt(values -> IntStream.range(0, values.limit()).map(values::get))
                .sorted()
                .toArray())
        .isEqualTo(IntStream.range(0, batchCount).toArray());
  }

  @Test
  void restartOfAPeerIsReportedAndReconnects() {
    second.loops.close();
    first.awaitEvents("disconnected", "connected", "disconnected");

    TestNode restarted = new TestNode(2, 1);
    first.awaitEvents("disconnected", "connected", "disconnected", "connected");

    assertThat(first.send(1, 2, false, new byte[2])).isTrue();
    await().until(() -> restarted.batches.size() == 1);
  }

  @Test
  void connectionThatEchoesTheHelloIsReset() throws IOException {
    second.loops.close();
    first.awaitEvents("disconnected", "connected", "disconnected");

    try (ServerSocket server = new ServerSocket()) {
      server.bind(HostPort.parse(addresses.get(2)).resolve());
      server.setSoTimeout(10_000);
      try (Socket socket = server.accept()) {
        socket.setSoTimeout(10_000);
        assertThatThrownBy(() -> socket.getInputStream().transferTo(socket.getOutputStream()))
            .isInstanceOf(SocketException.class);
      }
    }
  }

  @Test
  void sendBufferOfAStalledPeerIsBounded() {
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    for (int loop = 0; loop < second.loops.size(); loop++) {
      second.loops.get(loop).getIoLoop().execute(resumed::join);
    }
    byte[] batch = new byte[1 << 20];

    long acceptedCount =
        IntStream.range(0, 200).filter(_ -> first.send(0, 2, false, batch)).count();
    resumed.complete(true);

    assertThat(acceptedCount).isLessThan(100);
    await().until(() -> second.batches.size() == acceptedCount);
  }

  @Test
  void nodeOfAnotherClusterIsRefused() {
    CompletableFuture<String> outcome = new CompletableFuture<>();

    second.sockets.dial(
        second.loops.get(0).getIoLoop(),
        HostPort.parse(addresses.get(1)),
        second.sockets.createHello(PeerHello.Purpose.LIVE, CLUSTER_ID + 1, 1, 0),
        (_, _) -> outcome.complete("accepted"),
        () -> outcome.complete("closed"));

    assertThat(outcome.join()).isEqualTo("closed");
  }

  @ParameterizedTest
  @CsvSource({"0, accepted", "1, closed"})
  void peerIsRefusedIfItsClusterHasAnUnsupportedLevel(
      int excessLevelCount, String expectedOutcome) {
    CompletableFuture<String> outcome = new CompletableFuture<>();
    int level = FeatureRange.SUPPORTED.max() + excessLevelCount;
    second.sockets.setFeatureLevel(level);
    PeerHello hello =
        new PeerHello(
            PeerHello.Purpose.BULK,
            second.sockets.getConfig().getClusterName(),
            CLUSTER_ID,
            2,
            1,
            0,
            addresses.get(2),
            new FeatureRange(1, level),
            0);

    second.sockets.dial(
        second.loops.get(0).getIoLoop(),
        HostPort.parse(addresses.get(1)),
        hello,
        (_, _) -> outcome.complete("accepted"),
        () -> outcome.complete("closed"));

    assertThat(outcome.join()).isEqualTo(expectedOutcome);
  }

  @Test
  void seedReturnsItsClusterMap() {
    CompletableFuture<ClusterMap> map = new CompletableFuture<>();

    second.sockets.fetchClusterMap(
        second.loops.get(0).getIoLoop(), HostPort.parse(addresses.get(1)), map::complete);

    await().until(map::isDone);
    assertThat(map.join().getClusterId()).isEqualTo(CLUSTER_ID);
  }
}
