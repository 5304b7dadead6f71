package io.raftgraph.engine.runtime;

import io.raftgraph.protocol.v1.Problem;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * This node's view of which nodes are down, slow or healthy. It chooses among replicas, and tells
 * the fence of a recovery plan whether a majority is connected. {@link PeerProber} updates it.
 * Thread-safe. See journal/peer-health.md.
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

  /** The smoothed {@link LoopDelay} from which the same holds. */
  private static final long SATURATED_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Outlasts the smoothing of the round trips, which still show an overload that has ended. */
  private static final long SATURATION_MEMORY_NS = TimeUnit.SECONDS.toNanos(1);

  /** Above the shortest round trip. Well below the time for which a read waits for an index. */
  private static final long CONGESTED_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(40);

  private static final int DELAY_SMOOTHING_DIVISOR = 8;

  /** Shorter slow periods are common on shared machines, and need no operator. */
  private static final long REPORT_DELAY_NS = TimeUnit.SECONDS.toNanos(10);

  private static final long LOAD_MEMORY_NS = TimeUnit.SECONDS.toNanos(1);

  private final int ownNodeId;
  private final Platform platform;
  private final ClusterLoad load;

  /** By node id. Copied on write. */
  private volatile @Nullable PeerRecord[] records = {};

  /** When this node became slow, or {@link PeerRecord#NEVER} while it is healthy. */
  private volatile long slowSinceNs = PeerRecord.NEVER;

  private long smoothedDelayNs;
  private volatile long longDelayTimeNs = PeerRecord.NEVER;
  private volatile double peakRatio;
  private volatile boolean isOwnNodeCold = true;

  private volatile boolean avoidsColdPeers;

  /** When this node was last warm and busy. Only the prober uses it. */
  private long warmLoadTimeNs = PeerRecord.NEVER;

  PeerHealth(int ownNodeId, Platform platform, ClusterLoad load) {
    this.load = load;
    this.ownNodeId = ownNodeId;
    this.platform = platform;
  }

  /** Returns the state of a peer, or that of this node as most of its peers measure it. */
  public State getState(int nodeId) {
    if (nodeId == ownNodeId) {
      return slowSinceNs == PeerRecord.NEVER ? State.HEALTHY : State.SLOW;
    }
    PeerRecord record = findRecord(nodeId);
    return record == null ? State.HEALTHY : record.state;
  }

  /** Returns the smoothed round trip to a loop of {@code nodeId}, or 0 if none was measured. */
  public long getLatencyNs(int nodeId) {
    PeerRecord record = findRecord(nodeId);
    return record == null ? 0 : record.latencyNs;
  }

  /** Returns whether messages to {@code nodeId} wait in queues, of the network or of its loops. */
  public boolean isCongested(int nodeId) {
    PeerRecord record = findRecord(nodeId);
    // The samples of one slow node are capped, so its delay can look short.
    return (record != null && record.getQueueingDelayNs() >= CONGESTED_DELAY_NS)
        || (getState(nodeId) != State.HEALTHY && isSaturated(nodeId));
  }

  /** Returns for how long {@code nodeId} has answered no probe, without this node's own pauses. */
  public long getUnansweredNs(int nodeId) {
    PeerRecord record = findRecord(nodeId);
    return record == null ? 0 : record.getUnansweredNs();
  }

  /** Returns whether {@code nodeId} is healthy and has spare capacity. */
  public boolean canTakeLoad(int nodeId) {
    return getState(nodeId) == State.HEALTHY && !isSaturated(nodeId) && !isTooCold(nodeId);
  }

  /** Returns whether {@code nodeId} is cold, while this node is warm and under load. */
  public boolean isTooCold(int nodeId) {
    return avoidsColdPeers && isCold(nodeId);
  }

  /** Returns whether {@code nodeId} has been warming up ever since it started. */
  public boolean isCold(int nodeId) {
    PeerRecord record = findRecord(nodeId);
    return nodeId == ownNodeId ? isOwnNodeCold : record != null && record.isCold;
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

  /**
   * Returns the time since a peer was last down, or this node paused, for 2 s; or 0 while it is
   * down.
   */
  public long getUpDurationNs(int nodeId) {
    PeerRecord record = findRecord(nodeId);
    return record == null ? 0 : record.getUpDurationNs(platform.getMonotonicTimeNs());
  }

  /** Returns whether a peer has answered a probe that was sent after {@code timeNs}. */
  public boolean hasAnsweredAfter(int nodeId, long timeNs) {
    PeerRecord record = findRecord(nodeId);
    return record != null && record.answeredProbeTimeNs > timeNs;
  }

  /**
   * Returns the time since this node sent the last probe that a peer has answered. It is over a
   * century if there is none.
   */
  public long getAnsweredProbeAgeNs(int nodeId, long nowNs) {
    PeerRecord record = findRecord(nodeId);
    return nowNs - (record == null ? PeerRecord.NEVER : record.answeredProbeTimeNs);
  }

  boolean isSaturated(int nodeId) {
    if (nodeId == ownNodeId) {
      // Other processes can keep the utilization low.
      long nowNs = platform.getMonotonicTimeNs();
      return platform.getUtilization() >= SATURATED_UTILIZATION
          || nowNs - longDelayTimeNs < SATURATION_MEMORY_NS
          || load.isOverloaded(nowNs);
    }
    PeerRecord record = findRecord(nodeId);
    return record != null && record.isSaturated;
  }

  void sampleOwnLoad(long nowNs) {
    smoothedDelayNs +=
        (load.createReport(nowNs).delayNs() - smoothedDelayNs) / DELAY_SMOOTHING_DIVISOR;
    if (smoothedDelayNs >= SATURATED_DELAY_NS) {
      longDelayTimeNs = nowNs;
    }
    isOwnNodeCold = isOwnNodeCold && platform.isWarmingUp();
    if (!isOwnNodeCold && platform.isBusy()) {
      warmLoadTimeNs = nowNs;
    }
    avoidsColdPeers = nowNs - warmLoadTimeNs < LOAD_MEMORY_NS;
  }

  /**
   * Notes that a message other than a probe or its reply was sent to {@code nodeId}, which is then
   * probed even if it shares no shard.
   */
  public void recordTraffic(int nodeId) {
    PeerRecord record = findRecord(nodeId);
    if (record != null && !record.hasTraffic) {
      record.hasTraffic = true;
    }
  }

  /**
   * Sets the state of this node, whose peers report {@code ratio}. Returns whether it has changed.
   */
  boolean updateOwnState(boolean isSlow, double ratio) {
    boolean hasChanged = isSlow != (getState(ownNodeId) == State.SLOW);
    peakRatio = isSlow ? Math.max(peakRatio, ratio) : 0;
    if (hasChanged) {
      slowSinceNs = isSlow ? platform.getMonotonicTimeNs() : PeerRecord.NEVER;
    }
    return hasChanged;
  }

  List<Problem> listProblems() {
    long sinceNs = slowSinceNs;
    long durationNs = platform.getMonotonicTimeNs() - sinceNs;
    if (sinceNs == PeerRecord.NEVER || durationNs < REPORT_DELAY_NS) {
      return List.of();
    }
    return List.of(
        Problem.newBuilder()
            .setSeverity(Problem.Severity.WARNING)
            .setDescription(
                String.format(
                    Locale.ROOT,
                    "Node %d has been slow for %d s: its round trips reached at least %.1f times those of the median node. Its event loops use %.0f%% of their CPUs.",
                    ownNodeId,
                    TimeUnit.NANOSECONDS.toSeconds(durationNs),
                    peakRatio,
                    100 * platform.getUtilization()))
            .setRemedy(
                "Other replicas serve its shards where they can. Check the machine for competing load and network delay.")
            .build());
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
