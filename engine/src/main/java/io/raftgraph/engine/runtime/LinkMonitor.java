package io.raftgraph.engine.runtime;

import io.raftgraph.protocol.v1.ClusterMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Probes the peers in turn, and chooses a relay for one that answers only through a third node. A
 * dead, paused or overloaded peer answers equally on both paths, and gets none. Runs on loop 0.
 */
final class LinkMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(LinkMonitor.class);
  private static final MessageType PROBE = new MessageType(8);
  private static final MessageType PROBE_REPLY = new MessageType(9);
  private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int PEERS_PER_TICK = 2;

  /** The ticks without a reply after which a path counts as broken. */
  private static final int TIMEOUT_TICKS = 3;

  /** A node that has just started or joined can need a relay for fewer ticks than this. */
  private static final int WARNING_TICKS = 25;

  /** A peer that has not answered its last direct probe. */
  private static final class Suspect {
    long firstTick;
    long relayedReplyTick;

    /** The tick at which the relay is logged if it is still in use. */
    long warningTick = Long.MAX_VALUE;

    /** Whether this monitor, rather than the transport, has declared the peer disconnected. */
    boolean isMarkedDisconnected;
  }

  private final EngineLoop loop;
  private final Topology topology;
  private final Routes routes;
  private final Map<Integer, Suspect> suspects = new TreeMap<>();
  private long tick;

  LinkMonitor(EngineLoop loop, Routes routes) {
    this.loop = loop;
    this.topology = loop.getTopology();
    this.routes = routes;
  }

  void start() {
    routes.registerHandlers(loop);
    loop.getMessenger()
        .register(
            PROBE, (peerId, _, _, body) -> onProbe(peerId, body.readVarint32(), body.readVarint()));
    loop.getMessenger()
        .register(
            PROBE_REPLY,
            (peerId, _, _, body) -> onReply(peerId, body.readVarint32(), body.readVarint()));
    loop.scheduleRepeating(TICK_NS, this::probePeers);
  }

  private void probePeers() {
    tick++;
    for (int offset = 0; offset < PEERS_PER_TICK; offset++) {
      int peerId = getNodeAt(tick * PEERS_PER_TICK + offset + loop.getNodeId());
      if (peerId != loop.getNodeId()) {
        addSuspect(peerId);
      }
    }
    suspects.forEach(this::probeSuspect);
    // A peer that answers on no path waits for its next turn.
    suspects
        .values()
        .removeIf(
            suspect ->
                !suspect.isMarkedDisconnected
                    && tick - suspect.relayedReplyTick > 2 * TIMEOUT_TICKS);
  }

  private void probeSuspect(int peerId, Suspect suspect) {
    sendProbe(PROBE, peerId, Topology.NO_NODE, tick);
    int relayId = routes.getRelay(peerId);
    if (relayId == Topology.NO_NODE) {
      relayId = tick - suspect.firstTick >= TIMEOUT_TICKS ? chooseRelay(peerId) : relayId;
    } else if (tick - suspect.relayedReplyTick > TIMEOUT_TICKS) {
      routes.setRelay(peerId, Topology.NO_NODE);
      suspect.isMarkedDisconnected = true;
      loop.getNode().broadcast(target -> target.getTopology().markDisconnected(peerId));
    }
    if (relayId != Topology.NO_NODE) {
      sendProbe(PROBE, peerId, relayId, tick);
    }
  }

  private void onProbe(int peerId, int relayId, long sentTick) {
    sendProbe(PROBE_REPLY, peerId, relayId, sentTick);
    if (relayId != Topology.NO_NODE) {
      addSuspect(peerId);
    }
  }

  private void onReply(int peerId, int relayId, long sentTick) {
    Suspect suspect = suspects.get(peerId);
    boolean isDirect = relayId == Topology.NO_NODE;
    if (suspect == null || (!isDirect && tick - sentTick >= TIMEOUT_TICKS)) {
      return;
    }
    if (!isDirect && routes.getRelay(peerId) == Topology.NO_NODE) {
      suspect.warningTick = tick + WARNING_TICKS;
      loop.getMeterRegistry().counter("raftgraph.peer.relays").increment();
    } else if (!isDirect && tick >= suspect.warningTick) {
      suspect.warningTick = Long.MAX_VALUE;
      LOG.warn(
          "Node {} answers only through node {}; check the network between the nodes",
          peerId,
          relayId);
    }
    routes.setRelay(peerId, relayId);
    if (suspect.isMarkedDisconnected || (!isDirect && !topology.isConnected(peerId))) {
      loop.getNode().broadcast(target -> target.getTopology().markConnected(peerId));
    }
    suspect.isMarkedDisconnected = false;
    suspect.relayedReplyTick = tick;
    if (isDirect) {
      suspects.remove(peerId);
    }
  }

  private void addSuspect(int peerId) {
    Suspect suspect = new Suspect();
    suspect.firstTick = suspect.relayedReplyTick = tick;
    suspects.putIfAbsent(peerId, suspect);
  }

  private int chooseRelay(int peerId) {
    int nodeCount = topology.getClusterMap().getNodesCount();
    long startIndex = loop.getRandom().nextInt(nodeCount);
    for (int offset = 0; offset < nodeCount; offset++) {
      int nodeId = getNodeAt(startIndex + offset);
      if (nodeId != peerId
          && nodeId != loop.getNodeId()
          && topology.isConnected(nodeId)
          && routes.getRelay(nodeId) == Topology.NO_NODE) {
        return nodeId;
      }
    }
    return Topology.NO_NODE;
  }

  private int getNodeAt(long index) {
    ClusterMap map = topology.getClusterMap();
    return map.getNodes(Math.floorMod(index, map.getNodesCount())).getId();
  }

  private void sendProbe(MessageType type, int peerId, int relayId, long sentTick) {
    byte[] batch =
        Routes.createBatch(type, body -> body.writeVarint(relayId).writeVarint(sentTick));
    routes.sendVia(relayId, loop.getIndex(), peerId, false, batch, batch.length);
  }
}
