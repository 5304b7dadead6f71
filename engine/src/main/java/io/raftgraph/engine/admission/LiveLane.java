package io.raftgraph.engine.admission;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The live requests of one loop, and their retries.
 *
 * <p>A request starts when the round's {@link StartBudget} allows it and the window of active
 * requests has room. A burst is served in arrival order. Once requests become late, the recent ones
 * go first, by rank. Those that start have then hardly waited, and all nodes shed the requests of
 * the same operations. Confined to one loop.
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
  private static final long WRITE_WINDOW_FACTOR = 4;

  /** The turns while both wait. A kind that needs less leaves the rest. */
  private static final int READS_PER_WRITE = 3;

  private final StartBudget budget;
  private final int window;
  private final ActiveCount activeReads = new ActiveCount(ActiveCount.EPOCH_NS);
  private final ActiveCount activeWrites = new ActiveCount(ActiveCount.EPOCH_NS);
  private final RankedQueue reads = new RankedQueue();
  private final RankedQueue writes = new RankedQueue();
  private final ArrayDeque<ScheduledRequest> lateRequests = new ArrayDeque<>();

  /**
   * One starts per round, beside the budget. That is many on a loop with spare time, and too few to
   * prolong an overload.
   */
  private final ArrayDeque<ScheduledRequest> retries = new ArrayDeque<>();

  private final Consumer<ScheduledRequest> onWaitExceeded = this::deferLateRequest;
  private long nowNs;
  private long sheddingEndNs;
  private int readsSinceWrite;
  private boolean hasStartedRetry;

  LiveLane(StartBudget budget, int window) {
    this.budget = budget;
    this.window = window;
  }

  /** Must precede the other calls whenever the time has changed. */
  void setTime(long nowNs) {
    this.nowNs = nowNs;
  }

  void endRound(long roundNs) {
    budget.endRound(roundNs);
    hasStartedRetry = false;
  }

  boolean hasQueuedRequest() {
    return !reads.isEmpty() || !writes.isEmpty() || !lateRequests.isEmpty() || !retries.isEmpty();
  }

  /** Returns whether a queued request waits only for the next round. */
  boolean needsNextRound() {
    return selectQueue() != null || canStartFirst(lateRequests) || canStartFirst(retries);
  }

  /** Makes {@code request} active, unless it has to be queued. */
  boolean tryActivate(ScheduledRequest request) {
    if (request.priority != RequestPriority.LIVE
        || !hasFreeSlot(request.isWrite)
        || selectQueue() != null
        || !budget.tryAcquireStart()) {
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
    for (RankedQueue queue = selectQueue();
        queue != null && budget.tryAcquireStart();
        queue = selectQueue()) {
      ScheduledRequest request =
          nowNs < sheddingEndNs ? queue.removeHighestRank() : queue.removeOldest();
      readsSinceWrite = request.isWrite ? 0 : Math.min(readsSinceWrite + 1, READS_PER_WRITE);
      startRequest(request);
    }
    while (canStartFirst(lateRequests) && budget.tryAcquireStart()) {
      startRequest(lateRequests.remove());
    }
    if (!hasStartedRetry && canStartFirst(retries)) {
      hasStartedRetry = true;
      startRequest(retries.remove());
    }
  }

  /** Removes the queued request that matters least. Returns null if there is none. */
  @Nullable ScheduledRequest removeLeastUrgent(boolean includesLive) {
    if (!retries.isEmpty() || !lateRequests.isEmpty()) {
      return (retries.isEmpty() ? lateRequests : retries).remove();
    }
    RankedQueue queue = reads.isEmpty() ? writes : reads;
    return includesLive && !queue.isEmpty() ? queue.removeLowestRank() : null;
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
    return isWrite
        ? activeWrites.getCount(nowNs) < WRITE_WINDOW_FACTOR * window
        : activeReads.getCount(nowNs) < window;
  }

  private void startRequest(ScheduledRequest request) {
    activateRequest(request);
    request.startQueued();
  }

  private void activateRequest(ScheduledRequest request) {
    (request.isWrite ? activeWrites : activeReads).addRequest(request, nowNs);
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
