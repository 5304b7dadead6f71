package io.raftgraph.engine.runtime;

import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.v1.ClusterMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses a relay for a peer that answers only through a third node. A dead, paused or overloaded
 * peer answers equally on both paths, and gets none. Runs on loop 0.
 */
final class RelaySelector {
  private static final Logger LOG = LoggerFactory.getLogger(RelaySelector.class);
  private static final long PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A node that has just started or joined can need a relay for less than this. */
  private static final long WARNING_DELAY_NS = TimeUnit.SECONDS.toNanos(5);

  private final EngineLoop loop;
  private final Routes routes;
  private final PeerHealth health;

  RelaySelector(EngineLoop loop, Routes routes, PeerHealth health) {
    this.loop = loop;
    this.routes = routes;
    this.health = health;
    routes.registerHandlers(loop);
    loop.getMessenger()
        .register(
            MessageType.PATH_PROBE,
            (peerId, _, _, body) -> {
              // This node's route to the peer may need a relay too, which only its own probes show.
              health.recordTraffic(peerId);
              sendOnPath(MessageType.PATH_REPLY, peerId, body.readVarint32());
            });
    loop.getMessenger()
        .register(
            MessageType.PATH_REPLY, (peerId, _, _, body) -> onReply(peerId, body.readVarint32()));
  }

  boolean hasRelay(PeerRecord peer) {
    return routes.getRelay(peer.nodeId) != Topology.NO_NODE;
  }

  /** Probes the direct link while a relay is in use, and some relay if the present path fails. */
  void probeOtherPath(PeerRecord peer, boolean isPresentPathBroken) {
    if (loop.getNowNs() - peer.pathProbeTimeNs < PROBE_INTERVAL_NS
        || !(hasRelay(peer) || isPresentPathBroken)) {
      return;
    }
    peer.pathProbeTimeNs = loop.getNowNs();
    if (hasRelay(peer)) {
      sendOnPath(MessageType.PATH_PROBE, peer.nodeId, Topology.NO_NODE);
    }
    if (isPresentPathBroken) {
      sendOnPath(MessageType.PATH_PROBE, peer.nodeId, chooseRelay(peer.nodeId));
    } else if (loop.getNowNs() >= peer.relayWarningTimeNs) {
      peer.relayWarningTimeNs = Long.MAX_VALUE;
      LOG.warn(
          "Node {} answers only through node {}; check the network between the nodes",
          peer.nodeId,
          routes.getRelay(peer.nodeId));
    }
  }

  private void onReply(int peerId, int relayId) {
    PeerRecord peer = health.findRecord(peerId);
    if (relayId == Topology.NO_NODE) {
      routes.setRelay(peerId, relayId);
    } else if (peer != null && peer.state == PeerHealth.State.DOWN) {
      routes.setRelay(peerId, relayId);
      peer.resetTimeout();
      peer.relayWarningTimeNs = loop.getNowNs() + WARNING_DELAY_NS;
      loop.getMeterRegistry().counter("raftgraph.peer.relays").increment();
    }
  }

  private int chooseRelay(int peerId) {
    ClusterMap map = loop.getTopology().getClusterMap();
    int startIndex = loop.getRandom().nextInt(map.getNodesCount());
    for (int offset = 0; offset < map.getNodesCount(); offset++) {
      int nodeId = map.getNodes((startIndex + offset) % map.getNodesCount()).getId();
      if (nodeId != peerId
          && nodeId != loop.getNodeId()
          && health.getState(nodeId) != PeerHealth.State.DOWN
          && routes.getRelay(nodeId) == Topology.NO_NODE) {
        return nodeId;
      }
    }
    return Topology.NO_NODE;
  }

  private void sendOnPath(MessageType type, int peerId, int relayId) {
    byte[] batch =
        Routes.createBatch(
            loop.getMessenger()::writeStamp, type, body -> body.writeVarint(relayId));
    routes.sendVia(relayId, loop.getIndex(), peerId, false, batch, batch.length);
  }
}
