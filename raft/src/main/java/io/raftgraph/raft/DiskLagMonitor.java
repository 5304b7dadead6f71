package io.raftgraph.raft;

/**
 * Detects a disk that is much slower than those of the other replicas. It lags while it lacks an
 * entry that had committed a whole tick earlier, so no disk lags if all are equally slow.
 */
final class DiskLagMonitor {
  /** The score rises if the disk lags for more than about one part in this many of the time. */
  private static final int DECAY_DIVISOR = 10;

  private final ReplicaState state;
  private long tickTimeNs;
  private long tickCommitIndex;
  private long scoreNs;

  DiskLagMonitor(ReplicaState state) {
    this.state = state;
  }

  void tick() {
    // A pause of the process says nothing about its disk.
    long elapsedNs = Math.min(state.uptimeNs() - tickTimeNs, state.options.heartbeatIntervalNs());
    if (elapsedNs < state.options.heartbeatIntervalNs() / 4) {
      return;
    }
    long changeNs = state.log.isSynced(tickCommitIndex) ? -elapsedNs / DECAY_DIVISOR : elapsedNs;
    scoreNs = Math.clamp(scoreNs + changeNs, 0, state.options.diskStallTimeoutNs());
    tickTimeNs = state.uptimeNs();
    tickCommitIndex = state.log.commitIndex();
  }

  boolean shouldGiveUpLeadership() {
    return scoreNs == state.options.diskStallTimeoutNs();
  }

  boolean hasLaggedRecently() {
    return scoreNs > state.options.diskStallTimeoutNs() / 4;
  }
}
