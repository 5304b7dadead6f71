package io.raftgraph.bolt.codec;

/** One buffer's part of a {@link MemoryPool}. Not thread-safe. */
public final class MemoryReservation {
  private final MemoryPool pool;
  private long byteCount;

  public MemoryReservation(MemoryPool pool) {
    this.pool = pool;
  }

  /** Adds {@code deltaBytes}, which may be negative, and returns false if the pool is exhausted. */
  public boolean addBytes(long deltaBytes) {
    byteCount += deltaBytes;
    return pool.resize(byteCount - deltaBytes, byteCount);
  }

  public long getByteCount() {
    return byteCount;
  }

  public void releaseAll() {
    addBytes(-byteCount);
  }
}
