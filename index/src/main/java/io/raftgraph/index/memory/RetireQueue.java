package io.raftgraph.index.memory;

import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayQueue;

/** Holds non-negative items until no reader of one scope can reach them. Not thread-safe. */
public final class RetireQueue {
  /** A queue that has held more items is replaced when it is empty. */
  private static final int MAX_RETAINED_CAPACITY = 1 << 14;

  private final Epochs epochs;
  private final int scope;
  private final LongConsumer reclaimer;

  private LongArrayQueue items = new LongArrayQueue();

  /** For each sealed batch of {@link #items}: its epoch, and then its size. */
  private LongArrayQueue batches = new LongArrayQueue();

  private int unsealedCount;

  /** The first items, whose batch has left {@link #batches}. */
  private long reclaimableCount;

  /** {@code reclaimer} gets the items in order, and may add more. */
  public RetireQueue(Epochs epochs, int scope, LongConsumer reclaimer) {
    this.epochs = epochs;
    this.scope = scope;
    this.reclaimer = reclaimer;
  }

  public void addItem(long item) {
    items.addLong(item);
    unsealedCount++;
  }

  public int getItemCount() {
    return items.size();
  }

  /** Declares that no reader that begins from now on can reach the items added so far. */
  public void sealItems() {
    if (unsealedCount > 0) {
      batches.addLong(epochs.advanceEpoch());
      batches.addLong(unsealedCount);
      unsealedCount = 0;
    }
  }

  /** Reclaims up to {@code maxCount} sealed items, and returns how many it has reclaimed. */
  public int reclaimItems(int maxCount) {
    if (items.isEmpty()) {
      return 0;
    }
    long oldestEpoch = epochs.getOldestEpoch(scope);
    while (!batches.isEmpty() && batches.peekLong() < oldestEpoch) {
      batches.pollLong();
      reclaimableCount += batches.pollLong();
    }
    int count = (int) Math.min(maxCount, reclaimableCount);
    reclaimableCount -= count;
    for (int index = 0; index < count; index++) {
      reclaimer.accept(items.pollLong());
    }
    if (items.isEmpty() && items.capacity() > MAX_RETAINED_CAPACITY) {
      items = new LongArrayQueue();
      batches = new LongArrayQueue();
    }
    return count;
  }
}
