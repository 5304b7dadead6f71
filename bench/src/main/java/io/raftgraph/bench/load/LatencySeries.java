package io.raftgraph.bench.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.IntCountsHistogram;

/**
 * Latencies in microseconds, by the second in which the operation was due. Any thread may record;
 * read only after recording has ended.
 */
public final class LatencySeries {
  /** The least latency that is recorded for a refused or timed-out operation. */
  public static final Duration FAILURE_LATENCY = Duration.ofSeconds(10);

  private static final int SIGNIFICANT_DIGITS = 2;

  private final Schedule schedule;
  private final long limitNs;
  private final LongAdder missCount = new LongAdder();
  private final List<List<IntCountsHistogram>> histogramsByThread = new CopyOnWriteArrayList<>();

  @SuppressWarnings("ThreadLocalUsage") // The histograms belong to this series.
  private final ThreadLocal<List<IntCountsHistogram>> threadHistograms =
      ThreadLocal.withInitial(
          () -> {
            List<IntCountsHistogram> histograms = new ArrayList<>();
            histogramsByThread.add(histograms);
            return histograms;
          });

  /** An operation that takes longer than {@code limit} is a miss. */
  public LatencySeries(Schedule schedule, Duration limit) {
    this.schedule = schedule;
    limitNs = limit.toNanos();
  }

  /** Ignores operations of the warm-up. Both times are {@link Schedule#getElapsedNs} values. */
  public void recordLatency(long intendedNs, long completionNs, boolean succeeded) {
    int second = schedule.getSecond(intendedNs);
    if (second < 0) {
      return;
    }
    long latencyNs = Math.max(completionNs - intendedNs, succeeded ? 0 : FAILURE_LATENCY.toNanos());
    if (latencyNs > limitNs) {
      missCount.increment();
    }
    List<IntCountsHistogram> histograms = threadHistograms.get();
    while (histograms.size() <= second) {
      histograms.add(new IntCountsHistogram(SIGNIFICANT_DIGITS));
    }
    histograms.get(second).recordValue(latencyNs / 1000);
  }

  /** May be called during the run. */
  public long getMissCount() {
    return missCount.sum();
  }

  public LatencySummary summarizeAll() {
    return summarizeSeconds(0, Integer.MAX_VALUE);
  }

  /** Summarizes the operations that were due in [{@code fromSecond}, {@code toSecond}). */
  public LatencySummary summarizeSeconds(int fromSecond, int toSecond) {
    return LatencySummary.fromMicroseconds(mergeSeconds(fromSecond, toSecond), limitNs / 1000);
  }

  /** Counts the operations of such a range that succeeded within {@link #FAILURE_LATENCY}. */
  public long countSuccesses(int fromSecond, int toSecond) {
    Histogram total = mergeSeconds(fromSecond, toSecond);
    return total.getCountBetweenValues(
        0, total.lowestEquivalentValue(FAILURE_LATENCY.toNanos() / 1000) - 1);
  }

  private Histogram mergeSeconds(int fromSecond, int toSecond) {
    Histogram total = new Histogram(SIGNIFICANT_DIGITS);
    for (List<IntCountsHistogram> histograms : histogramsByThread) {
      for (int second = Math.max(0, fromSecond);
          second < Math.min(toSecond, histograms.size());
          second++) {
        total.add(histograms.get(second));
      }
    }
    return total;
  }
}
