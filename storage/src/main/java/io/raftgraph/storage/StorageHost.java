package io.raftgraph.storage;

/** The threads and the clock of the node that owns a {@link NodeStorage}. Thread-safe. */
public interface StorageHost {
  int getLoopCount();

  /** Returns the event loop that owns {@code shard}; fixed until the node stops. */
  int getLoopIndex(int shard);

  void runOnLoop(int loopIndex, Runnable task);

  /** Runs a task that blocks on file I/O. */
  void runInBackground(Runnable task);

  /** Runs a long task, which should yield its CPU to other threads. */
  default void runBulkTask(Runnable task) {
    runInBackground(task);
  }

  long getWallTimeMs();

  /**
   * Returns the epoch of {@code term}. The committed entries of two epochs may conflict. The
   * default is for logs that are never rebuilt.
   */
  default int getEpoch(long term) {
    return 0;
  }

  /** Causes the WAL thread to run its group commit loop soon. */
  void wakeWalWriter();

  /** Reports, on loop {@code loopIndex}, that its appends through {@code position} are durable. */
  void onDurable(int loopIndex, long position);

  /** Stops the node after an I/O failure. */
  void halt(Throwable cause);
}
