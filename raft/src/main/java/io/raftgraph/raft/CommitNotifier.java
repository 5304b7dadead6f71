package io.raftgraph.raft;

/**
 * Decides when a new commit index is worth a message of its own. While proposals are frequent, the
 * next append carries it for free; otherwise followers, and their streams, learn it at once.
 */
final class CommitNotifier {
  /** Each gap between broadcasts moves the average by this fraction of the difference. */
  private static final int SMOOTHING_DIVISOR = 8;

  private final ReplicaState state;
  private long lastBroadcastTimeNs;
  private long averageGapNs;

  /** When the commit index that followers lack must be sent, or 0. */
  private long deadlineNs;

  /** When the flush that the host has scheduled runs. */
  private long scheduledTimeNs;

  CommitNotifier(ReplicaState state) {
    this.state = state;
    averageGapNs = getMaxGapNs();
  }

  /** Records that new entries, and with them the commit index, were sent. */
  void onEntriesBroadcast() {
    long nowNs = state.uptimeNs();
    long gapNs = Math.min(nowNs - lastBroadcastTimeNs, getMaxGapNs());
    averageGapNs += (gapNs - averageGapNs) / SMOOTHING_DIVISOR;
    lastBroadcastTimeNs = nowNs;
    deadlineNs = 0;
  }

  /** Returns whether to send the commit index now. Otherwise a later flush is scheduled. */
  boolean checkNotificationDue() {
    long nowNs = state.uptimeNs();
    if (deadlineNs == 0) {
      deadlineNs = nowNs + state.options.commitDelayNs();
    }
    if (averageGapNs >= state.options.commitDelayNs() || nowNs >= deadlineNs) {
      deadlineNs = 0;
      return true;
    }
    if (scheduledTimeNs <= nowNs) {
      scheduledTimeNs = deadlineNs;
      state.host.scheduleFlush(deadlineNs - nowNs);
    }
    return false;
  }

  /** Gaps are capped, so that one idle period does not dominate the average. */
  private long getMaxGapNs() {
    return 4 * state.options.commitDelayNs();
  }
}
