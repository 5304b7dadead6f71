package io.raftgraph.engine.admission;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The live and the deferred requests of one loop.
 *
 * <p>Normally the {@link LiveWindow} is at its maximum, writes have an allowance of their own, and
 * a burst is served in arrival order. A lasting delay shrinks the window. Reads and writes then
 * share it, and the highest ranks go first, so those that start have hardly waited, and all nodes
 * shed the requests of the same operations. Confined to one loop.
 */
final class LiveLane {
  /** A live request that has waited this long is probably late either way, and is deferred. */
  static final long MAX_LIVE_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(24);

  static final long MAX_DEFERRED_WAIT_NS = TimeUnit.SECONDS.toNanos(1);

  /** Leaves room for all writes that arrive during a failover. */
  private static final long WRITE_ALLOWANCE_FACTOR = 4;

  // The turns while several kinds of requests wait. A kind that needs less leaves the rest.
  private static final int READS_PER_WRITE = 3;
  private static final int LIVE_REQUESTS_PER_DEFERRED = 16;

  /** About as many as get their turn within {@link #MAX_DEFERRED_WAIT_NS}. */
  private static final int DEFERRED_REQUESTS_PER_SLOT = 8;

  private final LiveWindow window;
  private final long writeAllowance;
  private final ActiveCount activeRequests = new ActiveCount(ActiveCount.EPOCH_NS);
  private final ActiveCount allowanceWrites = new ActiveCount(ActiveCount.EPOCH_NS);
  private final RankedQueue reads = new RankedQueue();
  private final RankedQueue writes = new RankedQueue();
  private final ArrayDeque<ScheduledRequest> deferredRequests = new ArrayDeque<>();
  private final Consumer<ScheduledRequest> onWaitExceeded = this::deferLateRequest;
  private long nowNs;
  private long sheddingEndNs;
  private LiveSamples samples = new LiveSamples();
  private boolean hasBacklog;
  private int readsSinceWrite;
  private int startsSinceDeferred;

  LiveLane(LiveWindow window) {
    this.window = window;
    writeAllowance = WRITE_ALLOWANCE_FACTOR * window.getMaxSize();
  }

  /** Must precede the other calls whenever the time has changed. */
  void setTime(long nowNs) {
    this.nowNs = nowNs;
  }

  int getWindow() {
    return window.getSize();
  }

  boolean isOverloaded() {
    return window.isOverloaded(nowNs);
  }

  boolean hasQueuedRequest() {
    return hasLiveRequest() || !deferredRequests.isEmpty();
  }

  void onRequestEnded(ScheduledRequest request) {
    samples.addLatency(request.isWrite, Math.min(nowNs - request.timeNs, window.getMaxSampleNs()));
  }

  void endPeriod(long saturatedDelayNs, boolean arePeersOverloaded) {
    window.addPeriod(nowNs, samples, hasBacklog, saturatedDelayNs, arePeersOverloaded);
    samples = new LiveSamples();
    hasBacklog = false;
  }

  /** Makes {@code request} active, unless it has to be queued. */
  boolean tryActivate(ScheduledRequest request) {
    if (request.priority != RequestPriority.LIVE) {
      return false;
    }
    samples.arrivalCount++;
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
    samples.peakActiveCount = Math.max(samples.peakActiveCount, usedCount);
    hasBacklog |= hasLiveRequest();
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
            || (!hasLiveRequest() && usedCount < window.getSpareSize()))) {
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
    samples.peakActiveCount =
        Math.max(
            samples.peakActiveCount,
            activeRequests.getCount(nowNs) + allowanceWrites.getCount(nowNs));
  }

  private void deferLateRequest(ScheduledRequest request) {
    sheddingEndNs = nowNs + LiveWindow.SHEDDING_MEMORY_NS;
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
    return nowNs < sheddingEndNs || isOverloaded();
  }
}
