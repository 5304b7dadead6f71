package io.raftgraph.bolt.codec;

/** Bounds the memory of all connections. Thread-safe. */
@FunctionalInterface
public interface MemoryPool {
  /**
   * Records that a buffer changed from {@code oldBytes} to {@code newBytes}, and returns false if
   * the pool is then over its limit. The change is recorded in either case.
   */
  boolean resize(long oldBytes, long newBytes);
}
