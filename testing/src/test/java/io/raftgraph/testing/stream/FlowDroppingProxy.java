package io.raftgraph.testing.stream;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Relays loopback connections, and can discard the traffic of the established ones, as a NAT does.
 */
final class FlowDroppingProxy implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FlowDroppingProxy.class);

  private final List<Closeable> sockets = new CopyOnWriteArrayList<>();
  private final AtomicInteger generation = new AtomicInteger();

  /** Returns an address that relays to {@code targetPort}. */
  String addRoute(int targetPort) {
    try {
      ServerSocket listener = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
      sockets.add(listener);
      Thread.startVirtualThread(() -> acceptConnections(listener, targetPort));
      return "127.0.0.1:" + listener.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void dropEstablishedFlows() {
    generation.incrementAndGet();
  }

  @Override
  public void close() throws IOException {
    for (Closeable socket : sockets) {
      socket.close();
    }
  }

  private void acceptConnections(ServerSocket listener, int targetPort) {
    try {
      while (true) {
        Socket client = listener.accept();
        sockets.add(client);
        Thread.startVirtualThread(() -> relayConnection(client, targetPort));
      }
    } catch (IOException e) {
      LOG.debug("the proxy has closed", e);
    }
  }

  private void relayConnection(Socket client, int targetPort) {
    int flowGeneration = generation.get();
    try (client;
        Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
      Thread.startVirtualThread(() -> copyBytes(server, client, flowGeneration));
      copyBytes(client, server, flowGeneration);
    } catch (IOException e) {
      LOG.debug("a connection to port {} failed", targetPort, e);
    }
  }

  private void copyBytes(Socket source, Socket destination, int flowGeneration) {
    byte[] buffer = new byte[16 << 10];
    try {
      destination.setTcpNoDelay(true);
      for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
        if (generation.get() == flowGeneration) {
          destination.getOutputStream().write(buffer, 0, length);
        }
      }
    } catch (IOException e) {
      LOG.debug("a relayed connection has closed", e);
    }
  }
}
