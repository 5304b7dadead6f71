package io.raftgraph.engine.repair;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Congestion control for the requests that all transfers of one loop send to one node.
 *
 * <p>A reply that times out still occupies the link, so the number of requests in flight must fit
 * the link's rate, and the timeout must fit the transfer time of one reply. Owned by that loop.
 */
public final class SourceWindow {
  private static final int INITIAL_SIZE = 4;
  private static final long TARGET_LATENCY_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);
  private static final long MAX_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(5);

  /** Bounds the share of the time for which the retries of a slow source stall a transfer. */
  private static final int LATENCIES_PER_RATE_LIFETIME = 5;

  private static final long MAX_DOUBLED_LIFETIME_NS = TimeUnit.SECONDS.toNanos(30);
  private static final int MAX_SLOW_COUNT = 16;

  private record WaitingRequest(Runnable send, Runnable onTimeout) {}

  private final ArrayDeque<WaitingRequest> waitingRequests = new ArrayDeque<>();
  private double size = INITIAL_SIZE;
  private int inFlightCount;
  private long timeoutNs = MIN_TIMEOUT_NS;
  private double bytesPerSecond;
  private long rateExpiryNs = Long.MIN_VALUE;

  /** The consecutive slow replies, of which those that were in flight together count as one. */
  private int slowCount;

  /** Returns the transfer rate that the last reply allowed, or 0 before the first. */
  double getBytesPerSecond() {
    return bytesPerSecond;
  }

  boolean hasCurrentRate(long nowNs) {
    return nowNs < rateExpiryNs;
  }

  /**
   * Records the rate of a reply. A slow source gets no request until its rate expires, so that time
   * is short after one pause, and doubles with each retry that is slow too.
   */
  void recordRate(double measuredBytesPerSecond, boolean isSlow, long latencyNs, long nowNs) {
    if (!isSlow) {
      slowCount = 0;
    } else if (slowCount == 0 || !hasCurrentRate(nowNs - latencyNs)) {
      slowCount = Math.min(slowCount + 1, MAX_SLOW_COUNT);
    }
    bytesPerSecond = measuredBytesPerSecond;
    long minLifetimeNs = LATENCIES_PER_RATE_LIFETIME * latencyNs;
    rateExpiryNs =
        nowNs
            + Math.max(
                minLifetimeNs,
                Math.min(minLifetimeNs << Math.max(0, slowCount - 1), MAX_DOUBLED_LIFETIME_NS));
  }

  public long getTimeoutNs() {
    return timeoutNs;
  }

  /**
   * Runs {@code send} once the window has a free slot, or {@code onTimeout} if an earlier request
   * times out first. After {@code send}, call one of the methods that release the slot.
   */
  public void submitRequest(Runnable send, Runnable onTimeout) {
    waitingRequests.add(new WaitingRequest(send, onTimeout));
    sendWaitingRequests();
  }

  public void releaseAfterReply(long latencyNs) {
    if (latencyNs > TARGET_LATENCY_NS) {
      size = Math.max(1, size - 0.5);
    } else if (!waitingRequests.isEmpty()) {
      size++;
    }
    timeoutNs =
        Math.clamp(Math.max(3 * latencyNs, timeoutNs * 3 / 4), MIN_TIMEOUT_NS, MAX_TIMEOUT_NS);
    releaseSlot();
  }

  /** {@code expiredTimeoutNs} is the timeout with which the request was sent. */
  public void releaseAfterTimeout(long expiredTimeoutNs) {
    size = Math.max(1, size / 2);
    timeoutNs = Math.clamp(2 * expiredTimeoutNs, timeoutNs, MAX_TIMEOUT_NS);
    List<WaitingRequest> failedRequests = List.copyOf(waitingRequests);
    waitingRequests.clear();
    inFlightCount--;
    failedRequests.forEach(request -> request.onTimeout().run());
  }

  /** Releases the slot of a request whose result says nothing about the link. */
  public void releaseSlot() {
    inFlightCount--;
    sendWaitingRequests();
  }

  private void sendWaitingRequests() {
    while (inFlightCount < (int) size && !waitingRequests.isEmpty()) {
      inFlightCount++;
      waitingRequests.remove().send().run();
    }
  }
}
