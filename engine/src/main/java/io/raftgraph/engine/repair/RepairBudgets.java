package io.raftgraph.engine.repair;

import io.raftgraph.engine.background.BackgroundQueue;
import io.raftgraph.engine.background.BackgroundScheduler;
import io.raftgraph.engine.background.BackgroundScheduler.Priority;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.engine.shard.EntryListener;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.raft.Entry;
import java.util.concurrent.TimeUnit;

/**
 * The budgets of one node. Thread-safe.
 *
 * <p>The sending rate halves while commit latency is above its usual level, which shows queues in
 * the event loops, the disk and the network alike. Sending and receiving stay above a multiple of
 * the write rate, so that a repair gains on the log.
 */
final class RepairBudgets {
  static final long PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_LOOP_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long LATENCY_TOLERANCE_NS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final long MAX_LOOP_CPU_TIME_NS = PERIOD_NS * 85 / 100;
  private static final double MAX_LATENCY_RATIO = 1.25;
  private static final double RATE_GROWTH_FACTOR = 1.25;
  private static final int BASELINE_PERIOD_COUNT = 32;
  private static final int INITIAL_RATE_DIVISOR = 4;
  private static final int MIN_RATE_DIVISOR = 32;

  final BackgroundQueue sending;
  final BackgroundQueue receiving;
  final BackgroundQueue backfill;
  final BackgroundQueue scrub;

  private final long configuredRate;
  private long writtenBytes;
  private long sentBytes;
  private long writeRate;
  private long peerWriteRate;
  private long latencySumNs;
  private int latencyCount;
  private long baselineLatencyNs;
  private boolean hasLateLoop;
  private boolean hasSaturatedLoop;

  RepairBudgets(Settings settings, BackgroundScheduler scheduler) {
    configuredRate = settings.get(RepairSettings.RATE);
    sending = scheduler.createQueue(Priority.REPAIR, configuredRate);
    receiving = scheduler.createQueue(Priority.REPAIR, configuredRate);
    backfill =
        scheduler.createQueue(Priority.MAINTENANCE, settings.get(RepairSettings.BACKFILL_RATE));
    scrub = scheduler.createQueue(Priority.MAINTENANCE, settings.get(RepairSettings.SCRUB_RATE));
  }

  /** Starts to sample the timer delay, the commit latency and the live writes of {@code loop}. */
  void monitor(EngineLoop loop, Replicas replicas) {
    var counter =
        new EntryListener() {
          long byteCount;

          @Override
          public void onEntryApplied(Replica replica, Entry entry) {
            byteCount += replica.getRaft().isRepairing() ? 0 : entry.sizeBytes();
          }
        };
    replicas.addListener(counter);
    loop.scheduleRepeating(
        PERIOD_NS,
        () -> {
          addCpuSample((long) (PERIOD_NS * loop.getNode().getPlatform().getUtilization()));
          // Repeating timers are due at multiples of their period.
          addSample(
              counter.byteCount,
              loop.getNowNs() % PERIOD_NS,
              replicas.getCommitLatency().takeMeanNs());
          counter.byteCount = 0;
          if (loop.getIndex() == 0) {
            adjustRates();
          }
        });
  }

  /** Returns the log bytes per second of all replicas of this node. */
  synchronized long getWriteRate() {
    return writeRate;
  }

  /** A node whose replicas all lag sees no live writes, so it takes the rate from its sources. */
  synchronized void setPeerWriteRate(long bytesPerSecond) {
    peerWriteRate = bytesPerSecond;
  }

  synchronized void addSentBytes(long byteCount) {
    sentBytes += byteCount;
  }

  /** {@code commitLatencyNs} is 0 if the loop committed nothing. */
  synchronized void addSample(long byteCount, long loopDelayNs, long commitLatencyNs) {
    writtenBytes += byteCount;
    hasLateLoop |= loopDelayNs > Math.max(MAX_LOOP_DELAY_NS, baselineLatencyNs);
    latencySumNs += commitLatencyNs;
    latencyCount += Long.signum(commitLatencyNs);
  }

  /** Adds the CPU time of one loop in one period. */
  synchronized void addCpuSample(long cpuTimeNs) {
    hasSaturatedLoop |= cpuTimeNs > MAX_LOOP_CPU_TIME_NS;
  }

  synchronized void adjustRates() {
    writeRate = (7 * writeRate + TimeUnit.SECONDS.toNanos(writtenBytes) / PERIOD_NS) / 8;
    long sentRate = TimeUnit.SECONDS.toNanos(sentBytes) / PERIOD_NS;
    long minRate = Math.clamp(4 * writeRate, configuredRate / MIN_RATE_DIVISOR, configuredRate);
    long latencyNs = latencySumNs / Math.max(1, latencyCount);
    long rate = Math.clamp(chooseRate(sentRate, latencyNs), minRate, configuredRate);
    sending.setRate(Math.max(rate, 2 * writeRate));
    receiving.setRate(Math.max(configuredRate, 2 * peerWriteRate));
    // Latency at the lowest rate is not caused by repair, or cannot be avoided.
    if (latencyNs > 0 && sentRate <= minRate) {
      updateBaseline(latencyNs);
    }
    writtenBytes = 0;
    sentBytes = 0;
    latencySumNs = 0;
    latencyCount = 0;
    hasLateLoop = false;
    hasSaturatedLoop = false;
  }

  private long chooseRate(long sentRate, long latencyNs) {
    long rate = sending.getRate();
    boolean isCongested =
        hasLateLoop || latencyNs > MAX_LATENCY_RATIO * baselineLatencyNs + LATENCY_TOLERANCE_NS;
    // Reads queue on a saturated loop before commits do. Its transfers also start at the lowest
    // rate.
    if (hasSaturatedLoop || (isCongested && sentRate > 0)) {
      return rate / 2;
    }
    // An unused rate does not accumulate, so a transfer starts slowly on a node near its capacity.
    long usedRate = sending.getWaitingCount() > 0 ? rate : sentRate;
    return Math.min(
        (long) (RATE_GROWTH_FACTOR * rate),
        Math.max(2 * usedRate, configuredRate / INITIAL_RATE_DIVISOR));
  }

  /** A sample is capped, so that one stall does not raise the baseline for seconds. */
  private void updateBaseline(long latencyNs) {
    baselineLatencyNs =
        baselineLatencyNs == 0
            ? latencyNs
            : baselineLatencyNs
                + (Math.min(latencyNs, 2 * baselineLatencyNs) - baselineLatencyNs)
                    / BASELINE_PERIOD_COUNT;
  }
}
