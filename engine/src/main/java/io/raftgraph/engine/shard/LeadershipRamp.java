package io.raftgraph.engine.shard;

import java.util.concurrent.TimeUnit;

/**
 * Spaces the first leadership requests of one loop of a node that has started under load. Its
 * probes are fast before its JVM has compiled the leader's code, so peer health cannot tell that it
 * is not ready. See journal/peer-health.md.
 */
final class LeadershipRamp {
  private static final long FIRST_REQUEST_NS = TimeUnit.SECONDS.toNanos(20);
  private static final long DURATION_NS = TimeUnit.SECONDS.toNanos(45);
  private static final long REQUEST_GAP_NS = TimeUnit.SECONDS.toNanos(10);

  private long loadedNs;
  private long nextRequestNs;

  LeadershipRamp(int loopIndex, int loopCount) {
    nextRequestNs = FIRST_REQUEST_NS + REQUEST_GAP_NS * loopIndex / loopCount;
  }

  /**
   * Adds {@code elapsedNs} since the last call, and returns whether the loop may ask for a shard.
   */
  boolean tryAcquire(long elapsedNs, boolean isLoaded) {
    if (!isLoaded) {
      return true;
    }
    loadedNs += elapsedNs;
    if (loadedNs < Math.min(nextRequestNs, DURATION_NS)) {
      return false;
    }
    nextRequestNs = loadedNs + REQUEST_GAP_NS;
    return true;
  }
}
