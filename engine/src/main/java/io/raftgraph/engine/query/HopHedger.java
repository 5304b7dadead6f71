package io.raftgraph.engine.query;

import io.micrometer.core.instrument.Counter;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.protocol.HedgePolicy;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** Repeats the unanswered calls of slow hops on other replicas. Owned by one loop. */
final class HopHedger {
  private static final long MIN_TIMER_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(1);

  /** From here on, hops are slow because of this node's own queues, which hedges would lengthen. */
  private static final double MAX_UTILIZATION = 0.78;

  private final EngineLoop loop;
  private final HedgePolicy policy = new HedgePolicy();
  private final Counter hedgeCounter;
  private final Runnable timerTask = this::hedgeOverdueHops;

  /** In the order of their start. */
  private final ArrayDeque<NodeScatter> hops = new ArrayDeque<>();

  private boolean isTimerScheduled;

  HopHedger(EngineLoop loop) {
    this.loop = loop;
    this.hedgeCounter = loop.getMeterRegistry().counter("raftgraph.query.hedges");
  }

  void addHop(NodeScatter hop) {
    hops.add(hop);
    scheduleTimer();
  }

  void recordCompletion(NodeScatter hop, int callCount) {
    policy.recordLatency(loop.getNowNs() - hop.getStartNs(), callCount);
    while (!hops.isEmpty() && !hops.element().isWaiting()) {
      hops.remove();
    }
  }

  boolean isLongOverdue(NodeScatter hop) {
    return getRemainingDelayNs(hop) < -policy.getDelayNs();
  }

  private long getRemainingDelayNs(NodeScatter hop) {
    return hop.getStartNs() + policy.getDelayNs() - loop.getNowNs();
  }

  private void scheduleTimer() {
    if (!isTimerScheduled && !hops.isEmpty()) {
      isTimerScheduled = true;
      loop.schedule(Math.max(MIN_TIMER_DELAY_NS, getRemainingDelayNs(hops.element())), timerTask);
    }
  }

  private void hedgeOverdueHops() {
    while (!hops.isEmpty()
        && (!hops.element().isWaiting() || getRemainingDelayNs(hops.element()) <= 0)) {
      NodeScatter hop = hops.remove();
      if (loop.getNode().getPlatform().getUtilization() < MAX_UTILIZATION && hop.tryHedge(policy)) {
        hedgeCounter.increment();
      }
    }
    isTimerScheduled = false;
    scheduleTimer();
  }
}
