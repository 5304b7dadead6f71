package io.raftgraph.server.loop;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.agrona.collections.Int2IntHashMap;

/**
 * Spaces the iterations of a node's threads while it serves many concurrent requests, or a high
 * rate ({@link RateTrigger}). Thread-safe.
 *
 * <p>A thread that reacts to every message pays for a wake-up and several system calls per message.
 * With few requests in progress, or with CPU time to spare, no thread waits. See
 * journal/batching.md and journal/write-chain.md.
 */
public final class Pacer {
  /** The unanswered requests from which the node counts as busy. */
  private static final int MIN_CONCURRENCY = 24;

  /** Up to this CPU demand, a node can afford a cycle for each message. */
  private static final double MAX_UNPACED_DEMAND = 0.72;

  /** The CPU demand from which cycles are a whole interval apart. */
  private static final double FULL_INTERVAL_DEMAND = 0.9;

  /** With a packet gap, shorter cycles would not send sooner. */
  private static final double MIN_INTERVAL_SHARE_WITH_GAP = 0.6;

  private static final double RESPONSE_GAP_SHARE = 0.7;

  /** With fewer peers, the cycles limit the packets enough. */
  private static final int MIN_PACKET_GAP_PEER_COUNT = 7;

  /**
   * Between the polls of a loop that waits for its next cycle. Longer sleeps used more CPU time on
   * virtual machines; see journal/cheaper-writes.md.
   */
  private static final long POLL_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(200);

  /** Each sync writes a whole block, so this bounds the extra bytes on a fast disk. */
  private static final long MIN_SYNC_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(200);

  /**
   * The WAL uses a fast disk for at most half of the time. The interrupts of continuous syncs can
   * saturate the one CPU that handles them; see journal/write-chain.md.
   */
  private static final int SYNC_INTERVAL_FACTOR = 2;

  private static final long BUSY_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long REPORT_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Limits a node's frames to all of its peers to 10,000 per second. */
  private static final long PACKET_GAP_PER_PEER_NS = TimeUnit.MICROSECONDS.toNanos(100);

  private static final long MAX_PACKET_GAP_NS = TimeUnit.MILLISECONDS.toNanos(4);

  // The utilizations at which favorsLatency begins and ends. Each change can reorder messages.
  private static final double HIGH_UTILIZATION = 0.5;
  private static final double LOW_UTILIZATION = 0.45;

  private final long maxIntervalNs;
  private volatile long cycleIntervalNs;
  private volatile boolean isRateHigh;
  private volatile boolean isUtilizationHigh;
  private volatile long packetGapNs;

  /** The counts that the loops have reported since {@code periodStartNs}. */
  private final Int2IntHashMap requestCountsByLoop = new Int2IntHashMap(-1);

  private long periodStartNs = System.nanoTime();
  private int requestCountSum;
  private volatile long busyUntilNs = System.nanoTime();

  public Pacer(Duration cycleInterval) {
    maxIntervalNs = cycleInterval.toNanos();
    cycleIntervalNs = maxIntervalNs;
  }

  public void reportConcurrency(long nowNs, int loopIndex, int requestCount) {
    if (requestCount > 1
        && maxIntervalNs > 0
        && busyUntilNs - nowNs < BUSY_PERIOD_NS / 2
        && sumRequestCounts(nowNs, loopIndex, requestCount) >= MIN_CONCURRENCY) {
      busyUntilNs = nowNs + BUSY_PERIOD_NS;
    }
  }

  private synchronized int sumRequestCounts(long nowNs, int loopIndex, int requestCount) {
    if (nowNs - periodStartNs > REPORT_PERIOD_NS) {
      periodStartNs = nowNs;
      requestCountsByLoop.clear();
      requestCountSum = 0;
    }
    requestCountSum += requestCount - Math.max(0, requestCountsByLoop.put(loopIndex, requestCount));
    return requestCountSum;
  }

  public void setPeerCount(int peerCount) {
    long gapNs = Math.min(peerCount * PACKET_GAP_PER_PEER_NS, MAX_PACKET_GAP_NS);
    packetGapNs = peerCount >= MIN_PACKET_GAP_PEER_COUNT ? gapNs : 0;
  }

  /**
   * Returns the least time between a busy node's packets on one connection, or 0 if the cycles
   * limit them enough.
   */
  public long getPacketGapNs() {
    return packetGapNs;
  }

  /**
   * Returns the least time between a busy node's responses on one connection. A client with many
   * requests would otherwise get a packet in each short cycle, and saturate on reading them.
   */
  public long getResponseGapNs() {
    return packetGapNs > 0 ? packetGapNs * 3 / 4 : (long) (maxIntervalNs * RESPONSE_GAP_SHARE);
  }

  /** Sets whether the request rate alone makes the node busy. */
  void setRateHigh(boolean isHigh) {
    isRateHigh = isHigh && maxIntervalNs > 0;
  }

  /** Sets the share of their CPUs that the loops use. Only one thread may call this. */
  void setUtilization(double utilization) {
    isUtilizationHigh = utilization >= (isUtilizationHigh ? LOW_UTILIZATION : HIGH_UTILIZATION);
  }

  /**
   * Sets the share of the time in which the loops run or wait for a CPU. The interval grows with
   * the square of its excess, because the first 0.1 ms saves the most CPU time.
   */
  void setCpuDemand(double demand) {
    double excess =
        Math.clamp(
            (demand - MAX_UNPACED_DEMAND) / (FULL_INTERVAL_DEMAND - MAX_UNPACED_DEMAND), 0, 1);
    double minShare = packetGapNs == 0 ? 0 : MIN_INTERVAL_SHARE_WITH_GAP;
    cycleIntervalNs = (long) (maxIntervalNs * Math.max(minShare, excess * excess));
  }

  /**
   * Returns whether a busy loop without input blocks until some arrives. With longer cycles it only
   * sleeps, so that no other thread pays for waking it.
   */
  boolean allowsBlockingPoll() {
    return cycleIntervalNs < POLL_INTERVAL_NS;
  }

  /** Returns whether a cycle that began at {@code startNs} has time for a deferred task. */
  boolean hasTimeForDeferredTask(long startNs, long nowNs) {
    return nowNs - startNs <= Math.max(cycleIntervalNs, POLL_INTERVAL_NS);
  }

  /**
   * Returns whether the loops should send more frames, so that messages wait for fewer cycles. Long
   * cycles otherwise delay writes well before the CPUs saturate; see journal/write-latency.md.
   */
  public boolean favorsLatency() {
    return isUtilizationHigh && packetGapNs == 0;
  }

  public boolean isBusy(long nowNs) {
    return isRateHigh || busyUntilNs - nowNs > 0;
  }

  /**
   * Returns by how much a cycle of a busy node was shorter than {@code cycleCount} intervals;
   * negative if it was longer.
   */
  long getSpareNs(long startNs, long endNs, int cycleCount) {
    return Math.max(cycleCount * cycleIntervalNs - (endNs - startNs), -4 * cycleIntervalNs);
  }

  long getCycleIntervalNs() {
    return cycleIntervalNs;
  }

  /** Divides {@code cycleIntervalNs} into equal steps near {@link #POLL_INTERVAL_NS}. */
  static long getPollIntervalNs(long cycleIntervalNs) {
    return cycleIntervalNs / Math.max(1, Math.round((double) cycleIntervalNs / POLL_INTERVAL_NS));
  }

  /** Sleeps until a busy node's next WAL sync is due, if the last one began at {@code startNs}. */
  public void sleepAfterSync(long startNs) {
    sleepUntil(startNs + getSyncIntervalNs(System.nanoTime() - startNs));
  }

  /** Returns the time from the start of a sync that took {@code syncNs} to that of the next. */
  long getSyncIntervalNs(long syncNs) {
    long minIntervalNs = Math.max(MIN_SYNC_INTERVAL_NS, SYNC_INTERVAL_FACTOR * syncNs);
    return packetGapNs == 0
        ? Math.min(Math.max(cycleIntervalNs, minIntervalNs), maxIntervalNs)
        : maxIntervalNs;
  }

  static void sleepUntil(long endNs) {
    for (long nowNs = System.nanoTime(); endNs - nowNs > 0; nowNs = System.nanoTime()) {
      LockSupport.parkNanos(endNs - nowNs);
    }
  }
}
