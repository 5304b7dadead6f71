package io.raftgraph.engine.admission;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The bulk requests of one loop. While there is live traffic, their window follows a lower target
 * delay than that of live requests, so they get only capacity that those leave unused.
 *
 * <p>A window below 1 is the share of the time in which a request is active. That needs no estimate
 * of a request's cost, most of which other nodes bear. Confined to one loop.
 */
final class BulkLane {
  /**
   * A request that has waited this long skips the pause, so a client with a backlog still finishes.
   */
  static final long MAX_PAUSE_NS = TimeUnit.SECONDS.toNanos(1);

  static final long MAX_WAIT_NS = 2 * MAX_PAUSE_NS;

  private static final double MIN_WINDOW = 1.0 / 32;

  /** A window grows only while it is used, so that a new client starts slowly. */
  private static final double MAX_WINDOW_TO_USE_RATIO = 2;

  private static final double IDLE_WINDOW = 1.0 / 8;

  private final double targetDelayNs;
  private final AdaptiveLimit window;
  private final ActiveCount activeRequests = new ActiveCount(MAX_PAUSE_NS / 2);
  private final ArrayDeque<ScheduledRequest> requests = new ArrayDeque<>();
  private long lastEndNs;
  private long lastDurationNs;
  private boolean isThrottled;

  BulkLane(long targetDelayNs, int maxWindow) {
    window = new AdaptiveLimit(MIN_WINDOW, maxWindow);
    this.targetDelayNs = targetDelayNs;
  }

  double getWindow() {
    return window.getValue();
  }

  /** Returns whether bulk requests take all the capacity that they can get. */
  boolean isRunningUnthrottled(long nowNs) {
    return !isThrottled && activeRequests.getCount(nowNs) > 1;
  }

  boolean hasQueuedRequest() {
    return !requests.isEmpty();
  }

  /** Adjusts the window to the {@code delayNs} of one period. */
  void updateWindow(long nowNs, long delayNs, boolean hasLiveTraffic) {
    if (!hasLiveTraffic) {
      window.setValue(Double.MAX_VALUE);
    } else {
      int activeCount = activeRequests.getCount(nowNs);
      if (!isThrottled) {
        window.setValue(activeCount == 0 ? IDLE_WINDOW : 1);
      } else if (delayNs > targetDelayNs || hasQueuedRequest()) {
        window.update(delayNs / targetDelayNs);
      }
      if (activeCount > 0) {
        window.setValue(Math.min(getWindow(), MAX_WINDOW_TO_USE_RATIO * activeCount));
      }
    }
    isThrottled = hasLiveTraffic;
  }

  void addRequest(ScheduledRequest request) {
    requests.add(request);
  }

  /** Refuses the requests that have waited too long, and starts those that fit. */
  void startRequests(long nowNs) {
    while (!requests.isEmpty() && nowNs - requests.element().timeNs > MAX_WAIT_NS) {
      requests.remove().refuseQueued();
    }
    for (int usedCount = activeRequests.getCount(nowNs);
        usedCount < getWindow() && !requests.isEmpty() && !isPaused(nowNs);
        usedCount++) {
      ScheduledRequest request = requests.remove();
      activeRequests.addRequest(request, nowNs);
      request.startQueued();
    }
  }

  void onRequestEnded(ScheduledRequest request, long nowNs) {
    lastEndNs = nowNs;
    lastDurationNs = nowNs - request.timeNs;
  }

  /** Removes the newest queued request. Returns null if there is none. */
  @Nullable ScheduledRequest removeLeastUrgent() {
    return requests.pollLast();
  }

  private boolean isPaused(long nowNs) {
    double pauseNs = Math.min((double) MAX_PAUSE_NS, lastDurationNs * (1 / getWindow() - 1));
    return nowNs - lastEndNs < pauseNs && nowNs - requests.element().timeNs < MAX_PAUSE_NS;
  }
}
