package io.raftgraph.engine.write;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Refuses writes of unknown age after a long pause of one loop. Such a write may have waited in a
 * socket while another node applied its retry, and until that outcome expired.
 */
final class PauseGuard {
  private static final long TICK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private final EngineLoop loop;
  private final long minPauseNs;

  /**
   * With the default window this exceeds 120 s, the longest TCP retransmission timeout of Linux.
   */
  private final long maxRefusalNs;

  private long lastActiveNs;
  private long refusalEndNs;

  PauseGuard(EngineLoop loop, Duration deduplicationWindow) {
    this.loop = loop;
    minPauseNs =
        TimeUnit.MILLISECONDS.toNanos(DeduplicationWindow.getRetryMarginMs(deduplicationWindow));
    maxRefusalNs = deduplicationWindow.toNanos() / 2;
    lastActiveNs = readTimeNs();
    refusalEndNs = lastActiveNs;
    // The loop does not run while its node opens the data directory.
    loop.execute(() -> lastActiveNs = readTimeNs());
    loop.scheduleRepeating(TICK_INTERVAL_NS, this::detectPause);
  }

  /** Must be called after the write has received its first attempt time. */
  void checkWriteOfUnknownAge() {
    detectPause();
    if (lastActiveNs < refusalEndNs) {
      throw new RaftGraphException(
          ErrorCode.UNAVAILABLE,
          "node "
              + loop.getNodeId()
              + " was paused, so this write may be older than write.deduplication.window;"
              + " retry on another node, or send first_attempt_time_ms");
    }
  }

  private void detectPause() {
    long nowNs = readTimeNs();
    long pauseNs = nowNs - lastActiveNs;
    lastActiveNs = nowNs;
    if (pauseNs >= minPauseNs) {
      // Retransmission timeouts double, so the next one is at most about as long as the pause.
      refusalEndNs = Math.max(refusalEndNs, nowNs + Math.min(pauseNs, maxRefusalNs));
    }
  }

  /** The loop's cached time would hide a pause within the current cycle. */
  private long readTimeNs() {
    return loop.getNode().getPlatform().getMonotonicTimeNs();
  }
}
