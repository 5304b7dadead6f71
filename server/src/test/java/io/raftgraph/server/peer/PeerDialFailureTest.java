package io.raftgraph.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.server.config.HostPort;
import io.raftgraph.server.config.ServerConfig;
import io.raftgraph.server.loop.Pacer;
import io.raftgraph.server.loop.ServerLoops;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Dials in a child process that has no free file descriptor. */
class PeerDialFailureTest {
  @Test
  void dialWithoutADescriptorReportsItsFailure(@TempDir Path directory) throws Exception {
    Path output = directory.resolve("output");
    Process child =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n 512 && exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                directory.toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();

    assertThat(child.waitFor()).as(Files.readString(output)).isZero();
  }

  public static void main(String[] arguments) throws Exception {
    ServerConfig config =
        ServerConfig.create(
            Map.of("cluster.name", "test", "node.id", "1", "node.data_directory", "unused"),
            Path.of(""),
            false);
    PeerSockets sockets = new PeerSockets(config, null);
    List<FileChannel> channels = new ArrayList<>();
    try (ServerLoops loops = new ServerLoops(1, new Pacer(Duration.ZERO));
        Socket closedPort = new Socket()) {
      closedPort.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      HostPort address = new HostPort("127.0.0.1", closedPort.getLocalPort());
      // The first dial loads the classes.
      dialUntilFailure(sockets, loops, address);
      try {
        while (true) {
          channels.add(FileChannel.open(Path.of(arguments[0])));
        }
      } catch (IOException _) {
        dialUntilFailure(sockets, loops, address);
      } finally {
        for (FileChannel channel : channels) {
          channel.close();
        }
      }
    }
  }

  private static void dialUntilFailure(PeerSockets sockets, ServerLoops loops, HostPort address)
      throws Exception {
    CompletableFuture<Boolean> isClosed = new CompletableFuture<>();
    sockets.dial(
        loops.get(0).getIoLoop(),
        address,
        sockets.createHello(PeerHello.Purpose.LIVE, 1, 2, 0),
        (_, _) -> {},
        () -> isClosed.complete(true));
    isClosed.get(30, TimeUnit.SECONDS);
  }
}
