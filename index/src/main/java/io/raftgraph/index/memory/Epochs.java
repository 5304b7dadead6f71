package io.raftgraph.index.memory;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Epoch-based reclamation. A thread enters its {@link Guard} before it reads shared memory. A
 * writer first makes memory unreachable and then calls {@link #advanceEpoch}; it may free that
 * memory once {@link #getOldestEpoch} exceeds the result. Thread-safe, and nobody waits.
 *
 * <p>A scope is a shard, for the memory of its parts, or one of the constants.
 */
public final class Epochs {
  public static final int ALL_SCOPES = -1;
  public static final int DICTIONARY_SCOPE = -2;

  private static final long IDLE = Long.MAX_VALUE;
  private static final int PADDING_WORDS = NativeBytes.CACHE_LINE_BYTES / Long.BYTES;

  /** Protects one scope while it is entered. One thread at a time uses it. */
  public final class Guard implements AutoCloseable {
    private final int scope;

    /** Only the middle element is used, which so has a cache line to itself. */
    private final AtomicLongArray paddedEpoch = new AtomicLongArray(2 * PADDING_WORDS);

    private Guard(int scope) {
      this.scope = scope;
      exit();
    }

    public void enter() {
      // The volatile write precedes all reads of shared memory.
      paddedEpoch.set(PADDING_WORDS, currentEpoch.get());
    }

    public void exit() {
      paddedEpoch.setRelease(PADDING_WORDS, IDLE);
    }

    @Override
    public void close() {
      guards.remove(this);
    }
  }

  private final AtomicLong currentEpoch = new AtomicLong();
  private final List<Guard> guards = new CopyOnWriteArrayList<>();

  public Guard createGuard(int scope) {
    Guard guard = new Guard(scope);
    guards.add(guard);
    return guard;
  }

  /** Returns the last epoch in which a thread can have reached what is unreachable now. */
  public long advanceEpoch() {
    return currentEpoch.getAndIncrement();
  }

  /** Returns a lower bound of the epochs of the guards that protect {@code scope}, now or later. */
  public long getOldestEpoch(int scope) {
    long oldestEpoch = currentEpoch.get();
    for (Guard guard : guards) {
      if (guard.scope == scope || guard.scope == ALL_SCOPES) {
        oldestEpoch = Math.min(oldestEpoch, guard.paddedEpoch.get(PADDING_WORDS));
      }
    }
    return oldestEpoch;
  }
}
