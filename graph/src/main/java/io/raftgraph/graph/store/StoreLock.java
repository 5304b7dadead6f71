package io.raftgraph.graph.store;

import java.util.concurrent.locks.StampedLock;
import org.agrona.concurrent.BusySpinIdleStrategy;

/**
 * Excludes the readers of other threads while the owner of a {@link GraphStore} changes it. A
 * waiting writer has preference, so the read lock is not reentrant.
 */
final class StoreLock {
  /** About 30 µs, which exceeds a usual critical section and the cost of parking a thread. */
  private static final int MAX_SPIN_COUNT = 1500;

  private final StampedLock lock = new StampedLock();
  private int writeDepth;

  /** {@link StampedLock#tryReadLock} ignores a waiting writer, so readers test this first. */
  private volatile boolean isWriterWaiting;

  /** Called by the owner. Reentrant. */
  void lockWrite() {
    if (writeDepth++ == 0 && lock.tryWriteLock() == 0) {
      isWriterWaiting = true;
      awaitWriteLock();
      isWriterWaiting = false;
    }
  }

  /** Called by the owner. Returns 0 if it does not hold the lock. */
  int getWriteDepth() {
    return writeDepth;
  }

  /** Returns whether the owner holds the lock or waits for it. */
  boolean hasWriter() {
    return isWriterWaiting || lock.isWriteLocked();
  }

  void unlockWrite() {
    if (--writeDepth == 0) {
      lock.tryUnlockWrite();
    }
  }

  /** Returns false if the wait and the update of the owner together take long. Never parks. */
  boolean tryLockRead() {
    for (int spinCount = 0; isWriterWaiting || lock.tryReadLock() == 0; spinCount++) {
      if (spinCount == 2 * MAX_SPIN_COUNT) {
        return false;
      }
      BusySpinIdleStrategy.INSTANCE.idle();
    }
    return true;
  }

  void unlockRead() {
    lock.tryUnlockRead();
  }

  private void awaitWriteLock() {
    for (int spinCount = 0; spinCount < MAX_SPIN_COUNT; spinCount++) {
      if (lock.tryWriteLock() != 0) {
        return;
      }
      BusySpinIdleStrategy.INSTANCE.idle();
    }
    lock.writeLock();
  }
}
