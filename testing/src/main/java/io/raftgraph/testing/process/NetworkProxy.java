package io.raftgraph.testing.process;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.server.peer.PeerHello;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Relays the traffic between nodes, so that a test can cut it without privileges.
 *
 * <p>A cut is directed and silent: connections stay open, and the bytes in the cut direction are
 * held until it heals, as TCP would retransmit them. Client traffic is not affected. The proxy
 * learns the dialing node from its handshake, so it cannot relay TLS.
 */
public final class NetworkProxy implements AutoCloseable {
  private record Route(int sender, int receiver) {}

  private static final Logger LOG = LoggerFactory.getLogger(NetworkProxy.class);
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int ACCEPT_BACKLOG = 512;

  private final Set<Route> cutRoutes = new HashSet<>();
  private final Set<Integer> nodeIds = new HashSet<>();
  private final List<ServerSocket> listeners = new ArrayList<>();

  NetworkProxy() {}

  /** Holds everything that {@code sender} sends to {@code receiver}. */
  public synchronized void cut(int sender, int receiver) {
    cutRoutes.add(new Route(sender, receiver));
  }

  /** Cuts both directions between {@code nodeId} and every other node. */
  public synchronized void isolate(int nodeId) {
    for (int other : nodeIds) {
      cut(nodeId, other);
      cut(other, nodeId);
    }
  }

  public synchronized void heal() {
    cutRoutes.clear();
    notifyAll();
  }

  /** Stops accepting. Open connections end with their nodes. */
  @Override
  public synchronized void close() throws IOException {
    heal();
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }

  /** Starts to relay to the peer port of {@code nodeId}, and returns the address to advertise. */
  synchronized String addNode(int nodeId, int peerPort) {
    try {
      ServerSocket listener = new ServerSocket(0, ACCEPT_BACKLOG, InetAddress.getLoopbackAddress());
      listeners.add(listener);
      nodeIds.add(nodeId);
      Thread.startVirtualThread(() -> acceptConnections(listener, nodeId, peerPort));
      return "127.0.0.1:" + listener.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void acceptConnections(ServerSocket listener, int nodeId, int peerPort) {
    try {
      while (true) {
        Socket dialer = listener.accept();
        Thread.startVirtualThread(() -> relayConnection(dialer, nodeId, peerPort));
      }
    } catch (IOException e) {
      LOG.debug("the proxy of node {} has closed", nodeId, e);
    }
  }

  private void relayConnection(Socket dialer, int nodeId, int peerPort) {
    try (dialer;
        Socket target = new Socket()) {
      DataInputStream input = new DataInputStream(dialer.getInputStream());
      int length = input.readInt();
      int checksum = input.readInt();
      byte[] hello = input.readNBytes(length);
      Route forward = new Route(PeerHello.decode(new WireReader(hello)).senderNode(), nodeId);
      awaitOpen(forward);
      target.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), peerPort));
      target
          .getOutputStream()
          .write(
              ByteBuffer.allocate(2 * Integer.BYTES + length)
                  .putInt(length)
                  .putInt(checksum)
                  .put(hello)
                  .array());
      Thread.startVirtualThread(
          () -> copyBytes(target, dialer, new Route(nodeId, forward.sender())));
      copyBytes(dialer, target, forward);
    } catch (IOException e) {
      LOG.debug("a connection to node {} failed", nodeId, e);
    }
  }

  private void copyBytes(Socket source, Socket destination, Route route) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try (source;
        destination) {
      destination.setTcpNoDelay(true);
      while (true) {
        int length = source.getInputStream().read(buffer);
        awaitOpen(route);
        if (length < 0) {
          return;
        }
        destination.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException e) {
      LOG.debug("the connection of {} has closed", route, e);
    }
  }

  private synchronized void awaitOpen(Route route) throws IOException {
    try {
      while (cutRoutes.contains(route)) {
        wait();
      }
    } catch (InterruptedException e) {
      throw new IOException(e);
    }
  }
}
