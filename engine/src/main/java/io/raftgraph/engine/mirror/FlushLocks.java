package io.raftgraph.engine.mirror;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Shared locks, by target shard, that delay a leader's answers to {@link InboundFlush}. Their
 * holders are about to add mirrors that those flushes must include.
 */
public final class FlushLocks {
  private static final class Lock {
    final List<Runnable> waiters = new ArrayList<>();
    int holderCount;
  }

  private final Map<Integer, Lock> locksByTarget = new HashMap<>();

  FlushLocks() {}

  /** Returns the release, which must run once, also if the leader's term has ended. */
  public Runnable acquireLock(int targetShard) {
    Lock lock = locksByTarget.computeIfAbsent(targetShard, _ -> new Lock());
    lock.holderCount++;
    return () -> {
      if (--lock.holderCount == 0) {
        locksByTarget.remove(targetShard);
        lock.waiters.forEach(Runnable::run);
      }
    };
  }

  boolean isLocked(int targetShard) {
    return locksByTarget.containsKey(targetShard);
  }

  void awaitRelease(int targetShard, Runnable onReleased) {
    Lock lock = locksByTarget.get(targetShard);
    if (lock == null) {
      onReleased.run();
    } else {
      lock.waiters.add(onReleased);
    }
  }
}
