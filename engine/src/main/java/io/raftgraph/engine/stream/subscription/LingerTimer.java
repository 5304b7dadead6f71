package io.raftgraph.engine.stream.subscription;

import io.raftgraph.engine.runtime.EngineLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Runs the caught-up subscriptions of one call together, at most once per linger interval, so that
 * their batches share a message.
 */
final class LingerTimer {
  /** Longer intervals end at a multiple of this, so that calls share wake-ups. */
  private static final long GRANULARITY_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private final StreamService service;
  private final EngineLoop loop;
  private final ArrayDeque<Subscription> dueSubscriptions = new ArrayDeque<>();
  private final Runnable task = this::runSubscriptions;
  private final Runnable timerTask = this::onTimer;
  private long earliestRunNs;
  private boolean isScheduled;

  LingerTimer(StreamService service, EngineLoop loop) {
    this.service = service;
    this.loop = loop;
  }

  /** Returns whether the next run is so soon that it would probably find no change. */
  boolean isIntervalShort() {
    return earliestRunNs - loop.getNowNs() < 3 * GRANULARITY_NS;
  }

  /** Makes {@code subscription} fetch a batch in the next run. */
  void addSubscription(Subscription subscription) {
    dueSubscriptions.add(subscription);
    if (isScheduled) {
      return;
    }
    isScheduled = true;
    if (earliestRunNs <= loop.getNowNs()) {
      loop.runAtCycleEnd(task);
    } else {
      loop.schedule(earliestRunNs - loop.getNowNs(), timerTask);
    }
  }

  private void onTimer() {
    if (loop.getNode().getPlatform().isBusy()) {
      loop.getDeferredTasks().addTask(task);
    } else {
      runSubscriptions();
    }
  }

  private void runSubscriptions() {
    isScheduled = false;
    long intervalNs = service.getLingerIntervalNs();
    earliestRunNs = loop.getNowNs() + intervalNs;
    if (!isIntervalShort()) {
      // The jitter separates calls that started together, whose sends would stall the loop.
      earliestRunNs -= loop.getRandom().nextLong(intervalNs / 4);
      earliestRunNs -= earliestRunNs % GRANULARITY_NS;
    }
    for (int count = dueSubscriptions.size(); count > 0; count--) {
      dueSubscriptions.remove().fetchBatch();
    }
  }
}
