package io.raftgraph.client;

import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends consecutive small writes through one node, which forwards them, so that they share packets.
 * It applies only at rates at which the writes to one leader would each need their own. Owned by
 * the client's loop.
 */
final class WriteGateways {
  private static final int MAX_REQUEST_BYTES = 1024;
  private static final long RATE_INTERVAL_MS = 200;

  /** The writes in one interval from which two usually fit into the time between packets. */
  private static final int MIN_SHARING_COUNT = 100;

  private final NodeRotation<NodeConnection> rotation = new NodeRotation<>(WriteGateways::getScore);
  private int nodeCount;
  private long intervalEndMs = Long.MIN_VALUE;
  private int writeCount;
  private boolean isActive;

  /** Uses only nodes that lead a shard, which slow, restarted and dedicated index nodes do not. */
  void updateTopology(Topology topology, Collection<NodeConnection> connections) {
    List<NodeConnection> leaders =
        connections.stream()
            .filter(node -> topology.routing().getLeadersList().contains(node.nodeId))
            .toList();
    nodeCount = leaders.size();
    rotation.setNodes(leaders);
  }

  /** Returns the node for the first attempt of {@code write}, or null to use its leader. */
  @Nullable NodeConnection selectConnection(PendingCall write, long nowMs) {
    if (nowMs >= intervalEndMs) {
      isActive =
          nowMs < intervalEndMs + RATE_INTERVAL_MS
              && writeCount >= MIN_SHARING_COUNT
              && writeCount < MIN_SHARING_COUNT * nodeCount;
      intervalEndMs = nowMs + RATE_INTERVAL_MS;
      writeCount = 0;
    }
    writeCount++;
    return isActive && write.request.length <= MAX_REQUEST_BYTES
        ? rotation.selectNode(nowMs)
        : null;
  }

  private static double getScore(NodeConnection node, long nowMs) {
    return node.checkAvailability(nowMs) && !node.isSilent() ? 1 : NodeRotation.UNUSABLE;
  }
}
