package io.raftgraph.engine.query.limit;

import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;

/**
 * Bounds the memory of all reads on one loop, as coordinator and as shard. The last quarter is
 * reserved for small reads, so that large ones cannot cause their refusal.
 */
public final class QueryMemory {
  /** A read is small if it needs at most this fraction of the memory. */
  private static final int SMALL_READ_DIVISOR = 512;

  private final long maxBytes;
  private long usedBytes;

  public QueryMemory(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  public boolean isSmallRead(long byteCount) {
    return byteCount <= maxBytes / SMALL_READ_DIVISOR;
  }

  /**
   * Changes one read's reservation from {@code oldBytes} to {@code newBytes}, and returns the
   * latter.
   *
   * @throws RaftGraphException with OVERLOADED if it cannot grow; the old reservation then remains
   */
  public long resizeReservation(long oldBytes, long newBytes) {
    long newUsedBytes = usedBytes - oldBytes + newBytes;
    long allowedBytes = isSmallRead(newBytes) ? maxBytes : maxBytes - maxBytes / 4;
    if (newBytes > oldBytes && newUsedBytes > allowedBytes) {
      throw new RaftGraphException(
          ErrorCode.OVERLOADED,
          "concurrent reads exhaust query.loop_memory (" + maxBytes + " bytes); retry later");
    }
    usedBytes = newUsedBytes;
    return newBytes;
  }
}
