package io.raftgraph.engine.stream.group;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Applies {@code stream.group.processing.timeout} to the handler times that the heartbeats of one
 * group report. It is kept only in the coordinator's memory.
 */
final class ProcessingTimeout {
  private static final int MAX_DOUBLING_COUNT = 6;

  /** The doublings end after this many timeouts without a slow call. */
  private static final int RESET_TIMEOUT_COUNT = 10;

  private record Report(long handlerTimeMs, long receiptNs) {}

  private final long baseTimeoutMs;
  private final long sessionTimeoutNs;

  /** The last report of each caller whose handler time exceeds {@code baseTimeoutMs}. */
  private final Map<String, Report> overdueReports = new TreeMap<>();

  /**
   * A batch can take a working handler longer than the timeout, and its next owner as long. Each
   * call that exceeds the timeout and then returns therefore doubles it.
   */
  private int doublingCount;

  private long slowCallEndNs;

  ProcessingTimeout(Duration baseTimeout, Duration sessionTimeout) {
    this.baseTimeoutMs = baseTimeout.toMillis();
    this.sessionTimeoutNs = sessionTimeout.toNanos();
  }

  void recordHeartbeat(String member, long handlerTimeMs, long nowNs) {
    overdueReports.values().removeIf(report -> nowNs - report.receiptNs() > sessionTimeoutNs);
    Report previous =
        handlerTimeMs > baseTimeoutMs
            ? overdueReports.put(member, new Report(handlerTimeMs, nowNs))
            : overdueReports.remove(member);
    if (previous != null && handlerTimeMs < previous.handlerTimeMs()) {
      slowCallEndNs = nowNs;
      if (previous.handlerTimeMs() > getTimeoutMs()) {
        doublingCount = Math.min(doublingCount + 1, MAX_DOUBLING_COUNT);
      }
    } else if (TimeUnit.NANOSECONDS.toMillis(nowNs - slowCallEndNs) / RESET_TIMEOUT_COUNT
        > getTimeoutMs()) {
      doublingCount = 0;
    }
  }

  /** Returns whether {@code member} must leave or stay out, in favor of a working member. */
  boolean mustExclude(String member, Set<String> members) {
    Report report = overdueReports.get(member);
    return report != null
        && (report.handlerTimeMs() > getTimeoutMs() || !members.contains(member))
        && !overdueReports.keySet().containsAll(members);
  }

  private long getTimeoutMs() {
    return baseTimeoutMs << doublingCount;
  }
}
