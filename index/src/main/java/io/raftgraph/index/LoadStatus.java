package io.raftgraph.index;

/** The result of one step of loading a part. */
public enum LoadStatus {
  IN_PROGRESS,
  COMPLETE,
  /** The index {@link TraversalIndex#isFull is full}. The load can continue once it is not. */
  MEMORY_LIMIT
}
