package io.raftgraph.client.stream;

import io.raftgraph.client.Topology;
import io.raftgraph.protocol.v1.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Chooses the replicas of one consumer, and holds its call to each node. Consumers rank the racks
 * and nodes at random, which spreads them over the cluster. Each uses one ranking for all its
 * shards, so that it needs few connections and its batches share messages.
 */
final class NodeCalls {
  private final Map<Integer, NodeCall> callsByNode = new HashMap<>();
  private final Map<Integer, SilenceHistory> silenceByNode = new HashMap<>();
  private final Map<String, Integer> ranksByRack = new HashMap<>();
  private final Map<Integer, Long> ranksByNode = new HashMap<>();

  /**
   * Returns the replicas of {@code shard} in the order in which to try them: the ranking, rotated
   * so that {@code previousNode} is last, or else that {@code firstRank} is first. Nodes that have
   * just timed out follow the others.
   */
  List<Integer> listReplicas(Topology topology, int shard, int firstRank, int previousNode) {
    List<Integer> nodeIds = new ArrayList<>(topology.getReplicas(shard));
    if (!ranksByNode.keySet().containsAll(nodeIds)) {
      topology.getNodes().forEach(this::rankNode);
    }
    nodeIds.sort(Comparator.comparing(nodeId -> ranksByNode.getOrDefault(nodeId, Long.MAX_VALUE)));
    int previousRank = nodeIds.indexOf(previousNode);
    Collections.rotate(nodeIds, -(previousRank < 0 ? firstRank : previousRank + 1));
    nodeIds.sort(Comparator.comparing(this::isAvoided));
    return nodeIds;
  }

  boolean isAvoided(int nodeId) {
    return getSilenceHistory(nodeId).isAvoided(System.nanoTime());
  }

  /** Returns the open call to {@code nodeId}, and starts one if there is none. */
  NodeCall getCall(ConsumerContext context, int nodeId) {
    NodeCall call = callsByNode.get(nodeId);
    if (call == null || call.isClosed()) {
      call =
          new NodeCall(
              context.getIoExecutor(), context.getChannel(nodeId), getSilenceHistory(nodeId));
      callsByNode.put(nodeId, call);
    }
    return call;
  }

  private SilenceHistory getSilenceHistory(int nodeId) {
    return silenceByNode.computeIfAbsent(nodeId, id -> new SilenceHistory());
  }

  private void rankNode(NodeInfo node) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long rackRank = ranksByRack.computeIfAbsent(node.getRack(), rack -> random.nextInt());
    ranksByNode.putIfAbsent(
        node.getId(), (rackRank << Integer.SIZE) + random.nextInt(Integer.MAX_VALUE));
  }
}
