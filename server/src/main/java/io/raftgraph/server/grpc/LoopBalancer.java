package io.raftgraph.server.grpc;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;

/**
 * Divides the reads of one stream among the loops. They stay on the loop of the connection, which
 * needs no hand-off, unless it is short of time and another has more. Not thread-safe.
 */
final class LoopBalancer {
  static final long UPDATE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);
  static final int SLOT_COUNT = 32;

  /** Coprime to {@link #SLOT_COUNT}, so that adjacent slots are used at distant times. */
  private static final int SLOT_STRIDE = 13;

  /** Spare times that differ by less than this fraction of the elapsed time count as equal. */
  private static final int TOLERANCE_DIVISOR = 40;

  /** A loop with more spare time than this keeps the reads of its connections. */
  private static final double SUFFICIENT_SPARE_SHARE = 0.3;

  private final IntToLongFunction spareTimeNs;
  private final int homeLoop;
  private final long[] lastSpareNs;
  private final long[] recentSpareNs;
  private final int[] loopsBySlot = new int[SLOT_COUNT];
  private long lastUpdateNs;
  private int slot;

  LoopBalancer(int loopCount, int homeLoop, IntToLongFunction spareTimeNs) {
    this.spareTimeNs = spareTimeNs;
    this.homeLoop = homeLoop;
    this.lastSpareNs = new long[loopCount];
    this.recentSpareNs = new long[loopCount];
    Arrays.fill(loopsBySlot, homeLoop);
  }

  /** Once per interval, moves a slot from the busiest loop that has one to the idlest. */
  void update(long nowNs) {
    long elapsedNs = Math.abs(nowNs - lastUpdateNs);
    if (elapsedNs < UPDATE_INTERVAL_NS) {
      return;
    }
    lastUpdateNs = nowNs;
    int idlestLoop = 0;
    for (int loop = 0; loop < lastSpareNs.length; loop++) {
      long spareNs = spareTimeNs.applyAsLong(loop);
      recentSpareNs[loop] =
          spareNs - lastSpareNs[loop] + (loop == homeLoop ? elapsedNs / TOLERANCE_DIVISOR : 0);
      lastSpareNs[loop] = spareNs;
      if (recentSpareNs[loop] > recentSpareNs[idlestLoop]) {
        idlestLoop = loop;
      }
    }
    if (recentSpareNs[homeLoop] > SUFFICIENT_SPARE_SHARE * elapsedNs) {
      recentSpareNs[homeLoop] = Long.MAX_VALUE;
      idlestLoop = homeLoop;
    }
    int busiestSlot = 0;
    for (int candidate = 1; candidate < SLOT_COUNT; candidate++) {
      if (recentSpareNs[loopsBySlot[candidate]] < recentSpareNs[loopsBySlot[busiestSlot]]) {
        busiestSlot = candidate;
      }
    }
    loopsBySlot[busiestSlot] = idlestLoop;
  }

  /** Returns the loop for the next group of reads. */
  int selectLoop() {
    slot = (slot + SLOT_STRIDE) % SLOT_COUNT;
    return loopsBySlot[slot];
  }
}
