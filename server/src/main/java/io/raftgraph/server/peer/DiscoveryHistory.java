package io.raftgraph.server.peer;

import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.NodeInfo;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Proves that no earlier process of a node has fetched the cluster map: each other node has run
 * since it created the cluster, and has sent the map to no such process. The record is in memory,
 * because a disk can return to a copy. Thread-safe.
 */
public final class DiscoveryHistory {
  private static final long UNKNOWN_PROCESS_ID = 0;

  private final long processId = new SecureRandom().nextLong();
  private final Map<Integer, Long> firstProcessIdsByNode = new ConcurrentHashMap<>();
  private final Map<Integer, Long> confirmedClusterIdsByNode = new ConcurrentHashMap<>();
  private volatile boolean isComplete;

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

  long getProcessId() {
    return processId;
  }

  /** Returns whether no other process of {@code nodeId} can have fetched the map from this node. */
  boolean recordRequest(int nodeId, long requesterProcessId) {
    return isComplete
        && firstProcessIdsByNode.computeIfAbsent(nodeId, _ -> requesterProcessId)
            == requesterProcessId;
  }

  /** A connected node has the map, so its next empty process need not wait for the other nodes. */
  void recordConnection(int nodeId) {
    firstProcessIdsByNode.put(nodeId, UNKNOWN_PROCESS_ID);
  }

  void recordConfirmation(int seedNodeId, long clusterId) {
    confirmedClusterIdsByNode.put(seedNodeId, clusterId);
  }
}
