package io.raftgraph.engine.query.routing;

import io.micrometer.core.instrument.Counter;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.protocol.HedgePolicy;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** Repeats the unanswered calls of slow hops on other replicas. Owned by one loop. */
public final class HopHedger {
  public interface HedgedHop {
    long getStartNs();

    boolean isWaiting();

    /** Repeats the unanswered items on other replicas, if {@code policy} allows it. */
    boolean tryHedge(HedgePolicy policy);
  }

  private static final long MIN_TIMER_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(1);

  /** From here on, hops are slow because of this node's own queues, which hedges would lengthen. */
  private static final double MAX_UTILIZATION = 0.78;

  private final EngineLoop loop;
  private final HedgePolicy policy = new HedgePolicy();
  private final Counter hedgeCounter;
  private final Runnable timerTask = this::hedgeOverdueHops;

  /** In the order of their start. */
  private final ArrayDeque<HedgedHop> hops = new ArrayDeque<>();

  private boolean isTimerScheduled;

  public HopHedger(EngineLoop loop) {
    this.loop = loop;
    this.hedgeCounter = loop.getMeterRegistry().counter("raftgraph.query.hedges");
  }

  public void addHop(HedgedHop hop) {
    hops.add(hop);
    scheduleTimer();
  }

  public void recordCompletion(HedgedHop hop, int callCount) {
    policy.recordLatency(loop.getNowNs() - hop.getStartNs(), callCount);
    while (!hops.isEmpty() && !hops.element().isWaiting()) {
      hops.remove();
    }
  }

  public boolean isLongOverdue(HedgedHop hop) {
    return getRemainingDelayNs(hop) < -policy.getDelayNs();
  }

  private long getRemainingDelayNs(HedgedHop hop) {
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
      HedgedHop hop = hops.remove();
      if (loop.getNode().getPlatform().getUtilization() < MAX_UTILIZATION && hop.tryHedge(policy)) {
        hedgeCounter.increment();
      }
    }
    isTimerScheduled = false;
    scheduleTimer();
  }
}
