package io.raftgraph.client;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The calls that wait for a retry. Timers pace them while no call succeeds, and successes resume
 * them earlier, oldest first. Owned by the client's loop.
 */
final class RetryQueue {
  /** The additional delay of a refused read that exceeds the {@link RetryBudget}. */
  private static final long UNBUDGETED_RETRY_DELAY_MS = 1000;

  /**
   * Slows the timers of refused calls to about 100 attempts a second, because those of many clients
   * would otherwise exceed the new calls of an overloaded cluster.
   */
  private static final int REFUSED_PACING_FACTOR = 20;

  private final ScheduledExecutorService loop;
  private final LongSupplier clockMs;
  private final Consumer<PendingCall> onResumed;
  private final Consumer<PendingCall> onExpired;
  private final RetryBudget budget;
  private final Map<PendingCall, Future<?>> timersByCall = new LinkedHashMap<>();

  /** The keys of {@link #timersByCall} that were refused for overload and have backed off. */
  private final Set<PendingCall> callsAwaitingBudget = new LinkedHashSet<>();

  /** Keeps a lasting overload from filling the client's memory limit, which refuses all calls. */
  private final long maxRefusedBytes;

  /** The size of {@link #callsAwaitingBudget}. */
  private long refusedBytes;

  RetryQueue(
      ScheduledExecutorService loop,
      long maxRefusedBytes,
      LongSupplier clockMs,
      Consumer<PendingCall> onResumed,
      Consumer<PendingCall> onExpired) {
    this.loop = loop;
    this.maxRefusedBytes = maxRefusedBytes;
    this.clockMs = clockMs;
    this.onResumed = onResumed;
    this.onExpired = onExpired;
    budget = new RetryBudget(clockMs.getAsLong());
  }

  /** Adds a call for which {@link PendingCall#recordFailure} has returned {@code backoffMs}. */
  void addCall(PendingCall call, long backoffMs) {
    if (call.wasOverloaded()) {
      budget.recordRefusal(clockMs.getAsLong());
      setTimer(call, backoffMs, () -> awaitBudget(call));
      return;
    }
    long delayMs = backoffMs + (call.hasFailedRepeatedly() ? drawPacingDelayMs() : 0);
    if (delayMs == 0) {
      onResumed.accept(call);
    } else {
      long remainingMs = call.getRemainingRetryMs(clockMs.getAsLong());
      setTimer(call, Math.min(delayMs, remainingMs), () -> resumeCall(call));
    }
  }

  void recordSuccess(PendingCall call) {
    // Like TCP's slow start, this doubles the retries per round trip once an outage has ended.
    for (int i = 0; i < 2 && call.hasFailedRepeatedly() && !timersByCall.isEmpty(); i++) {
      resumeCall(timersByCall.keySet().iterator().next());
    }
    if (call.needsResult()) {
      budget.recordSuccess(clockMs.getAsLong());
      if (call.wasOverloaded()) {
        budget.refundRetry();
      }
      resumeBudgetedCalls();
    }
  }

  List<PendingCall> removeAllCalls() {
    List<PendingCall> calls = List.copyOf(timersByCall.keySet());
    calls.forEach(this::removeCall);
    return calls;
  }

  private void awaitBudget(PendingCall call) {
    long delayMs =
        REFUSED_PACING_FACTOR * drawPacingDelayMs()
            + (call.isRead() ? UNBUDGETED_RETRY_DELAY_MS : 0);
    long remainingMs = call.getRemainingRetryMs(clockMs.getAsLong());
    if (delayMs < remainingMs) {
      setTimer(call, delayMs, () -> resumeCall(call));
    } else if (refusedBytes >= maxRefusedBytes) {
      expireCall(call);
      return;
    } else {
      setTimer(call, remainingMs, () -> expireCall(call));
    }
    callsAwaitingBudget.add(call);
    refusedBytes += call.getMemoryBytes();
    resumeBudgetedCalls();
  }

  private void resumeBudgetedCalls() {
    while (!callsAwaitingBudget.isEmpty() && budget.tryAcquireRetry()) {
      resumeCall(callsAwaitingBudget.iterator().next());
    }
  }

  /**
   * Each waiting call adds up to 1 ms, so that their timers together send about 2,000 attempts a
   * second to a cluster that is overloaded or starting.
   */
  private long drawPacingDelayMs() {
    return ThreadLocalRandom.current().nextLong(timersByCall.size() + 1L);
  }

  private void setTimer(PendingCall call, long delayMs, Runnable task) {
    timersByCall.put(call, loop.schedule(task, delayMs, TimeUnit.MILLISECONDS));
  }

  private void resumeCall(PendingCall call) {
    removeCall(call);
    (call.getRemainingRetryMs(clockMs.getAsLong()) > 0 ? onResumed : onExpired).accept(call);
  }

  private void expireCall(PendingCall call) {
    removeCall(call);
    onExpired.accept(call);
  }

  private void removeCall(PendingCall call) {
    Objects.requireNonNull(timersByCall.remove(call)).cancel(false);
    if (callsAwaitingBudget.remove(call)) {
      refusedBytes -= call.getMemoryBytes();
    }
  }
}
