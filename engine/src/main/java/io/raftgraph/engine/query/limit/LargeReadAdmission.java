package io.raftgraph.engine.query.limit;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Limits the large reads that one loop runs at once, so that each has the memory and the time to
 * finish. The others wait in arrival order, before they have done much work. The limit follows the
 * measured cost of recent large reads (journal/large-read-admission.md). Owned by one loop.
 */
public final class LargeReadAdmission {
  public static final ErrorDetail REFUSAL =
      Errors.createDetail(
          ErrorCode.OVERLOADED,
          "the node has too many large reads in progress; retry with backoff");

  /** One runaway read does not block all others. */
  private static final int MIN_PERMIT_COUNT = 2;

  /** Applies whenever no large read runs, because the next may be of another size. */
  private static final int INITIAL_PERMIT_COUNT = 4;

  private static final int MAX_PERMIT_COUNT = 16;

  /** The reads that wait may hold this fraction of the loop's memory. */
  private static final int WAITING_MEMORY_DIVISOR = 8;

  /** A holder without progress for this time probably waits for an unavailable shard. */
  private static final long STALL_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long QUEUE_CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The right to run one large read. */
  public final class Permit {
    private final long grantNs = loop.getNowNs();
    private final long timeoutNs;
    private long progressNs = grantNs;
    private long peakBytes;

    private Permit(long timeoutNs) {
      this.timeoutNs = timeoutNs;
    }

    public void recordProgress(long usedBytes) {
      progressNs = loop.getNowNs();
      peakBytes = Math.max(peakBytes, usedBytes);
    }

    /**
     * Ends the read. The limit becomes the number of such reads that fit half of the loop's memory
     * and a quarter of their timeout, but rises by at most 1.
     */
    public void release() {
      long countByMemory = loopMemoryBytes / 2 / (peakBytes + 1);
      long countByTime = holders.size() * (timeoutNs / 4) / (loop.getNowNs() - grantNs + 1);
      permitCount =
          Math.clamp(
              Math.min(permitCount + 1L, Math.min(countByMemory, countByTime)),
              MIN_PERMIT_COUNT,
              MAX_PERMIT_COUNT);
      holders.remove(this);
      if (!waiters.isEmpty()) {
        loop.runNextCycle(LargeReadAdmission.this::grantPermits);
      } else if (holders.isEmpty()) {
        permitCount = INITIAL_PERMIT_COUNT;
      }
    }
  }

  private record Waiter(
      long arrivalNs, long timeoutNs, long usedBytes, Consumer<@Nullable Permit> onDecision) {}

  private final EngineLoop loop;
  private final long loopMemoryBytes;
  private final List<Permit> holders = new ArrayList<>();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private int permitCount = INITIAL_PERMIT_COUNT;
  private long waitingBytes;
  private boolean isQueueCheckScheduled;

  public LargeReadAdmission(EngineLoop loop, long loopMemoryBytes) {
    this.loop = loop;
    this.loopMemoryBytes = loopMemoryBytes;
  }

  /** Returns a permit, or null if the read would have to wait. */
  public @Nullable Permit tryAcquirePermit(long deadlineNs) {
    return waiters.isEmpty() && hasFreePermit() ? createPermit(deadlineNs - loop.getNowNs()) : null;
  }

  /**
   * Calls {@code onDecision} once, possibly at once: with a permit, or with null if none became
   * available in half of the time until {@code deadlineNs}.
   *
   * @param usedBytes the memory that the read holds while it waits
   */
  public void requestPermit(
      long deadlineNs, long usedBytes, Consumer<@Nullable Permit> onDecision) {
    Permit permit = tryAcquirePermit(deadlineNs);
    if (permit != null || waitingBytes > loopMemoryBytes / WAITING_MEMORY_DIVISOR) {
      onDecision.accept(permit);
    } else {
      waitingBytes += usedBytes;
      waiters.add(new Waiter(loop.getNowNs(), deadlineNs - loop.getNowNs(), usedBytes, onDecision));
      scheduleQueueCheck();
    }
  }

  private boolean hasFreePermit() {
    int activeCount = 0;
    for (Permit holder : holders) {
      activeCount += loop.getNowNs() - holder.progressNs < STALL_TIMEOUT_NS ? 1 : 0;
    }
    return activeCount < permitCount;
  }

  private Permit createPermit(long timeoutNs) {
    holders.add(new Permit(timeoutNs));
    return holders.getLast();
  }

  private void grantPermits() {
    while (!waiters.isEmpty() && hasFreePermit()) {
      Waiter waiter = waiters.remove();
      // The last waiter may try with less time, because it displaces no other.
      endWait(waiter, waiters.isEmpty() || !hasExpired(waiter));
    }
  }

  private void endWait(Waiter waiter, boolean isAdmitted) {
    waitingBytes -= waiter.usedBytes;
    waiter.onDecision.accept(isAdmitted ? createPermit(waiter.timeoutNs) : null);
  }

  private boolean hasExpired(Waiter waiter) {
    return loop.getNowNs() - waiter.arrivalNs > waiter.timeoutNs / 2;
  }

  private void scheduleQueueCheck() {
    if (!isQueueCheckScheduled && !waiters.isEmpty()) {
      isQueueCheckScheduled = true;
      loop.schedule(QUEUE_CHECK_INTERVAL_NS, this::checkQueue);
    }
  }

  private void checkQueue() {
    for (int count = waiters.size(); count > 0; count--) {
      Waiter waiter = waiters.remove();
      if (hasExpired(waiter)) {
        endWait(waiter, false);
      } else {
        waiters.add(waiter);
      }
    }
    grantPermits();
    isQueueCheckScheduled = false;
    scheduleQueueCheck();
  }
}
