package io.raftgraph.server.peer;

import io.raftgraph.server.config.HostPort;
import io.raftgraph.server.loop.LoopThreads;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The links of all loops to one other node. The peer counts as connected while all of them are, so
 * that every loop can send after a connect notice. Thread-safe.
 */
final class Peer {
  private static final Logger LOG = LoggerFactory.getLogger(Peer.class);

  /** Shorter than any batch. It is answered with an empty batch. */
  private static final byte[] PROBE = new byte[1];

  private final int nodeId;
  private final PeerTransport.Listener listener;
  private final PeerLink[] links;
  private volatile HostPort address;
  private volatile boolean isClosed;
  private volatile boolean hasReceived;
  private SilenceDetector silenceDetector = new SilenceDetector();
  private int connectedLinkCount;
  private boolean isReportedConnected;

  Peer(
      int nodeId,
      HostPort address,
      long clusterId,
      LoopThreads loops,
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
              loops.get(loopIndex).getIoLoop(),
              sockets.createHello(purpose, clusterId, nodeId, loopIndex),
              (batch, length) -> onFrame(loopIndex, batch, length));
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
    for (PeerLink link : links) {
      link.requestDial();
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
      reportConnected(true);
    }
  }

  synchronized void onLinkDisconnected() {
    if (connectedLinkCount-- == links.length) {
      reportConnected(false);
      silenceDetector = new SilenceDetector();
      LOG.info("disconnected from node {} at {}", nodeId, address);
    }
  }

  /**
   * Runs one tick of the {@link SilenceDetector} on loop 0, and returns whether it needs the next
   * one on time.
   */
  synchronized boolean checkSilence() {
    if (connectedLinkCount < links.length) {
      return false;
    }
    boolean hadReceived = hasReceived;
    if (hadReceived) {
      hasReceived = false;
    }
    switch (silenceDetector.onTick(hadReceived)) {
      case SEND_PROBE -> getLink(0, false).send(PROBE, PROBE.length);
      case SUSPECT -> {
        reportConnected(false);
        LOG.info("node {} has become silent", nodeId);
      }
      case CLEAR_SUSPICION -> reportConnected(true);
      case NONE -> {}
    }
    return silenceDetector.isWatching();
  }

  private void onFrame(int loopIndex, byte[] frame, int length) {
    if (!hasReceived) {
      hasReceived = true;
    }
    if (length == PROBE.length) {
      getLink(loopIndex, false).send(PROBE, 0);
    } else {
      listener.onBatch(loopIndex, nodeId, frame, length);
    }
  }

  private void reportConnected(boolean isConnected) {
    if (isConnected != isReportedConnected) {
      isReportedConnected = isConnected;
      if (isConnected) {
        listener.onConnected(nodeId);
      } else {
        listener.onDisconnected(nodeId);
      }
    }
  }
}
