package io.raftgraph.engine.runtime;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This node's view of which nodes are down, slow or healthy. It only chooses among replicas, and no
 * promise depends on it. {@link PeerProber} updates it. Thread-safe. See journal/peer-health.md.
 */
public final class PeerHealth {
  /** The states of a node, from best to worst. */
  public enum State {
    HEALTHY,
    /** Its round trips are much longer than those of the other nodes. */
    SLOW,
    /** Its connections are closed, or it answers no probe. */
    DOWN
  }

  /** The {@link Platform#getUtilization utilization} from which a node takes no further load. */
  private static final double SATURATED_UTILIZATION = 0.85;

  private final int ownNodeId;
  private final Platform platform;

  /** By node id. Copied on write. */
  private volatile @Nullable PeerRecord[] records = {};

  private volatile boolean isSlow;

  PeerHealth(int ownNodeId, Platform platform) {
    this.ownNodeId = ownNodeId;
    this.platform = platform;
  }

  /** Returns the state of a peer, or that of this node as most of its peers measure it. */
  public State getState(int nodeId) {
    if (nodeId == ownNodeId) {
      return isSlow ? State.SLOW : State.HEALTHY;
    }
    PeerRecord record = findRecord(nodeId);
    return record == null ? State.HEALTHY : record.state;
  }

  /** Returns the smoothed round trip to a loop of {@code nodeId}, or 0 if none was measured. */
  public long getLatencyNs(int nodeId) {
    PeerRecord record = findRecord(nodeId);
    return record == null ? 0 : record.latencyNs;
  }

  /** Returns whether {@code nodeId} is healthy and has spare capacity. */
  public boolean canTakeLoad(int nodeId) {
    return getState(nodeId) == State.HEALTHY && !isSaturated(nodeId);
  }

  /**
   * Returns the time since the last probe or reply of {@code nodeId}, or {@link Long#MAX_VALUE}
   * before the first.
   */
  public long getSilenceNs(int nodeId, long nowNs) {
    if (nodeId == ownNodeId) {
      return 0;
    }
    PeerRecord record = findRecord(nodeId);
    long contactTimeNs = record == null ? PeerRecord.NEVER : record.contactTimeNs;
    return contactTimeNs == PeerRecord.NEVER ? Long.MAX_VALUE : Math.max(0, nowNs - contactTimeNs);
  }

  boolean isSaturated(int nodeId) {
    if (nodeId == ownNodeId) {
      return platform.getUtilization() >= SATURATED_UTILIZATION;
    }
    PeerRecord record = findRecord(nodeId);
    return record != null && record.isSaturated;
  }

  /** Notes that a message other than a probe or its reply was sent to {@code nodeId}. */
  void recordTraffic(int nodeId) {
    PeerRecord record = findRecord(nodeId);
    if (record != null && !record.hasTraffic) {
      record.hasTraffic = true;
    }
  }

  void setSlow(boolean isNowSlow) {
    isSlow = isNowSlow;
  }

  void setRecords(List<PeerRecord> peers) {
    PeerRecord[] byNodeId =
        new PeerRecord[1 + peers.stream().mapToInt(peer -> peer.nodeId).max().orElse(0)];
    peers.forEach(peer -> byNodeId[peer.nodeId] = peer);
    records = byNodeId;
  }

  @Nullable PeerRecord findRecord(int nodeId) {
    @Nullable PeerRecord[] byNodeId = records;
    return nodeId < byNodeId.length ? byNodeId[nodeId] : null;
  }
}
