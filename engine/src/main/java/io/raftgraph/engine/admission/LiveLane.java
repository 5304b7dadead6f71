package io.raftgraph.engine.admission;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The live requests of one loop, and their retries.
 *
 * <p>Normally the {@link LiveWindow} is at its maximum, writes have an allowance of their own, and
 * a burst is served in arrival order. In a reduced window reads and writes take turns. Once
 * requests become late, the recent ones go first, by rank. Those that start have then hardly
 * waited, and all nodes shed the requests of the same operations. Confined to one loop.
 */
final class LiveLane {
  /** A request that has waited this long is probably late either way, and yields to newer ones. */
  static final long MAX_LIVE_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(24);

  static final long MAX_DEFERRED_WAIT_NS = TimeUnit.SECONDS.toNanos(1);

  /** Of the late requests, and separately of the retries. */
  static final int MAX_DEFERRED_COUNT = 4096;

  /** For how long one late request orders the others by rank. */
  private static final long SHEDDING_MEMORY_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Leaves room for all writes that arrive during a failover. */
  private static final long WRITE_ALLOWANCE_FACTOR = 4;

  // The turns while several kinds of requests wait. A kind that needs less leaves the rest.
  private static final int READS_PER_WRITE = 3;
  private static final int REQUESTS_PER_RETRY = 16;

  /**
   * A reduced window lets a write start at least this often. So few writes are a small part of the
   * loop's work, and their retries would cost more. The least window alone admits only 160 a second
   * if each waits 200 ms for other nodes. See journal/fleet.md.
   */
  private static final long MAX_WRITE_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(625);

  /** Covers the writes that arrive while the loop is preempted. */
  static final int WRITE_BURST_COUNT = 100;

  private final LiveWindow window;
  private final ActiveCount activeReads = new ActiveCount(ActiveCount.EPOCH_NS);
  private final ActiveCount activeWrites = new ActiveCount(ActiveCount.EPOCH_NS);

  /** The writes that started beyond a reduced window, and so take no slot from reads. */
  private final ActiveCount extraWrites = new ActiveCount(ActiveCount.EPOCH_NS);

  private final RankedQueue reads = new RankedQueue();
  private final RankedQueue writes = new RankedQueue();
  private final ArrayDeque<ScheduledRequest> lateRequests = new ArrayDeque<>();
  private final ArrayDeque<ScheduledRequest> retries = new ArrayDeque<>();
  private final Consumer<ScheduledRequest> onWaitExceeded = this::deferLateRequest;
  private long nowNs;
  private long sheddingEndNs;

  /** From this time, a write may start beyond a reduced window. */
  private long nextExtraWriteNs = Long.MIN_VALUE;

  private int readsSinceWrite;
  private int startsSinceRetry;

  LiveLane(LiveWindow window) {
    this.window = window;
  }

  /** Must precede the other calls whenever the time has changed. */
  void setTime(long nowNs) {
    this.nowNs = nowNs;
  }

  /** Returns whether the loop's saturation makes requests late. */
  boolean isOverloaded() {
    return window.isReduced() && nowNs < sheddingEndNs;
  }

  boolean hasQueuedRequest() {
    return !reads.isEmpty() || !writes.isEmpty() || !lateRequests.isEmpty() || !retries.isEmpty();
  }

  /** Makes {@code request} active, unless it has to be queued. */
  boolean tryActivate(ScheduledRequest request) {
    if (request.priority != RequestPriority.LIVE
        || !hasFreeSlot(request.isWrite)
        || selectQueue() != null) {
      return false;
    }
    activateRequest(request);
    return true;
  }

  /** Queues {@code request}, or refuses it. */
  void addRequest(ScheduledRequest request) {
    if (request.priority == RequestPriority.LIVE) {
      (request.isWrite ? writes : reads).add(request);
    } else {
      deferRequest(retries, request);
    }
  }

  /** Defers or refuses the requests that have waited too long, and starts those that fit. */
  void startRequests() {
    reads.removeOlderThan(nowNs - MAX_LIVE_WAIT_NS, onWaitExceeded);
    writes.removeOlderThan(nowNs - MAX_LIVE_WAIT_NS, onWaitExceeded);
    refuseExpiredRequests(lateRequests);
    refuseExpiredRequests(retries);
    // Bounded, because a request that ends at once frees its slot.
    for (int count = window.getSize(); count > 0; count--) {
      ScheduledRequest request = removeNextRequest();
      if (request == null) {
        break;
      }
      activateRequest(request);
      request.startQueued();
    }
    window.recordActiveCount(countActiveRequests());
  }

  /** Removes the queued request that matters least. Returns null if there is none. */
  @Nullable ScheduledRequest removeLeastUrgent(boolean includesLive) {
    if (!retries.isEmpty() || !lateRequests.isEmpty()) {
      return (retries.isEmpty() ? lateRequests : retries).remove();
    }
    RankedQueue queue = reads.isEmpty() ? writes : reads;
    return includesLive && !queue.isEmpty() ? queue.removeLowestRank() : null;
  }

  private @Nullable ScheduledRequest removeNextRequest() {
    RankedQueue queue = selectQueue();
    if (canStartFirst(retries)
        && (startsSinceRetry >= REQUESTS_PER_RETRY
            || (queue == null
                && lateRequests.isEmpty()
                && (countActiveRequests() < window.getRetrySize()
                    || (retries.element().isWrite && isExtraWriteDue()))))) {
      startsSinceRetry = -1;
      return retries.remove();
    }
    if (queue == null) {
      return canStartFirst(lateRequests) ? lateRequests.remove() : null;
    }
    ScheduledRequest request =
        nowNs < sheddingEndNs ? queue.removeHighestRank() : queue.removeOldest();
    readsSinceWrite = request.isWrite ? 0 : Math.min(readsSinceWrite + 1, READS_PER_WRITE);
    return request;
  }

  /** Returns the queue whose turn it is, or null if no recent request has a free slot. */
  private @Nullable RankedQueue selectQueue() {
    boolean hasRead = !reads.isEmpty() && hasFreeSlot(false);
    if (!writes.isEmpty()
        && hasFreeSlot(true)
        && (!hasRead || readsSinceWrite >= READS_PER_WRITE)) {
      return writes;
    }
    return hasRead ? reads : null;
  }

  private boolean canStartFirst(ArrayDeque<ScheduledRequest> queue) {
    return !queue.isEmpty() && hasFreeSlot(queue.element().isWrite);
  }

  private boolean hasFreeSlot(boolean isWrite) {
    if (window.isReduced()) {
      return countActiveRequests() < window.getSize() || (isWrite && isExtraWriteDue());
    }
    return isWrite
        ? activeWrites.getCount(nowNs) < WRITE_ALLOWANCE_FACTOR * window.getMaxSize()
        : activeReads.getCount(nowNs) < window.getMaxSize();
  }

  private boolean isExtraWriteDue() {
    return nowNs >= nextExtraWriteNs;
  }

  private int countActiveRequests() {
    return activeReads.getCount(nowNs) + activeWrites.getCount(nowNs);
  }

  private void activateRequest(ScheduledRequest request) {
    if (request.isWrite) {
      boolean isExtra = window.isReduced() && countActiveRequests() >= window.getSize();
      (isExtra ? extraWrites : activeWrites).addRequest(request, nowNs);
      nextExtraWriteNs =
          Math.clamp(
                  nextExtraWriteNs, nowNs - (WRITE_BURST_COUNT - 1) * MAX_WRITE_INTERVAL_NS, nowNs)
              + MAX_WRITE_INTERVAL_NS;
    } else {
      activeReads.addRequest(request, nowNs);
    }
    startsSinceRetry = Math.min(startsSinceRetry + 1, REQUESTS_PER_RETRY);
    window.recordActiveCount(countActiveRequests());
  }

  private void deferLateRequest(ScheduledRequest request) {
    sheddingEndNs = nowNs + SHEDDING_MEMORY_NS;
    deferRequest(lateRequests, request);
  }

  private void refuseExpiredRequests(ArrayDeque<ScheduledRequest> queue) {
    while (!queue.isEmpty() && nowNs - queue.element().timeNs > MAX_DEFERRED_WAIT_NS) {
      queue.remove().refuseQueued();
    }
  }

  private static void deferRequest(ArrayDeque<ScheduledRequest> queue, ScheduledRequest request) {
    if (queue.size() >= MAX_DEFERRED_COUNT) {
      request.refuseQueued();
    } else {
      queue.add(request);
    }
  }
}
