package io.raftgraph.engine.retention;

import java.util.concurrent.TimeUnit;

/**
 * The value of {@code log.retention.size: auto} for one shard and one disk: a third of the space
 * that is available to its log.
 *
 * <p>Only a leader's new changes lower the limit, so another program that fills the disk causes
 * {@code STORAGE_FULL} but expires no token. The limit falls to the log's size at once only if the
 * shortage has lasted {@link #SHORTAGE_DELAY_NS}. If the disk is at its reserve by then, no put can
 * lower the limit further, so those that were written during the shortage do.
 */
final class AutoSizeLimit {
  private static final int AVAILABLE_BYTES_PER_LOG_BYTE = 3;

  /** Above its target, the retained size falls by this many bytes for each new byte. */
  private static final int SHRINK_FACTOR = 2;

  static final long SHORTAGE_DELAY_NS = TimeUnit.MINUTES.toNanos(10);

  private long limitBytes;
  private boolean isLimiting;
  private long lastSufficientNs;
  private boolean hasSample;
  private long sampledLogBytes;

  /** The value of {@link #isLimiting} at the last sample with spare space. */
  private boolean wasLimitingAboveReserve;

  /** The bytes that were written during the current shortage and have expired nothing. */
  private long deferredBytes;

  /** Whether the space has sufficed once, so that {@link #limitBytes} has a meaning. */
  private boolean hasLimit;

  /** The size at which a log that was opened above its target is limited without the delay. */
  private long maxUnlimitedBytes = Long.MAX_VALUE;

  /**
   * Returns the new limit.
   *
   * @param writtenBytes the growth of the log since the last call; 0 if it has no new change
   */
  long updateLimit(long nowNs, long logBytes, long spareBytes, long writtenBytes) {
    long targetBytes = getTargetBytes(logBytes, spareBytes);
    if (targetBytes >= logBytes || !hasSample) {
      lastSufficientNs = nowNs;
    }
    if (!isLimiting) {
      deferredBytes += writtenBytes;
    }
    long growthBytes = Math.max(0, logBytes - sampledLogBytes);
    sampledLogBytes = logBytes;
    hasSample = true;
    if (spareBytes >= logBytes / 2) {
      // A log at its limit exceeds the target by the expired segments that await deletion.
      maxUnlimitedBytes = Math.min(maxUnlimitedBytes, logBytes + spareBytes / 4);
    }
    hasLimit |=
        targetBytes >= logBytes || logBytes > maxUnlimitedBytes || hasLastingShortage(nowNs);
    if (!hasLimit) {
      // The replica was opened during a shortage of unknown duration.
      return Long.MAX_VALUE;
    }
    long baseBytes = isLimiting ? limitBytes : Math.max(limitBytes, logBytes);
    if (hasLastingShortage(nowNs)) {
      baseBytes = Math.min(baseBytes, logBytes);
      if (appliesDeferredBytes(nowNs, spareBytes)) {
        baseBytes -= SHRINK_FACTOR * deferredBytes;
        deferredBytes = 0;
        if (isLimiting && !wasLimitingAboveReserve) {
          // Only the deferred bytes expire changes, not the deletes that follow them.
          baseBytes += growthBytes;
        }
      }
    }
    limitBytes = Math.max(targetBytes, baseBytes - SHRINK_FACTOR * writtenBytes);
    isLimiting = limitBytes < logBytes;
    if (spareBytes > 0) {
      wasLimitingAboveReserve = isLimiting;
    }
    if (limitBytes == targetBytes || targetBytes >= logBytes) {
      deferredBytes = 0;
    }
    return limitBytes;
  }

  /** Like {@link #updateLimit}, but no growth of the log counts, and the limit expires nothing. */
  void suspendLimit(long nowNs, long logBytes, long spareBytes) {
    isLimiting = false;
    updateLimit(nowNs, logBytes, spareBytes, 0);
  }

  /** Records that the disk's space is unknown. That time is no part of a shortage. */
  void skipSample() {
    isLimiting = false;
    hasSample = false;
    maxUnlimitedBytes = Long.MAX_VALUE;
  }

  /** Returns the size above which a log is short of space. */
  static long getTargetBytes(long logBytes, long spareBytes) {
    return (logBytes + spareBytes) / AVAILABLE_BYTES_PER_LOG_BYTE;
  }

  /** Returns whether the last limit was below the log's size, and the next one continues it. */
  boolean isLimiting() {
    return isLimiting;
  }

  /** Returns whether {@link #updateLimit} would subtract the deferred bytes from the limit. */
  boolean appliesDeferredBytes(long nowNs, long spareBytes) {
    return spareBytes == 0 && hasLastingShortage(nowNs);
  }

  long getDeferredBytes() {
    return deferredBytes;
  }

  void setDeferredBytes(long deferredBytes) {
    this.deferredBytes = deferredBytes;
  }

  boolean hasLastingShortage(long nowNs) {
    return hasSample && nowNs - lastSufficientNs >= SHORTAGE_DELAY_NS;
  }
}
