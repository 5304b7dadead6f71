package io.raftgraph.server.grpc;

import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;

/**
 * Diverts a share of one stream's calls from a loop with little spare time to the loop with the
 * most. A hot shard's reads and writes stay on its loop, but any loop can coordinate them. Not
 * thread-safe.
 */
final class LoopBalancer {
  private static final long UPDATE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int SHARE_STEPS = 16;

  /** Spare times that differ by less than this fraction of the elapsed time count as equal. */
  private static final int TOLERANCE_DIVISOR = 8;

  private final IntToLongFunction spareTimeNs;
  private final long[] lastSpareNs;
  private final long[] recentSpareNs;
  private final int[] divertedShares;
  private int idlestLoop;
  private long lastUpdateNs;
  private int callCount;

  LoopBalancer(int loopCount, IntToLongFunction spareTimeNs) {
    this.spareTimeNs = spareTimeNs;
    this.lastSpareNs = new long[loopCount];
    this.recentSpareNs = new long[loopCount];
    this.divertedShares = new int[loopCount];
  }

  void update(long nowNs) {
    long elapsedNs = Math.abs(nowNs - lastUpdateNs);
    if (elapsedNs < UPDATE_INTERVAL_NS) {
      return;
    }
    lastUpdateNs = nowNs;
    idlestLoop = 0;
    for (int loop = 0; loop < lastSpareNs.length; loop++) {
      recentSpareNs[loop] = spareTimeNs.applyAsLong(loop) - lastSpareNs[loop];
      lastSpareNs[loop] += recentSpareNs[loop];
      if (recentSpareNs[loop] > recentSpareNs[idlestLoop]) {
        idlestLoop = loop;
      }
    }
    for (int loop = 0; loop < lastSpareNs.length; loop++) {
      boolean isBusier =
          recentSpareNs[idlestLoop] - recentSpareNs[loop] > elapsedNs / TOLERANCE_DIVISOR;
      divertedShares[loop] =
          Math.clamp(divertedShares[loop] + (isBusier ? 1L : -1L), 0, SHARE_STEPS);
    }
  }

  int selectLoop(int shardLoop) {
    return Math.floorMod(callCount++, SHARE_STEPS) < divertedShares[shardLoop]
        ? idlestLoop
        : shardLoop;
  }
}
