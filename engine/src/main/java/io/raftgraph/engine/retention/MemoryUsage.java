package io.raftgraph.engine.retention;

/** The native memory of a node's replicas, and {@code memory.limit}. Thread-safe. */
public interface MemoryUsage {
  long getUsedBytes();

  long getLimitBytes();

  default boolean isExceeded() {
    return getUsedBytes() > getLimitBytes();
  }

  /**
   * Returns whether a quarter of the limit stays free if the usage grows by {@code growthBytes}.
   */
  default boolean hasHeadroom(long growthBytes) {
    return getUsedBytes() + growthBytes <= getLimitBytes() - getLimitBytes() / 4;
  }
}
