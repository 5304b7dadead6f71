package io.raftgraph.engine.repair;

import io.raftgraph.engine.runtime.EngineLoop;
import java.util.concurrent.TimeUnit;

/** Paces transfers to a rate. Thread-safe. */
final class ByteBudget {
  private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(5);

  private long bytesPerSecond;
  private long spentUntilNs;

  ByteBudget(long bytesPerSecond) {
    setRate(bytesPerSecond, 0);
  }

  synchronized long getRate() {
    return bytesPerSecond;
  }

  synchronized void setRate(long bytesPerSecond, long nowNs) {
    long newRate = Math.max(1, bytesPerSecond);
    // The outstanding bytes move to the new rate, so that a refund cancels its reservation exactly.
    if (spentUntilNs > nowNs) {
      spentUntilNs =
          nowNs + (long) ((double) (spentUntilNs - nowNs) * this.bytesPerSecond / newRate);
    }
    this.bytesPerSecond = newRate;
  }

  /** Returns the time until the bytes reserved so far have had their turn. */
  synchronized long getDelayNs(long nowNs) {
    return Math.max(0, spentUntilNs - nowNs);
  }

  /**
   * Reserves {@code byteCount} bytes and returns the delay before their transfer. Negative refunds.
   */
  synchronized long reserve(long byteCount, long nowNs) {
    long delayNs = getDelayNs(nowNs);

    spentUntilNs =
        Math.max(spentUntilNs, nowNs - BURST_NS)
            + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
    return delayNs;
  }

  /** Runs {@code transfer} on {@code loop} when the budget allows {@code byteCount} more bytes. */
  void schedule(EngineLoop loop, long byteCount, Runnable transfer) {
    reserve(byteCount, loop.getNowNs());
    // The delay includes these bytes, or a whole transfer would end one chunk ahead of the rate.
    long delayNs = getDelayNs(loop.getNowNs());
    if (delayNs == 0) {
      transfer.run();
    } else {
      loop.schedule(delayNs, transfer);
    }
  }
}
