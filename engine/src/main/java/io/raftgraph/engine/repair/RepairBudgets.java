package io.raftgraph.engine.repair;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.ReplicaListener;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.raft.Entry;
import java.util.concurrent.TimeUnit;

/**
 * The budgets of one node. Thread-safe.
 *
 * <p>The sending rate halves while an event loop runs late, and recovers linearly. Sending and
 * receiving stay above twice the write rate, so that a repair gains on the log.
 */
final class RepairBudgets {
  private static final long PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_LOOP_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final int RATE_STEP_COUNT = 16;

  final ByteBudget sending;
  final ByteBudget receiving;
  final ByteBudget backfill;
  final ByteBudget scrub;

  private final long configuredRate;
  private long writtenBytes;
  private long writeRate;
  private long peerWriteRate;
  private boolean isCongested;

  RepairBudgets(Settings settings) {
    configuredRate = settings.get(RepairSettings.RATE);
    sending = new ByteBudget(configuredRate);
    receiving = new ByteBudget(configuredRate);
    backfill = new ByteBudget(settings.get(RepairSettings.BACKFILL_RATE));
    scrub = new ByteBudget(settings.get(RepairSettings.SCRUB_RATE));
  }

  /** Starts to sample the timer delay and the live writes of {@code loop}. */
  void monitor(EngineLoop loop) {
    var counter =
        new ReplicaListener() {
          long byteCount;

          @Override
          public void onEntryApplied(Replica replica, Entry entry) {
            byteCount += replica.getRaft().isRepairing() ? 0 : entry.sizeBytes();
          }
        };
    loop.getServices().get(Replicas.class).addListener(counter);
    loop.scheduleRepeating(
        PERIOD_NS,
        () -> {
          // Repeating timers are due at multiples of their period.
          addSample(counter.byteCount, loop.getNowNs() % PERIOD_NS);
          counter.byteCount = 0;
          if (loop.getIndex() == 0) {
            adjustRates(loop.getNowNs());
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

  synchronized void addSample(long byteCount, long loopDelayNs) {
    writtenBytes += byteCount;
    isCongested |= loopDelayNs > MAX_LOOP_DELAY_NS;
  }

  synchronized void adjustRates(long nowNs) {
    writeRate = (3 * writeRate + TimeUnit.SECONDS.toNanos(writtenBytes) / PERIOD_NS) / 4;
    long step = configuredRate / RATE_STEP_COUNT;
    // An unused rate does not accumulate, so a transfer starts slowly on a node near its capacity.
    boolean slowsDown = isCongested || sending.isIdleSince(nowNs - PERIOD_NS);
    long rate =
        Math.clamp(
            slowsDown ? sending.getRate() / 2 : sending.getRate() + step, step, configuredRate);
    sending.setRate(Math.max(rate, 2 * writeRate), nowNs);
    receiving.setRate(Math.max(configuredRate, 2 * peerWriteRate), nowNs);
    writtenBytes = 0;
    isCongested = false;
  }
}
