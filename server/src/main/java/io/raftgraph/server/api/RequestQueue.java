package io.raftgraph.server.api;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The admitted requests of one loop that wait to become active, still encoded. Confined to that
 * loop.
 *
 * <p>Once the oldest request has waited too long, all that have waited half as long are deferred
 * until the loop has spare capacity. They are probably late either way, and serving them first
 * would make every request behind them late too. Deferring them together also keeps the losses
 * among few of the applications' operations, each of which sends several requests at once.
 */
final class RequestQueue<T> {
  static final long MAX_IN_ORDER_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(24);
  static final long MAX_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  private record Element<T>(long arrivalNs, T request) {}

  private final ArrayDeque<Element<T>> recentElements = new ArrayDeque<>();
  private final ArrayDeque<Element<T>> deferredElements = new ArrayDeque<>();

  boolean isEmpty() {
    return recentElements.isEmpty() && deferredElements.isEmpty();
  }

  /** Returns whether {@link #removeNext} would return a request that is not deferred. */
  boolean hasRecentRequest() {
    return !recentElements.isEmpty();
  }

  void add(long nowNs, T request) {
    recentElements.add(new Element<>(nowNs, request));
  }

  void deferBacklog(long nowNs) {
    if (hasWaited(recentElements, nowNs, MAX_IN_ORDER_DELAY_NS)) {
      while (hasWaited(recentElements, nowNs, MAX_IN_ORDER_DELAY_NS / 2)) {
        deferredElements.add(recentElements.remove());
      }
    }
  }

  /** Returns the oldest recent request, or else the newest deferred one. */
  T removeNext() {
    return (hasRecentRequest() ? recentElements.removeFirst() : deferredElements.removeLast())
        .request();
  }

  T removeOldest() {
    return (deferredElements.isEmpty() ? recentElements : deferredElements).removeFirst().request();
  }

  /** Returns whether a deferred request has waited for {@link #MAX_DELAY_NS}. */
  boolean hasExpiredRequest(long nowNs) {
    return hasWaited(deferredElements, nowNs, MAX_DELAY_NS);
  }

  private boolean hasWaited(ArrayDeque<Element<T>> elements, long nowNs, long delayNs) {
    return !elements.isEmpty() && nowNs - elements.getFirst().arrivalNs() > delayNs;
  }
}
