package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.Topology;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The heartbeats between nodes that share a shard, on which quiescent groups rely for failure
 * detection. They are exchanged on loop 0; {@link #getSilenceNs} is thread-safe.
 */
final class PeerLiveness implements Topology.Listener {
  private static final MessageType NODE_HEARTBEAT = new MessageType(15);
  private static final int HEARTBEATS_PER_ELECTION_TIMEOUT = 3;

  private final EngineLoop loop;
  private final long electionTimeoutNs;
  private final Map<Integer, Long> receiveTimeNsByNode = new ConcurrentHashMap<>();
  private int[] peerIds = {};

  PeerLiveness(Node node) {
    loop = node.getLoops().getFirst();
    electionTimeoutNs = loop.getSettings().get(ShardSettings.ELECTION_TIMEOUT).toNanos();
    onMapChanged();
    loop.getTopology().addListener(this);
    loop.getMessenger()
        .register(
            NODE_HEARTBEAT, (nodeId, _, _, _) -> receiveTimeNsByNode.put(nodeId, loop.getNowNs()));
    scheduleHeartbeats();
  }

  /**
   * Returns the time since the last heartbeat of {@code nodeId}, or {@link Long#MAX_VALUE} before
   * the first.
   */
  long getSilenceNs(int nodeId, long nowNs) {
    Long receiveTimeNs = receiveTimeNsByNode.get(nodeId);
    return receiveTimeNs == null ? Long.MAX_VALUE : Math.max(0, nowNs - receiveTimeNs);
  }

  @Override
  public void onMapChanged() {
    peerIds = loop.getTopology().listShardPeers(loop.getNodeId()).stream().toArray();
  }

  /** An idle node would defer a repeating timer. */
  private void scheduleHeartbeats() {
    loop.scheduleAligned(
        Math.ceilDiv(electionTimeoutNs, HEARTBEATS_PER_ELECTION_TIMEOUT), this::sendHeartbeats);
  }

  private void sendHeartbeats() {
    for (int peerId : peerIds) {
      loop.getMessenger().sendToLoop(peerId, 0, NODE_HEARTBEAT);
      if (getSilenceNs(peerId, loop.getNowNs()) > electionTimeoutNs / 2) {
        // The replicas must be ticking when their timeouts expire.
        loop.markActive();
      }
    }
    scheduleHeartbeats();
  }
}
