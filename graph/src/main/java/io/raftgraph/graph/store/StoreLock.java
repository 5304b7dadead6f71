package io.raftgraph.graph.store;

import java.util.concurrent.locks.StampedLock;
import org.agrona.concurrent.BusySpinIdleStrategy;

/** Excludes the readers of other threads while the owner of a {@link GraphStore} changes it. */
final class StoreLock {
  /** About 30 µs, which exceeds a usual critical section and the cost of parking a thread. */
  private static final int MAX_SPIN_COUNT = 1500;

  private final StampedLock lock = new StampedLock();
  private int writeDepth;

  /** Called by the owner. Reentrant. */
  void lockWrite() {
    if (writeDepth++ > 0) {
      return;
    }
    for (int spinCount = 0; spinCount < MAX_SPIN_COUNT; spinCount++) {
      if (!lock.isReadLocked() && lock.tryWriteLock() != 0) {
        return;
      }
      BusySpinIdleStrategy.INSTANCE.idle();
    }
    lock.writeLock();
  }

  void unlockWrite() {
    if (--writeDepth == 0) {
      lock.tryUnlockWrite();
    }
  }

  /** Returns false if the owner holds the lock for long. Never parks. */
  boolean tryLockRead() {
    for (int spinCount = 0; lock.tryReadLock() == 0; spinCount++) {
      if (spinCount == MAX_SPIN_COUNT) {
        return false;
      }
      BusySpinIdleStrategy.INSTANCE.idle();
    }
    return true;
  }

  void unlockRead() {
    lock.tryUnlockRead();
  }
}
