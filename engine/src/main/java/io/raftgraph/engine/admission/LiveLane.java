package io.raftgraph.engine.admission;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The live and the deferred requests of one loop, and the window of those that may be active.
 *
 * <p>Normally the window is at its maximum, writes have an allowance of their own, and a burst is
 * served in arrival order. A lasting delay shrinks the window. Reads and writes then share it, and
 * the highest ranks go first, so those that start have hardly waited, and all nodes shed the
 * requests of the same operations. Confined to one loop.
 */
final class LiveLane {
  /** A live request that has waited this long is probably late either way, and is deferred. */
  static final long MAX_LIVE_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(24);

  static final long MAX_DEFERRED_WAIT_NS = TimeUnit.SECONDS.toNanos(1);

  /** With a shorter delay of saturated loops, a smaller window would not lower the latency. */
  private static final double MIN_CONGESTED_DELAY_NS = TimeUnit.MICROSECONDS.toNanos(1500);

  /** Keeps the pipeline of a write full, whatever else delays the loops. */
  private static final int MIN_WINDOW = 24;

  /** A shorter run of periods above the target delay is a burst, which needs the whole window. */
  private static final int MIN_OVERLOAD_PERIOD_COUNT = 6;

  /** For how long one sign of an overload orders the requests by rank. */
  private static final long SHEDDING_MEMORY_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Leaves room for all writes that arrive during a failover. */
  private static final long WRITE_ALLOWANCE_FACTOR = 4;

  // The turns while several kinds of requests wait. A kind that needs less leaves the rest.
  private static final int READS_PER_WRITE = 3;
  private static final int LIVE_REQUESTS_PER_DEFERRED = 16;

  /**
   * The share of the target latency that applies while {@link Throughput#isExpendable}, and that
   * deferred requests may cause outside their turn.
   */
  private static final double LOW_LATENCY_SHARE = 0.5;

  /** About as many as get their turn within {@link #MAX_DEFERRED_WAIT_NS}. */
  private static final int DEFERRED_REQUESTS_PER_SLOT = 8;

  private final AdaptiveLimit window;

  /** Outside its turn, a deferred request starts only while fewer requests are active. */
  private final AdaptiveLimit spareWindow;

  private final MeanLatency readLatency;
  private final MeanLatency writeLatency;
  private final Throughput throughput = new Throughput();
  private final long writeAllowance;
  private final ActiveCount activeRequests = new ActiveCount(ActiveCount.EPOCH_NS);
  private final ActiveCount allowanceWrites = new ActiveCount(ActiveCount.EPOCH_NS);
  private final RankedQueue reads = new RankedQueue();
  private final RankedQueue writes = new RankedQueue();
  private final ArrayDeque<ScheduledRequest> deferredRequests = new ArrayDeque<>();
  private final Consumer<ScheduledRequest> onWaitExceeded = this::deferLateRequest;
  private long nowNs;
  private long sheddingEndNs;
  private int latePeriodCount;
  private int peakActiveCount;
  private int readsSinceWrite;
  private int startsSinceDeferred;

  LiveLane(long targetLatencyNs, int maxWindow) {
    window = new AdaptiveLimit(MIN_WINDOW, maxWindow);
    spareWindow = new AdaptiveLimit(MIN_WINDOW / 2.0, maxWindow);
    readLatency = new MeanLatency(targetLatencyNs);
    writeLatency = new MeanLatency(targetLatencyNs);
    writeAllowance = WRITE_ALLOWANCE_FACTOR * maxWindow;
  }

  /** Must precede the other calls whenever the time has changed. */
  void setTime(long nowNs) {
    this.nowNs = nowNs;
  }

  int getWindow() {
    return (int) window.getValue();
  }

  /** Returns whether the window is reduced, and holds live requests back. */
  boolean isOverloaded() {
    return window.isReduced() && isShedding();
  }

  boolean hasQueuedRequest() {
    return hasLiveRequest() || !deferredRequests.isEmpty();
  }

  void onRequestEnded(ScheduledRequest request) {
    (request.isWrite ? writeLatency : readLatency).addSample(nowNs - request.timeNs);
    throughput.recordEnd();
  }

  /**
   * Adjusts the windows to one period. Either signal alone would mislead: a distant replica or a
   * large read makes requests slow on idle loops, and requests of few hops are fast on busy ones.
   */
  void updateWindows(long saturatedDelayNs) {
    double latencyRatio = Math.max(readLatency.takeRatio(), writeLatency.takeRatio());
    double delayRatio = saturatedDelayNs / MIN_CONGESTED_DELAY_NS;
    double strictRatio = Math.min(delayRatio, latencyRatio / LOW_LATENCY_SHARE);
    throughput.endPeriod();
    double loadRatio =
        window.isReduced() && throughput.isExpendable()
            ? strictRatio
            : Math.min(delayRatio, latencyRatio);
    spareWindow.update(strictRatio);
    spareWindow.setValue(Math.min(spareWindow.getValue(), 2.0 * peakActiveCount + MIN_WINDOW));
    latePeriodCount = loadRatio > 1 ? latePeriodCount + 1 : 0;
    if (latePeriodCount >= (isOverloaded() ? 1 : MIN_OVERLOAD_PERIOD_COUNT)) {
      // The unused part of the window causes no delay, so its reduction would change nothing.
      window.setValue(Math.min(window.getValue(), peakActiveCount));
      window.update(loadRatio);
      // If even the least window misses the target, as on a cold JVM, only throughput is left to
      // lose.
      window.setValue(Math.max(window.getValue(), MIN_WINDOW * latencyRatio / LOW_LATENCY_SHARE));
      sheddingEndNs = nowNs + SHEDDING_MEMORY_NS;
    } else if (latePeriodCount == 0) {
      window.update(loadRatio);
    }
    peakActiveCount = 0;
  }

  /** Makes {@code request} active, unless it has to be queued. */
  boolean tryActivate(ScheduledRequest request) {
    if (request.priority != RequestPriority.LIVE) {
      return false;
    }
    throughput.recordArrival();
    if (isOverloaded()) {
      return false;
    }
    if (request.isWrite && allowanceWrites.getCount(nowNs) < writeAllowance) {
      activateRequest(allowanceWrites, request);
    } else if (!hasLiveRequest() && countFreeSlots() > 0) {
      activateRequest(activeRequests, request);
    } else {
      return false;
    }
    return true;
  }

  /** Queues {@code request}, or refuses it. */
  void addRequest(ScheduledRequest request) {
    if (request.priority == RequestPriority.LIVE) {
      (request.isWrite ? writes : reads).add(request);
    } else {
      deferRequest(request);
    }
  }

  /** Defers or refuses the requests that have waited too long, and starts those that fit. */
  void startRequests() {
    reads.removeOlderThan(nowNs - MAX_LIVE_WAIT_NS, onWaitExceeded);
    writes.removeOlderThan(nowNs - MAX_LIVE_WAIT_NS, onWaitExceeded);
    while (!deferredRequests.isEmpty()
        && nowNs - deferredRequests.element().timeNs > MAX_DEFERRED_WAIT_NS) {
      deferredRequests.remove().refuseQueued();
    }
    // A request that ends at once frees its slot only for the next call, which bounds this one.
    int usedCount = activeRequests.getCount(nowNs);
    for (; usedCount < getWindow(); usedCount++) {
      ScheduledRequest request = removeNextRequest(usedCount);
      if (request == null) {
        break;
      }
      activateRequest(activeRequests, request);
      request.startQueued();
    }
    peakActiveCount = Math.max(peakActiveCount, usedCount);
    if (window.isReduced() && hasLiveRequest()) {
      sheddingEndNs = nowNs + SHEDDING_MEMORY_NS;
    }
  }

  /** Removes the queued request that matters least. Returns null if there is none. */
  @Nullable ScheduledRequest removeLeastUrgent(boolean includesLive) {
    if (!deferredRequests.isEmpty()) {
      return deferredRequests.remove();
    }
    return includesLive && hasLiveRequest()
        ? (reads.isEmpty() ? writes : reads).removeLowestRank()
        : null;
  }

  private @Nullable ScheduledRequest removeNextRequest(int usedCount) {
    if (!deferredRequests.isEmpty()
        && (startsSinceDeferred >= LIVE_REQUESTS_PER_DEFERRED
            || (!hasLiveRequest() && usedCount < spareWindow.getValue()))) {
      startsSinceDeferred = -1;
      return deferredRequests.remove();
    }
    if (!hasLiveRequest()) {
      return null;
    }
    boolean isWriteTurn =
        reads.isEmpty() || (!writes.isEmpty() && readsSinceWrite >= READS_PER_WRITE);
    readsSinceWrite = isWriteTurn ? 0 : Math.min(readsSinceWrite + 1, READS_PER_WRITE);
    RankedQueue queue = isWriteTurn ? writes : reads;
    return isShedding() ? queue.removeHighestRank() : queue.removeOldest();
  }

  private void activateRequest(ActiveCount count, ScheduledRequest request) {
    count.addRequest(request, nowNs);
    startsSinceDeferred = Math.min(startsSinceDeferred + 1, LIVE_REQUESTS_PER_DEFERRED);
    peakActiveCount =
        Math.max(peakActiveCount, activeRequests.getCount(nowNs) + allowanceWrites.getCount(nowNs));
  }

  private void deferLateRequest(ScheduledRequest request) {
    sheddingEndNs = nowNs + SHEDDING_MEMORY_NS;
    deferRequest(request);
  }

  private void deferRequest(ScheduledRequest request) {
    if (deferredRequests.size() >= (long) DEFERRED_REQUESTS_PER_SLOT * getWindow()) {
      request.refuseQueued();
    } else {
      deferredRequests.add(request);
    }
  }

  private int countFreeSlots() {
    return getWindow() - activeRequests.getCount(nowNs);
  }

  private boolean hasLiveRequest() {
    return !reads.isEmpty() || !writes.isEmpty();
  }

  private boolean isShedding() {
    return nowNs < sheddingEndNs;
  }
}
