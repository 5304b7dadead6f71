package io.raftgraph.bulk.lookup;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** A map of longs in a temporary file. Reads are thread-safe while no thread writes. */
final class MappedLongMap implements AutoCloseable {
  private Arena arena = Arena.ofShared();
  private long slotCount = 1 << 10;
  private long size;

  /** A linear-probing table of keys and values. An empty slot has the value 0. */
  private MemorySegment slots = TemporaryFiles.mapLongs(2 * slotCount, arena);

  /** Returns 0 if {@code key} is absent. */
  long getValue(long key) {
    return slots.getAtIndex(JAVA_LONG, findKeyIndex(key) + 1);
  }

  /**
   * Adds {@code amount} to the value of {@code key}, and returns the previous value. The value of a
   * present key must not become 0.
   */
  long getAndAdd(long key, long amount) {
    long index = findKeyIndex(key);
    long previous = slots.getAtIndex(JAVA_LONG, index + 1);
    slots.setAtIndex(JAVA_LONG, index, key);
    slots.setAtIndex(JAVA_LONG, index + 1, previous + amount);
    if (previous == 0 && ++size > slotCount / 4 * 3) {
      doubleCapacity();
    }
    return previous;
  }

  @Override
  public void close() {
    arena.close();
  }

  private long findKeyIndex(long key) {
    long slot = (key * 0x9E3779B97F4A7C15L) >>> Long.numberOfLeadingZeros(slotCount - 1);
    while (slots.getAtIndex(JAVA_LONG, 2 * slot + 1) != 0
        && slots.getAtIndex(JAVA_LONG, 2 * slot) != key) {
      slot = (slot + 1) & (slotCount - 1);
    }
    return 2 * slot;
  }

  @SuppressWarnings("MustBeClosedChecker") // close() closes the new arena.
  private void doubleCapacity() {
    MemorySegment oldSlots = slots;
    Arena oldArena = arena;
    try (oldArena) {
      arena = Arena.ofShared();
      slotCount *= 2;
      slots = TemporaryFiles.mapLongs(2 * slotCount, arena);
      size = 0;
      for (long index = 0; index < slotCount; index += 2) {
        long value = oldSlots.getAtIndex(JAVA_LONG, index + 1);
        if (value != 0) {
          getAndAdd(oldSlots.getAtIndex(JAVA_LONG, index), value);
        }
      }
    }
  }
}
