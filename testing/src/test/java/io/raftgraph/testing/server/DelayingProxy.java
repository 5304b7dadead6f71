package io.raftgraph.testing.server;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.function.Supplier;

/** Forwards one connection to a port on loopback, and can delay what the server sends. */
final class DelayingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  volatile Duration responseDelay = Duration.ZERO;

  DelayingProxy(int serverPort) throws IOException {
    Thread.startVirtualThread(
        () -> {
          try (Socket client = listener.accept();
              Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
            Thread.startVirtualThread(() -> copyBytes(server, client, () -> responseDelay));
            copyBytes(client, server, () -> Duration.ZERO);
          } catch (IOException _) {
            // The test has ended.
          }
        });
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  private static void copyBytes(Socket source, Socket target, Supplier<Duration> delay) {
    byte[] buffer = new byte[64 << 10];
    try {
      for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
        Thread.sleep(delay.get());
        target.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException | InterruptedException _) {
      // The connection has ended.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
