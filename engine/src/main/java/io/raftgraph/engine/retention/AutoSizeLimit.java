package io.raftgraph.engine.retention;

/**
 * The value of {@code log.retention.size: auto} for one replica: a third of the space that is
 * available to its log.
 *
 * <p>Only new changes lower the retained size, so another program that fills the disk causes {@code
 * STORAGE_FULL} but expires no token.
 */
final class AutoSizeLimit {
  private static final int AVAILABLE_BYTES_PER_LOG_BYTE = 3;

  /** Above its target, the retained size falls by this many bytes for each new byte. */
  private static final int SHRINK_FACTOR = 2;

  private long retainedBytes = Long.MAX_VALUE;

  /**
   * Returns the new limit.
   *
   * @param writtenBytes the growth of the log since the last call; 0 if it has no new change
   */
  long updateLimit(long logBytes, long spareBytes, long writtenBytes) {
    long limitBytes =
        Math.max(
            (logBytes + spareBytes) / AVAILABLE_BYTES_PER_LOG_BYTE,
            Math.min(retainedBytes, logBytes) - SHRINK_FACTOR * writtenBytes);
    retainedBytes = limitBytes >= logBytes ? Long.MAX_VALUE : limitBytes;
    return limitBytes;
  }
}
