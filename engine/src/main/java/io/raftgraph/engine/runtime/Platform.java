package io.raftgraph.engine.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import io.raftgraph.graph.memory.PageCache;
import io.raftgraph.storage.file.FileSystem;
import java.util.random.RandomGenerator;

/**
 * Everything nondeterministic that a node uses. The server and the simulator implement it.
 * Thread-safe.
 */
public interface Platform {
  /** Background thread pools. Tasks of one pool may run concurrently and in any order. */
  enum Pool {
    /** Short file operations that a request or the log waits for. */
    IO,
    /** Reads of uncached snapshot pages that a request waits for. */
    PAGES,
    /** Reads of whole snapshots into the page cache, which overlap with loading their replicas. */
    PRELOAD,
    /** Short steps of repair, scrubbing and retention, which must not queue behind long work. */
    MAINTENANCE,
    /**
     * Pages for an index that is not ready. They yield the CPU, so on a busy node they occupy all
     * threads of their pool.
     */
    INDEX_BUILD,
    /** Long work such as checkpoints and loading replicas. */
    BULK
  }

  /** Returns monotonic time, which is at least 0. */
  long getMonotonicTimeNs();

  /** Returns the time since the Unix epoch, which may jump in either direction. */
  long getWallTimeMs();

  /** Returns the share of their CPUs, from 0 to 1, that the node's loops have lately used. */
  default double getUtilization() {
    return 0;
  }

  /** Returns whether the node serves so many requests that throughput matters more than latency. */
  boolean isBusy();

  /** Returns whether the node is catching up, or its JVM is compiling hot code. */
  default boolean isWarmingUp() {
    return false;
  }

  /** Returns a new generator for use by one thread. */
  RandomGenerator createRandom();

  /** Returns a generator whose output cannot be predicted, for secrets. */
  RandomGenerator createSecureRandom();

  /** Returns the node's data directory. */
  FileSystem getFileSystem();

  /** Returns a directory of this node whose content ends with the machine's boot. */
  FileSystem getWitnessFileSystem();

  /** Returns the cache of the files that are mapped from {@link #getFileSystem}. */
  default PageCache getPageCache() {
    return PageCache.COMPLETE;
  }

  MeterRegistry getMeterRegistry();

  /**
   * Sends the first {@code length} bytes of {@code batch} to any loop of node {@code nodeId}, where
   * they are passed to {@link EngineLoop#receive}. Called on loop {@code loopIndex}, which reuses
   * the array afterwards. A batch may be lost, delayed or reordered, but is delivered at most once.
   *
   * @param isBulk whether to use the connection that is reserved for file transfers
   */
  void send(int loopIndex, int nodeId, boolean isBulk, byte[] batch, int length);

  /** Causes {@link EngineLoop#runCycle} of loop {@code loopIndex} to be called soon. */
  void wakeLoop(int loopIndex);

  /** Causes the write-ahead log's next group commit to run soon. */
  void wakeWalWriter();

  void runInBackground(Pool pool, Runnable task);

  /**
   * Runs {@code task}, which only frees native memory, so it may also run after the engine has
   * closed.
   */
  default void freeInBackground(Runnable task) {
    runInBackground(Pool.BULK, task);
  }

  /** Pauses the calling background task, to throttle it. */
  void pauseBackgroundTask(long durationNs);

  /**
   * Gives the CPU of the calling background task to a loop that waits for it. A loop that the task
   * has preempted otherwise waits until the kernel's next tick. Only latency depends on this; see
   * journal/catch-up-latency.md.
   */
  default void yieldBackgroundTask() {}

  /** Stops the node as a crash would, after a failure that it must not continue from. */
  void halt(Throwable cause);
}
