package io.raftgraph.server.api;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes of large requests that are still being received, over all connections of a node.
 * Admission control sees a request only when it is complete. Thread-safe.
 */
public final class ReceiveBudget {
  /** Smaller requests are not counted, so they cost no atomic operation and are never refused. */
  private static final int FREE_BYTES_PER_REQUEST = 64 << 10;

  private final long maxBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public ReceiveBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /**
   * Records that the received part of a request grew from {@code oldSize} to {@code newSize} bytes.
   *
   * @return false if the request must be refused, and then be released
   */
  public boolean reserve(long oldSize, long newSize) {
    long growth = getCountedBytes(newSize) - getCountedBytes(oldSize);
    return growth == 0 || usedBytes.addAndGet(growth) <= maxBytes;
  }

  /** Releases a request whose last reserved size was {@code size}. */
  public void release(long size) {
    if (size > FREE_BYTES_PER_REQUEST) {
      usedBytes.addAndGet(-getCountedBytes(size));
    }
  }

  private static long getCountedBytes(long size) {
    return Math.max(0, size - FREE_BYTES_PER_REQUEST);
  }
}
