package io.raftgraph.client;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Selects the index node for a read that the traversal index covers. A slow index node is still
 * preferred to the shards, which could not carry its load. They get only the excess: the reads that
 * the index nodes refuse or leave unanswered, or that would lengthen their backlogs. Owned by the
 * client's loop.
 */
final class IndexRouter {
  /** Other racks get reads as soon as the client's own is a tenth slower. */
  private static final double OTHER_RACK_FACTOR = 1.1 * NodeRotation.NO_SHARE_SCORE;

  private static final double STALLED_FACTOR = 64;

  /**
   * Gives a node only copies in the first third of its warm-up, and then a growing share. It gets
   * one earlier if the other nodes become slow.
   */
  private static final double COLD_FACTOR = 2.5;

  private static final long PROBE_INTERVAL_MS = 250;
  private static final long WARM_UP_PROBE_INTERVAL_MS = 20;

  private final @Nullable String rack;
  private final NodeRotation<NodeConnection> rotation = new NodeRotation<>(this::getScore);
  private Map<Integer, NodeConnection> connectionsById = Map.of();
  private List<NodeConnection> connections = List.of();
  private @Nullable IndexCoverage coverage;
  private int probeIndex;

  IndexRouter(@Nullable String rack) {
    this.rack = rack;
  }

  void updateTopology(Topology topology, Map<Integer, NodeConnection> byId, long nowMs) {
    connectionsById = byId;
    connections = List.copyOf(byId.values());
    rotation.setNodes(connections);
    for (NodeConnection connection : connections) {
      if (topology.routing().getReadyIndexNodesList().contains(connection.nodeId)) {
        connection.indexReadiness.recordListing(nowMs);
      }
    }
    // A node that has just started may not know the declaration yet.
    if (topology.routing().hasTraversalIndex()) {
      coverage = new IndexCoverage(topology.routing().getTraversalIndex());
    }
  }

  /** Returns null unless {@code call} is covered and an index node can take it. */
  @Nullable NodeConnection selectConnection(PendingCall call, long nowMs) {
    if (coverage == null || !call.isRead() || !coverage.covers(call)) {
      return null;
    }
    if (call.attemptNode == 0) {
      return rotation.selectNode(nowMs);
    }
    NodeConnection other = selectOtherConnection(call, nowMs);
    NodeConnection node = other != null ? other : rotation.selectNode(nowMs);
    // The shards may be congested too, so a read that has failed there returns.
    boolean triesShards =
        call.usesIndex
            && (nowMs >= call.indexDeadlineMs
                || (node != null && node.readLatency.hasRefusedRecently(System.nanoTime())));
    return triesShards ? null : node;
  }

  /** Returns an index node other than that of the last attempt of {@code call}, or null. */
  @Nullable NodeConnection selectOtherConnection(PendingCall call, long nowMs) {
    return rotation.selectOtherNode(connectionsById.get(call.attemptNode), nowMs);
  }

  /**
   * Returns an index node that should get a copy of a read, because it gets no reads of its own.
   * Copies measure it, and make a cold JVM compile its read path.
   */
  @Nullable NodeConnection selectProbedConnection(NodeConnection selected, long nowMs) {
    probeIndex = (probeIndex + 1) % connections.size();
    NodeConnection node = connections.get(probeIndex);
    if (!node.indexReadiness.isReady() || nowMs < node.nextIndexProbeMs) {
      return null;
    }
    double score = getScore(node, nowMs);
    if (score == NodeRotation.UNUSABLE || 2 * score < 3 * getScore(selected, nowMs)) {
      return null;
    }
    boolean isWarmingUp =
        node.indexReadiness.getRemainingWarmUp(nowMs) > 0 && !node.readLatency.isStalled();
    node.nextIndexProbeMs = nowMs + (isWarmingUp ? WARM_UP_PROBE_INTERVAL_MS : PROBE_INTERVAL_MS);
    return node;
  }

  private double getScore(NodeConnection node, long nowMs) {
    if (!node.indexReadiness.isReady()
        || !node.checkAvailability(nowMs)
        || node.readLatency.isBacklogFull(node.getUnansweredCount())) {
      return NodeRotation.UNUSABLE;
    }
    return (double) node.readLatency.getScoreNs()
        * (node.readLatency.isStalled() ? STALLED_FACTOR : 1)
        * (rack == null || rack.equals(node.rack) ? 1 : OTHER_RACK_FACTOR)
        * (1 + (COLD_FACTOR - 1) * node.indexReadiness.getRemainingWarmUp(nowMs));
  }
}
