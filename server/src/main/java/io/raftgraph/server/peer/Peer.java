package io.raftgraph.server.peer;

import io.netty.channel.Channel;
import io.raftgraph.server.config.HostPort;
import io.raftgraph.server.loop.ServerLoops;
import io.raftgraph.server.security.CertificateHosts;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The links of all loops to one other node. The peer counts as connected while all of them are, so
 * that every loop can send after a connect notice. Thread-safe.
 */
final class Peer {
  private static final Logger LOG = LoggerFactory.getLogger(Peer.class);

  private final int nodeId;
  private final PeerTransport.Listener listener;
  private final PeerLink[] links;
  private volatile HostPort address;
  private volatile boolean isClosed;
  private volatile boolean isDenied;

  /** Null while the cluster map's entry is the one against which the handshakes were checked. */
  private volatile @Nullable String certificateHost;

  private int connectedLinkCount;

  Peer(
      int nodeId,
      HostPort address,
      long clusterId,
      ServerLoops loops,
      PeerSockets sockets,
      PeerTransport.Listener listener) {
    this.nodeId = nodeId;
    this.address = address;
    this.listener = listener;
    this.links = new PeerLink[2 * loops.size()];
    for (int index = 0; index < links.length; index++) {
      int loopIndex = index / 2;
      PeerHello.Purpose purpose = index % 2 == 0 ? PeerHello.Purpose.LIVE : PeerHello.Purpose.BULK;
      links[index] =
          new PeerLink(
              this,
              sockets,
              loops.get(loopIndex),
              sockets.createHello(purpose, clusterId, nodeId, loopIndex),
              (batch, length) -> listener.onBatch(loopIndex, nodeId, batch, length));
    }
    listener.onDisconnected(nodeId);
  }

  PeerLink getLink(int loopIndex, boolean isBulk) {
    return links[2 * loopIndex + (isBulk ? 1 : 0)];
  }

  HostPort getAddress() {
    return address;
  }

  /** Makes every disconnected link dial {@code newAddress} without waiting for its backoff. */
  void connect(HostPort newAddress) {
    address = newAddress;
    isClosed = false;
    isDenied = false;
    for (PeerLink link : links) {
      link.requestDial();
    }
  }

  /** Closes the open and the future connections whose certificate does not name {@code host}. */
  void requireCertificateHost(String host) {
    certificateHost = host;
    for (PeerLink link : links) {
      link.closeMismatchedChannels();
    }
  }

  boolean matchesCertificate(Channel channel) {
    String host = certificateHost;
    return !isDenied && (host == null || CertificateHosts.matchesPeer(channel, host));
  }

  /** Stops dialing, and closes the connections, until the next {@link #connect}. */
  void disconnect() {
    close();
    isDenied = true;
    for (PeerLink link : links) {
      link.closeMismatchedChannels();
    }
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Stops dialing. Open connections stay, so that a removed node can learn of its removal. */
  void close() {
    isClosed = true;
  }

  synchronized void onLinkConnected() {
    if (++connectedLinkCount == links.length) {
      LOG.info("connected to node {} at {}", nodeId, address);
      listener.onConnected(nodeId);
    }
  }

  synchronized void onLinkDisconnected() {
    if (connectedLinkCount-- == links.length) {
      listener.onDisconnected(nodeId);
      LOG.info("disconnected from node {} at {}", nodeId, address);
    }
  }
}
