package io.raftgraph.bench.fault;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * One direction of a node's network interface. One thread samples and configures it; any thread
 * transmits.
 */
final class EmulatedLink {
  private static final long RATE_WINDOW_NS = TimeUnit.SECONDS.toNanos(5);
  private static final int BANDWIDTH_DIVISOR = 3;

  /** Unused time that the link keeps, so that late timers do not lower its rate. */
  private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(2);

  private final LongAdder byteCount = new LongAdder();
  private final Deque<Sample> samples = new ArrayDeque<>();
  private final AtomicLong idleTimeNs = new AtomicLong(System.nanoTime());
  private volatile long delayNs;
  private volatile double nanosPerByte;

  private record Sample(long timeNs, long byteCount) {}

  void sampleRate() {
    samples.add(new Sample(System.nanoTime(), byteCount.sum()));
    while (samples.getLast().timeNs - samples.getFirst().timeNs > RATE_WINDOW_NS) {
      samples.remove();
    }
  }

  void setConditions(long newDelayNs, boolean limitsBandwidth) {
    Sample first = samples.getFirst();
    Sample last = samples.getLast();
    delayNs = newDelayNs;
    nanosPerByte =
        limitsBandwidth
            ? (double) BANDWIDTH_DIVISOR
                * (last.timeNs - first.timeNs)
                / Math.max(1, last.byteCount - first.byteCount)
            : 0;
  }

  void countBytes(long count) {
    byteCount.add(count);
  }

  boolean isSlow() {
    return delayNs > 0 || nanosPerByte > 0;
  }

  long getDelayNs() {
    return delayNs;
  }

  /** Returns when {@code count} bytes will have been transmitted, after those of earlier calls. */
  long reserveBandwidth(long count, long nowNs) {
    long durationNs = (long) (count * nanosPerByte);
    return durationNs == 0
        ? nowNs
        : idleTimeNs.updateAndGet(idleNs -> Math.max(idleNs, nowNs - BURST_NS) + durationNs);
  }
}
