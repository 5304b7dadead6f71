package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;

/**
 * Appends each distinct neighbor to a record once, as an edge without details. Its hash table
 * refers to those bytes, so it needs only 12 to 24 further bytes per neighbor. Reusable.
 */
final class DistinctNeighbors {
  private static final int INITIAL_CAPACITY = 32;

  private final Slice stored = new Slice();

  /** By neighbor index: its offset in the output. */
  private int[] offsets = new int[INITIAL_CAPACITY];

  /** Open addressing: a neighbor's index + 1, or 0. */
  private int[] slots = new int[2 * INITIAL_CAPACITY];

  private int size;

  void clear() {
    if (size > 0) {
      size = 0;
      offsets = new int[INITIAL_CAPACITY];
      slots = new int[2 * INITIAL_CAPACITY];
    }
  }

  int size() {
    return size;
  }

  long getMemoryBytes() {
    return ((long) offsets.length + slots.length) * Integer.BYTES;
  }

  /** Returns the index of {@code neighbor}, after appending it to {@code output} if it is new. */
  int intern(Slice neighbor, WireWriter output) {
    if (size == offsets.length) {
      growTable(output.array());
    }
    int slot = findSlot(neighbor, output.array());
    if (slots[slot] == 0) {
      offsets[size] = output.size();
      slots[slot] = ++size;
      neighbor.writeDelimited(output);
      output.writeByte(0);
    }
    return slots[slot] - 1;
  }

  private int findSlot(Slice neighbor, byte[] output) {
    int slot = neighbor.hashCode() & (slots.length - 1);
    while (slots[slot] != 0
        && !Varints.wrapDelimited(output, offsets[slots[slot] - 1], stored).equals(neighbor)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private void growTable(byte[] output) {
    offsets = Arrays.copyOf(offsets, 2 * size);
    slots = new int[4 * size];
    Slice neighbor = new Slice();
    for (int index = 0; index < size; index++) {
      slots[findSlot(Varints.wrapDelimited(output, offsets[index], neighbor), output)] = index + 1;
    }
  }
}
