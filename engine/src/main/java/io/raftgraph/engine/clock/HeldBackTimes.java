package io.raftgraph.engine.clock;

import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.Evaluator;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Logs the periods in which a shard's commit times may have been too early, because no majority of
 * the clocks had confirmed cluster time, or because a majority was ahead of it. A start by time
 * within such a period moves back.
 */
public final class HeldBackTimes {
  private static final int MAX_PERIOD_COUNT = 16;
  private static final long NO_END = Long.MAX_VALUE;

  /** Bounds the time from a jump of the wall clocks until {@link #updatePeriods} sees it. */
  public static final long MAX_DETECTION_DELAY_MS = 5000;

  /**
   * No change of the period has a commit time before {@code startMs}, a true time after {@code
   * endMs}, or a difference of the two above {@code maxLagMs}.
   */
  private record Period(long startMs, long endMs, long maxLagMs) {
    Period merge(Period other) {
      return new Period(
          Math.min(startMs, other.startMs),
          Math.max(endMs, other.endMs),
          Math.max(maxLagMs, other.maxLagMs));
    }

    /** Ends a running period, and one whose end came from clocks that were ahead. */
    Period limitEnd(long nowMs) {
      boolean isEndAhead = startMs < nowMs && endMs - nowMs > ClusterClock.TOLERANCE_MS;
      return endMs == NO_END || isEndAhead ? new Period(startMs, nowMs, maxLagMs) : this;
    }
  }

  private final ClusterClock clock;
  private long entryTimeMs;
  private long entryMaxLagMs;

  /** Each leader needs its own instance. */
  public HeldBackTimes(ClusterClock clock) {
    this.clock = clock;
  }

  /**
   * Returns a commit time that no change has preceded whose true time is at least {@code timeMs}.
   */
  public static long getStartTimeMs(ShardState state, ClusterClock clock, long timeMs) {
    long startTimeMs = timeMs;
    // The period of a recent jump is not logged yet.
    if (clock.getMaxLagMs() > ClusterClock.TOLERANCE_MS) {
      startTimeMs = Math.min(timeMs, clock.getTimeMs() - MAX_DETECTION_DELAY_MS);
    }
    for (Period period : decodePeriods(state.getSystemValue(SystemKeys.HELD_BACK_TIMES))) {
      if (period.startMs < timeMs && timeMs <= period.endMs) {
        startTimeMs = Math.min(startTimeMs, Math.max(period.startMs, timeMs - period.maxLagMs));
      }
    }
    return startTimeMs;
  }

  /** Returns the start of the running period in {@code value}, or 0 if none runs. */
  public static long getRunningStartMs(@Nullable SystemValue value) {
    List<Period> periods = decodePeriods(value);
    return isRunning(periods) ? Math.max(1, periods.getLast().startMs) : 0;
  }

  /** Must be called each second on a leader whose clock is confirmed. */
  public static void updatePeriods(Evaluator evaluator, ClusterClock clock) {
    // In this order, a concurrent step cannot pair an early time with no lag.
    long maxLagMs = clock.getMaxLagMs();
    long nowMs = clock.getTimeMs();
    if (maxLagMs > ClusterClock.TOLERANCE_MS) {
      extendPeriod(evaluator, nowMs - MAX_DETECTION_DELAY_MS, maxLagMs);
      return;
    }
    List<Period> periods = decodePeriods(evaluator.getSystemValue(SystemKeys.HELD_BACK_TIMES));
    List<Period> endedPeriods = periods.stream().map(period -> period.limitEnd(nowMs)).toList();
    if (!endedPeriods.equals(periods)) {
      logPeriods(evaluator, endedPeriods);
    }
  }

  /** Returns the time for a new entry, as {@link ClusterClock#getTimeForLogMs} does. */
  public long readEntryTimeMs() {
    // In this order, a concurrent confirmation cannot pair an early time with no lag.
    entryMaxLagMs = clock.getMaxLagMs();
    entryTimeMs = clock.getTimeForLogMs();
    return entryTimeMs;
  }

  /** Must be called for each new entry, before its first change. */
  public void recordEntry(Evaluator evaluator) {
    if (entryMaxLagMs > ClusterClock.TOLERANCE_MS && entryTimeMs != 0) {
      extendPeriod(evaluator, entryTimeMs, entryMaxLagMs);
    }
  }

  private static void extendPeriod(Evaluator evaluator, long startMs, long maxLagMs) {
    // A new entry may itself log a period, which this one must include.
    evaluator.openEntry();
    List<Period> periods = decodePeriods(evaluator.getSystemValue(SystemKeys.HELD_BACK_TIMES));
    // The headroom keeps the noise of the clock samples out of the log.
    Period period = new Period(startMs, NO_END, maxLagMs + ClusterClock.TOLERANCE_MS);
    if (isRunning(periods)) {
      Period last = periods.removeLast();
      if (last.startMs <= startMs && last.maxLagMs >= maxLagMs) {
        return;
      }
      period = period.merge(last);
    }
    periods.add(period);
    if (periods.size() > MAX_PERIOD_COUNT) {
      Period oldest = periods.removeFirst();
      periods.set(0, oldest.merge(periods.getFirst()));
    }
    logPeriods(evaluator, periods);
  }

  private static boolean isRunning(List<Period> periods) {
    return !periods.isEmpty() && periods.getLast().endMs == NO_END;
  }

  private static List<Period> decodePeriods(@Nullable SystemValue value) {
    List<Period> periods = new ArrayList<>();
    if (value != null) {
      for (WireReader input = new WireReader(value.bytes()); input.hasRemaining(); ) {
        periods.add(new Period(input.readLong(), input.readLong(), input.readLong()));
      }
    }
    return periods;
  }

  private static void logPeriods(Evaluator evaluator, List<Period> periods) {
    WireWriter output = new WireWriter();
    for (Period period : periods) {
      output.writeLong(period.startMs).writeLong(period.endMs).writeLong(period.maxLagMs);
    }
    evaluator.setSystemValue(SystemKeys.HELD_BACK_TIMES, output.toByteArray());
  }
}
