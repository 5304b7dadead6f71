package io.raftgraph.engine.repair;

import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's backfills above its disk reserve, below which it would refuse puts. Thread-safe.
 */
final class BackfillSpace {
  private static final Logger LOG = LoggerFactory.getLogger(BackfillSpace.class);

  private final LongSupplier measureSpareBytes;
  private final long marginBytes;

  /** The totals of all copies that have started, and of those that have ended. */
  private long reservedBytes;

  private volatile long releasedBytes;

  /** The size of the last copy that did not fit, or 0 if a copy has started since. */
  private long refusedBytes;

  /** {@code marginBytes} stays free for live writes. */
  BackfillSpace(LongSupplier measureSpareBytes, long marginBytes) {
    this.measureSpareBytes = measureSpareBytes;
    this.marginBytes = marginBytes;
  }

  /**
   * Returns the limit for {@link #tryReserve}, which stays valid while other copies end. Blocks.
   */
  long measureLimit() {
    long writtenBytes = releasedBytes;
    return writtenBytes + measureSpareBytes.getAsLong() - marginBytes;
  }

  /** Returns whether live writes have used half of the margin. Blocks. */
  boolean isLow() {
    return measureSpareBytes.getAsLong() < marginBytes / 2;
  }

  synchronized boolean tryReserve(long byteCount, long limit) {
    if (reservedBytes + byteCount > limit) {
      if (reservedBytes == releasedBytes) {
        if (refusedBytes == 0) {
          LOG.warn("The backfill of older segments waits for free space above disk.reserve");
        }
        refusedBytes = byteCount;
      }
      return false;
    }
    refusedBytes = 0;
    reservedBytes += byteCount;
    return true;
  }

  /** Returns whether {@code spareBytes} is too little for the next copy. */
  synchronized boolean isPaused(long spareBytes) {
    return spareBytes < marginBytes + refusedBytes;
  }

  synchronized void release(long byteCount) {
    releasedBytes += byteCount;
  }
}
