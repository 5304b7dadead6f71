package io.raftgraph.engine.query.routing;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.PeerHealth;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.protocol.v1.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Chooses the replica that answers for a shard: this node's, then this rack's, then another, unless
 * it is slow or behind. No promise depends on the choice. Owned by one loop.
 */
public final class ReplicaSelector implements Topology.Listener {
  /** A replica that was behind, or a node that stalled, is avoided for at most this long. */
  private static final long AVOIDANCE_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final class NodeState {
    final int nodeId;
    long replyTimeNs;
    long stalledUntilNs;

    NodeState(int nodeId) {
      this.nodeId = nodeId;
    }
  }

  private static final class Candidate {
    final NodeState node;
    long behindUntilNs;

    Candidate(NodeState node) {
      this.node = node;
    }
  }

  /** What speaks against a replica, from least to most. */
  private enum Penalty {
    NONE,
    SLOW,
    UNRESPONSIVE,
    /** It may not have opened the replica yet, and takes far longer than a short stall. */
    COLD,
    DOWN,
    DISCONNECTED
  }

  private final EngineLoop loop;
  private final Topology topology;
  private final PeerHealth health;
  private final int ownNodeId;
  private final Int2ObjectHashMap<NodeState> nodes = new Int2ObjectHashMap<>();

  /** By shard, in the order of preference. */
  private final Candidate[][] candidates;

  public ReplicaSelector(EngineLoop loop) {
    this.loop = loop;
    this.topology = loop.getTopology();
    this.health = loop.getNode().getPeerHealth();
    this.ownNodeId = loop.getNodeId();
    this.candidates = new Candidate[topology.getShardCount()][];
    topology.addListener(this);
    onMapChanged();
  }

  /** Returns the best node other than {@code excludedNode}, or {@link Topology#NO_NODE}. */
  public int selectNode(int shard, int excludedNode) {
    int bestNode = Topology.NO_NODE;
    Penalty bestPenalty = Penalty.DISCONNECTED;
    for (Candidate candidate : candidates[shard]) {
      if (candidate.node.nodeId == excludedNode) {
        continue;
      }
      Penalty penalty = getPenalty(candidate);
      if (penalty == Penalty.NONE) {
        return candidate.node.nodeId;
      }
      if (penalty.compareTo(bestPenalty) < 0) {
        bestPenalty = penalty;
        bestNode = candidate.node.nodeId;
      }
    }
    return bestNode;
  }

  /** Returns whether this node holds a replica of {@code shard} and is not its known leader. */
  public boolean isFollower(int shard) {
    return candidates[shard][0].node.nodeId == ownNodeId && topology.getLeader(shard) != ownNodeId;
  }

  /**
   * Returns the leader of {@code shard} if nothing speaks against it, or {@link Topology#NO_NODE}.
   */
  public int findHealthyLeader(int shard) {
    int leaderId = topology.getLeader(shard);
    for (Candidate candidate : candidates[shard]) {
      if (candidate.node.nodeId == leaderId && getPenalty(candidate) == Penalty.NONE) {
        return leaderId;
      }
    }
    return Topology.NO_NODE;
  }

  public void recordReply(int nodeId) {
    NodeState node = getNode(nodeId);
    node.replyTimeNs = loop.getNowNs();
    node.stalledUntilNs = 0;
  }

  /**
   * Avoids {@code nodeId} until its next timely reply, if none has arrived for {@code silenceNs}.
   * This reacts to a stall long before {@link PeerHealth} does.
   */
  public void recordOverdueCall(int nodeId, long silenceNs) {
    NodeState node = getNode(nodeId);
    if (nodeId != ownNodeId && loop.getNowNs() - node.replyTimeNs >= silenceNs) {
      node.stalledUntilNs = loop.getNowNs() + AVOIDANCE_NS;
    }
  }

  public void recordLaggingReplica(int shard, int nodeId) {
    for (Candidate candidate : candidates[shard]) {
      if (candidate.node.nodeId == nodeId) {
        candidate.behindUntilNs = loop.getNowNs() + AVOIDANCE_NS;
      }
    }
  }

  @Override
  public void onMapChanged() {
    Map<Integer, String> racks =
        topology.getClusterMap().getNodesList().stream()
            .collect(Collectors.toMap(NodeInfo::getId, NodeInfo::getRack));
    Comparator<Integer> byDistance =
        Comparator.<Integer, Boolean>comparing(nodeId -> nodeId != ownNodeId)
            .thenComparing(nodeId -> !Objects.equals(racks.get(nodeId), racks.get(ownNodeId)));
    for (int shard = 0; shard < candidates.length; shard++) {
      List<Integer> nodeIds = new ArrayList<>(topology.getPlacement(shard).getNodesList());
      // Half of the coordinators replace a slow replica by each of the two others.
      if ((ownNodeId + shard) % 2 == 0) {
        Collections.reverse(nodeIds);
      }
      candidates[shard] =
          nodeIds.stream()
              .sorted(byDistance)
              .map(nodeId -> new Candidate(getNode(nodeId)))
              .toArray(Candidate[]::new);
    }
  }

  private NodeState getNode(int nodeId) {
    return nodes.computeIfAbsent(nodeId, NodeState::new);
  }

  private Penalty getPenalty(Candidate candidate) {
    int nodeId = candidate.node.nodeId;
    // A request that this node coordinates gains nothing by avoiding it.
    PeerHealth.State state =
        nodeId == ownNodeId ? PeerHealth.State.HEALTHY : health.getState(nodeId);
    if (!topology.isConnected(nodeId)) {
      return Penalty.DISCONNECTED;
    }
    if (state == PeerHealth.State.DOWN) {
      return Penalty.DOWN;
    }
    if (health.isTooCold(nodeId)) {
      return Penalty.COLD;
    }
    if (loop.getNowNs() < Math.max(candidate.behindUntilNs, candidate.node.stalledUntilNs)) {
      return Penalty.UNRESPONSIVE;
    }
    return state == PeerHealth.State.SLOW ? Penalty.SLOW : Penalty.NONE;
  }
}
