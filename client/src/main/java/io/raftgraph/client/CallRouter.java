package io.raftgraph.client;

import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.NodeInfo;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Selects the node for each attempt of a call. Owned by the client's loop. */
final class CallRouter {
  private static final int MAX_WARM_UP_CALLS = 3;
  private static final long READ_PROBE_INTERVAL_MS = 100;

  /** A replica has no samples of its read latency while index nodes answer all reads. */
  private static final long MAX_SAMPLE_AGE_NS = TimeUnit.SECONDS.toNanos(1);

  // Factors of a node's score. A node with twice the best score gets no read.
  private static final int NOT_PREFERRED_FACTOR = 3;
  private static final int LOST_LEADERSHIPS_FACTOR = 6;
  private static final int STALLED_FACTOR = 64;
  private static final int WARMING_UP_FACTOR = 256;

  final IndexRouter index;
  final WriteGateways gateways = new WriteGateways();

  private final @Nullable String rack;

  private final Function<NodeInfo, NodeConnection> connectionFactory;
  private final Map<Integer, NodeConnection> connections = new LinkedHashMap<>();
  private @Nullable Topology knownTopology;

  CallRouter(@Nullable String rack, Function<NodeInfo, NodeConnection> connectionFactory) {
    this.rack = rack;
    index = new IndexRouter(rack);
    this.connectionFactory = connectionFactory;
  }

  Collection<NodeConnection> getConnections() {
    return connections.values();
  }

  /** Adds and removes connections to match the nodes of {@code topology}. */
  @SuppressWarnings("ReferenceEquality") // Skips the work for an unchanged table in constant time.
  void updateConnections(Topology topology) {
    if (topology == knownTopology) {
      return;
    }
    knownTopology = topology;
    Map<Integer, NodeConnection> obsolete = new HashMap<>(connections);
    connections.clear();
    for (NodeInfo node : topology.getNodes()) {
      NodeConnection existing = obsolete.get(node.getId());
      if (existing != null
          && existing.address.equals(node.getGrpcAddress())
          && !existing.isChannelClosed()) {
        obsolete.remove(node.getId());
        connections.put(node.getId(), existing);
      } else {
        connections.put(node.getId(), connectionFactory.apply(node));
      }
    }
    markLostLeaderships(topology);
    gateways.updateTopology(topology, connections.values());
    index.updateTopology(topology, connections, MonotonicClock.getTimeMs());
    for (NodeConnection connection : obsolete.values()) {
      connection.failConnection(
          Errors.createDetail(ErrorCode.UNAVAILABLE, connection.address + " left the cluster"));
    }
  }

  /**
   * Prefers the leader for a write and a fast replica for a read, then the shard's other replicas,
   * then any node, which forwards the call. The node of the call's failed attempt comes last.
   * Returns null if no node is available.
   */
  @Nullable NodeConnection selectConnection(
      PendingCall call, Topology topology, int shard, long nowMs) {
    int avoidedNode = call.getAvoidedNode();
    NodeConnection selected =
        call.isRead()
            ? selectReplica(call, topology, shard, avoidedNode, nowMs)
            : findAvailable(topology.getLeader(shard), avoidedNode, nowMs);
    if (selected != null) {
      return selected;
    }
    List<Integer> replicas = topology.getReplicas(shard);
    for (int i = 0; selected == null && i < replicas.size(); i++) {
      selected = findAvailable(replicas.get(i), avoidedNode, nowMs);
    }
    for (int i = 0; selected == null && i < topology.getNodes().size(); i++) {
      selected = findAvailable(topology.getNodes().get(i).getId(), avoidedNode, nowMs);
    }
    return selected != null ? selected : findAvailable(avoidedNode, 0, nowMs);
  }

  /**
   * Returns the connection to the node that is about to take over {@code shard}, if it has few
   * unanswered calls. A restarted node compiles its request path on these calls before it gets a
   * shard's whole load. It gets none unless it has lately answered reads, and quickly.
   */
  @Nullable NodeConnection selectWarmUpConnection(Topology topology, int shard, long nowMs) {
    NodeConnection preferred =
        findAvailable(topology.getReplicas(shard).get(0), topology.getLeader(shard), nowMs);
    NodeConnection leader = connections.get(topology.getLeader(shard));
    return preferred != null
            && leader != null
            && preferred.getUnansweredCount() < MAX_WARM_UP_CALLS
            && preferred.readLatency.hasAnsweredLaterRead(System.nanoTime() - MAX_SAMPLE_AGE_NS)
            && 2 * preferred.readLatency.getScoreNs() < 3 * leader.readLatency.getScoreNs()
        ? preferred
        : null;
  }

  /**
   * Returns the replica with the lowest score after a random factor from 1 to 2. The leader, or the
   * replica in the client's rack, gets all reads at equal latency, and gradually fewer as it slows
   * down. Follower reads do not prefer the leader.
   */
  @Nullable NodeConnection selectReplica(
      PendingCall call, Topology topology, int shard, int avoidedNode, long nowMs) {
    NodeConnection best = null;
    double bestScore = Double.MAX_VALUE;
    List<Integer> replicas = topology.getReplicas(shard);
    for (int i = 0; i < replicas.size(); i++) {
      NodeConnection replica = findAvailable(replicas.get(i), avoidedNode, nowMs);
      if (replica != null) {
        boolean isPreferred =
            rack == null
                ? call.isFollowerRead || replica.nodeId == topology.getLeader(shard)
                : rack.equals(replica.rack);
        double score =
            ThreadLocalRandom.current().nextDouble(1, 2)
                * (double) getScore(replica)
                * (isPreferred ? 1 : NOT_PREFERRED_FACTOR);
        if (score < bestScore) {
          bestScore = score;
          best = replica;
        }
      }
    }
    return best;
  }

  /**
   * Returns a replica that is avoided in favor of {@code selected}, if it should get a copy of a
   * read. Copies measure it without delaying a caller. With {@code isBusy} they are frequent, so
   * that a restarted node compiles its read path.
   */
  @Nullable NodeConnection selectProbedReplica(
      NodeConnection selected, Topology topology, int shard, boolean isBusy, long nowMs) {
    List<Integer> replicas = topology.getReplicas(shard);
    NodeConnection replica =
        findAvailable(
            replicas.get(ThreadLocalRandom.current().nextInt(replicas.size())),
            selected.nodeId,
            nowMs);
    if (replica == null || 2 * getScore(replica) < 3 * getScore(selected)) {
      return null;
    }
    if (nowMs < replica.nextReadProbeMs
        && !(isBusy
            && replica.hasLostLeaderships
            && replica.getUnansweredCount() < MAX_WARM_UP_CALLS)) {
      return null;
    }
    replica.nextReadProbeMs = nowMs + READ_PROBE_INTERVAL_MS;
    return replica;
  }

  private static long getScore(NodeConnection node) {
    return node.readLatency.getScoreNs()
        * (node.readLatency.isStalled() ? STALLED_FACTOR : 1)
        * (node.hasLostLeaderships ? LOST_LEADERSHIPS_FACTOR : 1)
        * (node.isWarmingUp ? WARMING_UP_FACTOR : 1);
  }

  private void markLostLeaderships(Topology topology) {
    Set<Integer> nodeIds = new HashSet<>();
    for (int shard = 0; shard < topology.getShardCount(); shard++) {
      nodeIds.add(topology.getReplicas(shard).get(0));
    }
    topology.routing().getLeadersList().forEach(nodeIds::remove);
    for (NodeConnection node : connections.values()) {
      node.hasLostLeaderships = nodeIds.contains(node.nodeId);
      node.isWarmingUp &= node.hasLostLeaderships;
    }
  }

  private @Nullable NodeConnection findAvailable(int nodeId, int avoidedNode, long nowMs) {
    NodeConnection connection = nodeId == avoidedNode ? null : connections.get(nodeId);
    return connection != null && connection.checkAvailability(nowMs) ? connection : null;
  }
}
