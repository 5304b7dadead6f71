package io.raftgraph.engine.index;

import io.raftgraph.engine.index.coverage.PartCoverage;
import io.raftgraph.engine.index.feed.LiveIndex;
import io.raftgraph.engine.index.feed.ShardPart;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.Waiter;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * The reads of one loop that wait for the coverage of one {@link LiveIndex}. While any does, they
 * request further rounds, which replace lost probes and bring later entries.
 */
final class CoverageWaiters {
  private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);

  /** With two round trips, the time after which reads start without the shards that are late. */
  private static final long ROUND_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /**
   * The same on a node that holds requests back. Most reads need the late shards, and each that
   * starts early runs twice.
   */
  private static final long SATURATED_ROUND_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(150);

  /** A longer measurement comes from a stall. */
  private static final long MAX_ROUND_TRIP_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private record RoundWaiter(long round, long deadlineNs, Runnable task) {}

  private record StateWaiter(
      ShardPart part, Predicate<PartCoverage> condition, long deadlineNs, Waiter waiter) {}

  private final EngineLoop loop;
  private final LiveIndex live;
  private final ArrayDeque<RoundWaiter> roundWaiters = new ArrayDeque<>();
  private final ArrayDeque<StateWaiter> stateWaiters = new ArrayDeque<>();
  private final AtomicBoolean isCheckRequested = new AtomicBoolean();
  private final Runnable checkTask = this::runRequestedCheck;
  private final Runnable retryTask = this::retry;

  /** The settled round from which progress may release a waiter. */
  private volatile long awaitedRound = Long.MAX_VALUE;

  private boolean isRetryScheduled;

  CoverageWaiters(EngineLoop loop, LiveIndex live) {
    this.loop = loop;
    this.live = live;
  }

  void awaitRound(long round, Runnable task) {
    boolean isSaturated = loop.getNode().getLoad().isOverloaded(loop.getNowNs());
    long timeoutNs =
        (isSaturated ? SATURATED_ROUND_TIMEOUT_NS : ROUND_TIMEOUT_NS)
            + 2 * Math.min(live.getRoundTripNs(), MAX_ROUND_TRIP_NS);
    roundWaiters.add(new RoundWaiter(round, loop.getNowNs() + timeoutNs, task));
    if (roundWaiters.size() == 1) {
      requestCheck();
    }
  }

  void awaitState(
      ShardPart part, Predicate<PartCoverage> condition, long deadlineNs, Waiter waiter) {
    stateWaiters.add(new StateWaiter(part, condition, deadlineNs, waiter));
    live.requestNextRound();
    requestCheck();
  }

  /** Thread-safe. */
  void onProgress(long settledRound) {
    long round = awaitedRound;
    if (round != Long.MAX_VALUE && settledRound >= round) {
      requestCheck();
    }
  }

  private void requestCheck() {
    if (!isCheckRequested.get() && isCheckRequested.compareAndSet(false, true)) {
      loop.execute(checkTask);
    }
  }

  private void runRequestedCheck() {
    isCheckRequested.set(false);
    releaseWaiters();
  }

  private void retry() {
    isRetryScheduled = false;
    releaseWaiters();
    if (isRetryScheduled) {
      live.requestNextRound();
    }
  }

  private void releaseWaiters() {
    // Set before the states are read, so that no progress goes unnoticed.
    awaitedRound = 0;
    releaseRoundWaiters();
    for (int count = stateWaiters.size(); count > 0; count--) {
      checkStateWaiter(stateWaiters.remove());
    }
    if (stateWaiters.isEmpty()) {
      awaitedRound = roundWaiters.isEmpty() ? Long.MAX_VALUE : roundWaiters.getFirst().round();
    }
    if (!isRetryScheduled && awaitedRound != Long.MAX_VALUE) {
      isRetryScheduled = true;
      loop.schedule(RETRY_INTERVAL_NS, retryTask);
    }
  }

  private void releaseRoundWaiters() {
    long settledRound = live.isFed() ? live.computeSettledRound() : Long.MAX_VALUE;
    while (!roundWaiters.isEmpty()) {
      RoundWaiter waiter = roundWaiters.getFirst();
      if (settledRound < waiter.round()) {
        if (loop.getNowNs() < waiter.deadlineNs()) {
          return;
        }
        live.markOverdue(waiter.round());
        settledRound = live.computeSettledRound();
      }
      loop.runAfterOutput(roundWaiters.remove().task());
    }
  }

  private void checkStateWaiter(StateWaiter waiter) {
    PartCoverage state = live.isFed() ? waiter.part().getState() : null;
    if (state != null && waiter.condition().test(state)) {
      loop.runAfterOutput(waiter.waiter()::onReady);
    } else if (state == null
        || loop.getNowNs() >= waiter.deadlineNs()
        || loop.getNowNs() - state.getPartlyCoveredRound() > LiveIndex.MAX_LAG_NS) {
      loop.runAfterOutput(waiter.waiter()::onAborted);
    } else {
      stateWaiters.add(waiter);
    }
  }
}
