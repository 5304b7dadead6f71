package io.raftgraph.engine.stream.fetch;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.PeerHealth;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.ShardSettings;
import io.raftgraph.protocol.v1.StreamBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the replicas of one loop that deliver late, because they lag or this node is slow, and has
 * their subscriptions name better nodes to their consumers.
 */
final class ReplicaAdvisor {
  /** The lag bound of a healthy follower reaches two heartbeat intervals. */
  private static final int MAX_LAG_HEARTBEAT_COUNT = 3;

  private final EngineLoop loop;
  private final Replicas replicas;
  private final SharedStreamState sharedState;
  private final PeerHealth health;
  private final long maxLagMs;

  ReplicaAdvisor(EngineLoop loop, Replicas replicas, SharedStreamState sharedState) {
    this.loop = loop;
    this.replicas = replicas;
    this.sharedState = sharedState;
    this.health = loop.getNode().getPeerHealth();
    this.maxLagMs =
        MAX_LAG_HEARTBEAT_COUNT
            * loop.getSettings().get(ShardSettings.HEARTBEAT_INTERVAL).toMillis();
  }

  void checkReplicas() {
    if (sharedState.subscriptionCount().get() == 0) {
      return;
    }
    Map<Integer, StreamBatch> redirectsByShard = new TreeMap<>();
    for (Replica replica : replicas.getAll()) {
      StreamBatch redirect = createRedirect(replica);
      if (redirect.getPreferredNodesCount() > 0) {
        redirectsByShard.put(replica.getShard(), redirect);
      }
    }
    if (!redirectsByShard.isEmpty()) {
      sharedState.redirectListeners().forEach(listener -> listener.accept(redirectsByShard));
    }
  }

  /** Returns the fields that a heartbeat of {@code replica} should have. */
  private StreamBatch createRedirect(Replica replica) {
    boolean isSlow = !isHealthy(loop.getNodeId());
    boolean isLagging = !replica.isCurrent() || !replica.isCaughtUp(maxLagMs);
    if (!isSlow && !isLagging) {
      return StreamBatch.getDefaultInstance();
    }
    List<Integer> nodes = loop.getTopology().getReplicaNodes(replica.getShard());
    List<Integer> downNodes =
        nodes.stream().filter(nodeId -> health.getState(nodeId) == PeerHealth.State.DOWN).toList();
    // Either this node is cut off, or the shard has no change to deliver.
    boolean isIsolated = isLagging && 2 * downNodes.size() >= nodes.size();
    return StreamBatch.newBuilder()
        .addAllPreferredNodes(isIsolated ? downNodes : findHealthyNodes(replica, isSlow))
        .setIsolated(isIsolated)
        .build();
  }

  private List<Integer> findHealthyNodes(Replica replica, boolean isSlow) {
    List<Integer> nodes = new ArrayList<>(loop.getTopology().getReplicaNodes(replica.getShard()));
    nodes.removeIf(nodeId -> nodeId == loop.getNodeId());
    nodes.removeIf(nodeId -> !isHealthy(nodeId));
    if (isSlow) {
      return nodes;
    }
    int leader = loop.getTopology().getLeader(replica.getShard());
    if (leader == Topology.NO_NODE || !isHealthy(leader)) {
      // Every replica lags until the shard has a new leader.
      return List.of();
    }
    if (nodes.size() > 1) {
      // The lag may be the first sign of the leader's failure.
      nodes.removeIf(nodeId -> nodeId == leader);
    }
    return nodes;
  }

  private boolean isHealthy(int nodeId) {
    return health.getState(nodeId) == PeerHealth.State.HEALTHY;
  }
}
