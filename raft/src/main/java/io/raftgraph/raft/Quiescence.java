package io.raftgraph.raft;

import java.util.concurrent.TimeUnit;

/**
 * Whether the group is quiescent: its leader has had nothing to replicate for a while, and sends
 * only one heartbeat per {@link #HEARTBEAT_INTERVAL_NS}. Between those, a live node stands for its
 * replica.
 *
 * <p>This only postpones timeouts. No vote, commit, read or lag bound depends on it. See
 * journal/idle-cpu.md.
 */
final class Quiescence {
  private static final long HEARTBEAT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /** How long a live node stands for a replica that sends nothing. One heartbeat may be lost. */
  private static final long MAX_EXTENSION_NS = 2 * HEARTBEAT_INTERVAL_NS;

  /** The regular heartbeats after which the lag bound of every replica is tight again. */
  private static final int LAG_SAMPLE_HEARTBEAT_COUNT = 4;

  private final ReplicaState state;

  /**
   * When the last quiescent period ended: {@link Long#MAX_VALUE} during one, and 0 before the
   * first.
   */
  private long endTimeNs;

  private long activityTimeNs;

  Quiescence(ReplicaState state) {
    this.state = state;
  }

  boolean isQuiescent() {
    return endTimeNs == Long.MAX_VALUE;
  }

  /** Returns whether the lag bound may still come from the heartbeats of a quiescent period. */
  boolean wasQuiescentRecently() {
    return endTimeNs != 0
        && state.uptimeNs() - LAG_SAMPLE_HEARTBEAT_COUNT * state.options.heartbeatIntervalNs()
            < endTimeNs;
  }

  long getHeartbeatIntervalNs() {
    return isQuiescent() ? HEARTBEAT_INTERVAL_NS : state.options.heartbeatIntervalNs();
  }

  boolean hasDelayElapsed() {
    return state.uptimeNs() - activityTimeNs >= state.options.quiescenceDelayNs();
  }

  void beginPeriod() {
    endTimeNs = Long.MAX_VALUE;
  }

  /** Ends the quiescent period, if any, and restarts the delay before the next. */
  void recordActivity() {
    activityTimeNs = state.uptimeNs();
    if (isQuiescent()) {
      endTimeNs = activityTimeNs;
      // The host learns from a flush that it must resume the regular ticks.
      state.requestFlush();
    }
  }

  /**
   * Returns the last time at which the replica on {@code nodeId} counted as alive.
   *
   * @param messageTimeNs the time of that replica's last message, or 0 if it is presumed dead
   */
  long getContactTimeNs(int nodeId, long messageTimeNs) {
    if (messageTimeNs >= endTimeNs || messageTimeNs == 0) {
      return messageTimeNs;
    }
    return Math.clamp(
        state.uptimeNs() - state.host.getNodeSilenceNs(nodeId),
        messageTimeNs,
        Math.min(endTimeNs, messageTimeNs + MAX_EXTENSION_NS));
  }
}
