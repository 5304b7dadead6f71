package io.raftgraph.server.peer;

import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.NodeInfo;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Proves that no earlier process of a node has fetched the cluster map: each other node has run
 * since it created the cluster, and has sent the map to no such process. The record is in memory,
 * because a disk can return to a copy. Thread-safe.
 */
public final class DiscoveryHistory {
  private static final long UNKNOWN_PROCESS_ID = 0;

  private final long processId;
  private final Map<Integer, Long> firstProcessIdsByNode = new ConcurrentHashMap<>();
  private final Map<Integer, Long> confirmedClusterIdsByNode = new ConcurrentHashMap<>();
  private volatile boolean isComplete;

  /** {@code processId} must differ between all processes of a node. */
  public DiscoveryHistory(long processId) {
    this.processId = processId;
  }

  /** Records that no earlier process of this node has been in its cluster. */
  public void markComplete() {
    isComplete = true;
  }

  /** Returns whether all other nodes of {@code map} know this process as the first of its node. */
  public boolean isConfirmedByAll(ClusterMap map, int localNodeId) {
    return map.getNodesList().stream()
        .map(NodeInfo::getId)
        .filter(nodeId -> nodeId != localNodeId)
        .allMatch(
            nodeId ->
                Long.valueOf(map.getClusterId()).equals(confirmedClusterIdsByNode.get(nodeId)));
  }

  public long getProcessId() {
    return processId;
  }

  /**
   * Returns whether {@code map} is the first and names {@code nodeId}, and no other process of that
   * node can have fetched it from this node.
   */
  public boolean recordRequest(ClusterMap map, int nodeId, long requesterProcessId) {
    return map.getVersion() == 1
        && map.getNodesList().stream().anyMatch(node -> node.getId() == nodeId)
        && isComplete
        && firstProcessIdsByNode.computeIfAbsent(nodeId, _ -> requesterProcessId)
            == requesterProcessId;
  }

  /** A connected node has the map, so its next empty process need not wait for the other nodes. */
  public void recordConnection(int nodeId) {
    firstProcessIdsByNode.put(nodeId, UNKNOWN_PROCESS_ID);
  }

  public void recordConfirmation(int seedNodeId, long clusterId) {
    confirmedClusterIdsByNode.put(seedNodeId, clusterId);
  }
}
