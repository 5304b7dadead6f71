package io.raftgraph.server.api;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The admitted requests of one loop that wait to become active, still encoded. Confined to that
 * loop.
 *
 * <p>A short queue is served in order. A backlog is served newest first: its old requests are late
 * either way, and serving them first would make every request behind them late too.
 */
final class RequestQueue<T> {
  static final long MAX_IN_ORDER_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(25);
  static final long MAX_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  private record Element<T>(long arrivalNs, T request) {}

  private final ArrayDeque<Element<T>> elements = new ArrayDeque<>();

  boolean isEmpty() {
    return elements.isEmpty();
  }

  void add(long nowNs, T request) {
    elements.add(new Element<>(nowNs, request));
  }

  T removeNext(long nowNs) {
    return (hasWaited(nowNs, MAX_IN_ORDER_DELAY_NS)
            ? elements.removeLast()
            : elements.removeFirst())
        .request();
  }

  T removeOldest() {
    return elements.removeFirst().request();
  }

  boolean hasExpiredRequest(long nowNs) {
    return hasWaited(nowNs, MAX_DELAY_NS);
  }

  private boolean hasWaited(long nowNs, long delayNs) {
    return !elements.isEmpty() && nowNs - elements.getFirst().arrivalNs() > delayNs;
  }
}
