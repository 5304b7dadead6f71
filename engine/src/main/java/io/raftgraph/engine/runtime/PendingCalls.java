package io.raftgraph.engine.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered calls of one loop. A call's id holds its slot, and the due times are in an array
 * of their own, so neither a lookup nor a scan for timeouts touches another call.
 */
final class PendingCalls {
  private static final int SLOT_BITS = 24;
  private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;

  private final IntArrayList freeSlots = new IntArrayList();
  private @Nullable ShardCall[] calls = new ShardCall[16];
  private long[] dueTimesNs = new long[calls.length];

  /** The slots from here on are unused and not in {@link #freeSlots}. */
  private int slotLimit;

  private long nextSequence;

  /**
   * A random {@code firstSequence} keeps a reply to an earlier start of this node from matching a
   * call.
   */
  PendingCalls(long firstSequence) {
    nextSequence = firstSequence;
  }

  boolean isEmpty() {
    return slotLimit == 0;
  }

  /** Adds {@code call} and assigns its id. */
  void add(ShardCall call) {
    int slot = freeSlots.isEmpty() ? slotLimit++ : freeSlots.popInt();
    if (slot == calls.length) {
      calls = Arrays.copyOf(calls, 2 * Objects.checkIndex(slot, SLOT_MASK));
      dueTimesNs = Arrays.copyOf(dueTimesNs, calls.length);
    }
    calls[slot] = call;
    call.id = (nextSequence++ << SLOT_BITS) | slot;
  }

  @Nullable ShardCall find(long id) {
    ShardCall call = getSlot(id) < slotLimit ? calls[getSlot(id)] : null;
    return call != null && call.id == id ? call : null;
  }

  /** Removes {@code call}, which must be pending. */
  void remove(ShardCall call) {
    int slot = getSlot(call.id);
    calls[slot] = null;
    freeSlots.pushInt(slot);
    if (freeSlots.size() == slotLimit) {
      freeSlots.clear();
      slotLimit = 0;
    }
  }

  /** Sets when {@code call} is next retried, or fails if its deadline is earlier. */
  void setDueTime(ShardCall call, long timeNs) {
    dueTimesNs[getSlot(call.id)] = Math.min(timeNs, call.deadlineNs);
  }

  List<ShardCall> select(long maxDueTimeNs, Predicate<ShardCall> filter) {
    List<ShardCall> selectedCalls = new ArrayList<>();
    for (int slot = 0; slot < slotLimit; slot++) {
      ShardCall call = dueTimesNs[slot] <= maxDueTimeNs ? calls[slot] : null;
      if (call != null && filter.test(call)) {
        selectedCalls.add(call);
      }
    }
    return selectedCalls;
  }

  private static int getSlot(long id) {
    return (int) id & SLOT_MASK;
  }
}
