package io.raftgraph.bulk.write;

import java.util.concurrent.TimeUnit;

/**
 * Sizes the requests of an import by their latency. A cluster with live traffic paces bulk
 * requests, so they queue, and the window shrinks. Requests shrink with it, because a node cannot
 * interrupt one for live requests. Not thread-safe.
 */
final class SendWindow {
  /** Below the wait after which a node stops pacing a bulk request. */
  static final long TARGET_LATENCY_NS = TimeUnit.MILLISECONDS.toNanos(600);

  static final int MIN_REQUEST_BYTES = 16 << 10;
  private static final int INITIAL_REQUEST_COUNT = 16;

  /** Requests grow only once the window holds this many. */
  private static final int FULL_REQUEST_COUNT = 96;

  private final long maxBytes;
  private final int maxRequestBytes;
  private long limitBytes = INITIAL_REQUEST_COUNT * MIN_REQUEST_BYTES;

  SendWindow(long maxBytes, int maxRequestBytes) {
    this.maxBytes = maxBytes;
    this.maxRequestBytes = maxRequestBytes;
  }

  /** Returns the bytes that may be unanswered. */
  long getLimitBytes() {
    return limitBytes;
  }

  int getRequestBytes() {
    return (int)
        Math.min(maxRequestBytes, Math.max(MIN_REQUEST_BYTES, limitBytes / FULL_REQUEST_COUNT));
  }

  /** The window grows by half, or halves, per round trip. */
  void recordResponse(int requestBytes, long latencyNs) {
    long changeBytes = (latencyNs < TARGET_LATENCY_NS ? requestBytes : -requestBytes) / 2;
    limitBytes = Math.clamp(limitBytes + changeBytes, MIN_REQUEST_BYTES, maxBytes);
  }
}
