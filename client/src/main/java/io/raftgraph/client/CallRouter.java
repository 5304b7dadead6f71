package io.raftgraph.client;

import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.NodeInfo;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Selects the node for each attempt of a call. Owned by the client's loop. */
final class CallRouter {
  private static final int MAX_WARM_UP_CALLS = 3;

  private final Function<NodeInfo, NodeConnection> connectionFactory;
  private final Map<Integer, NodeConnection> connections = new LinkedHashMap<>();
  private ClusterMap clusterMap = ClusterMap.getDefaultInstance();

  CallRouter(Function<NodeInfo, NodeConnection> connectionFactory) {
    this.connectionFactory = connectionFactory;
  }

  Collection<NodeConnection> getConnections() {
    return connections.values();
  }

  /** Adds and removes connections to match the nodes of {@code topology}. */
  @SuppressWarnings("ReferenceEquality") // Skips the work for an unchanged table in constant time.
  void updateConnections(Topology topology) {
    if (topology.routing().getClusterMap() == clusterMap) {
      return;
    }
    clusterMap = topology.routing().getClusterMap();
    Map<Integer, NodeConnection> obsolete = new HashMap<>(connections);
    connections.clear();
    for (NodeInfo node : topology.getNodes()) {
      NodeConnection existing = obsolete.get(node.getId());
      if (existing != null && existing.address.equals(node.getGrpcAddress())) {
        obsolete.remove(node.getId());
        connections.put(node.getId(), existing);
      } else {
        connections.put(node.getId(), connectionFactory.apply(node));
      }
    }
    for (NodeConnection connection : obsolete.values()) {
      connection.failConnection(
          Errors.createDetail(ErrorCode.UNAVAILABLE, connection.address + " left the cluster"));
    }
  }

  /**
   * Prefers the leader, then the shard's other replicas, then any node, which forwards the call.
   * The node of the call's failed attempt comes last. Returns null if no node is available.
   */
  @Nullable NodeConnection selectConnection(
      PendingCall call, Topology topology, int shard, long nowMs) {
    int avoidedNode = call.getAvoidedNode();
    boolean needsLeader = call.consistency == Consistency.LEADER;
    NodeConnection selected =
        needsLeader ? findAvailable(topology.getLeader(shard), avoidedNode, nowMs) : null;
    if (selected != null) {
      return selected;
    }
    List<Integer> replicas = topology.getReplicas(shard);
    int firstIndex = needsLeader ? 0 : ThreadLocalRandom.current().nextInt(replicas.size());
    for (int i = 0; selected == null && i < replicas.size(); i++) {
      selected =
          findAvailable(replicas.get((firstIndex + i) % replicas.size()), avoidedNode, nowMs);
    }
    for (int i = 0; selected == null && i < topology.getNodes().size(); i++) {
      selected = findAvailable(topology.getNodes().get(i).getId(), avoidedNode, nowMs);
    }
    return selected != null ? selected : findAvailable(avoidedNode, 0, nowMs);
  }

  /**
   * Returns the connection to the node that is about to take over {@code shard}, if it has few
   * unanswered calls. A restarted node compiles its request path on these calls before it gets a
   * shard's whole load, and while it is slow it gets few of them.
   */
  @Nullable NodeConnection selectWarmUpConnection(Topology topology, int shard, long nowMs) {
    NodeConnection preferred =
        findAvailable(topology.getReplicas(shard).get(0), topology.getLeader(shard), nowMs);
    return preferred != null && preferred.getUnansweredCount() < MAX_WARM_UP_CALLS
        ? preferred
        : null;
  }

  private @Nullable NodeConnection findAvailable(int nodeId, int avoidedNode, long nowMs) {
    NodeConnection connection = nodeId == avoidedNode ? null : connections.get(nodeId);
    return connection != null && connection.checkAvailability(nowMs) ? connection : null;
  }
}
