package io.raftgraph.bench.check;

/** A set of up to {@link #MAX_SIZE} vertices whose latest additions can be undone. Reusable. */
final class VertexUnion {
  private static final int MAX_SIZE = 128;
  private static final int SLOT_BITS = 10;

  /** Open addressing. A slot holds a vertex plus 1, or 0. */
  private final int[] slots = new int[1 << SLOT_BITS];

  private final int[] usedSlots = new int[MAX_SIZE];
  private int size;

  int getSize() {
    return size;
  }

  /** Returns false if {@code vertex} was present. */
  boolean addVertex(int vertex) {
    int slot = (vertex * 0x9e3779b9) >>> (Integer.SIZE - SLOT_BITS);
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      if (slots[slot] == vertex + 1) {
        return false;
      }
    }
    slots[slot] = vertex + 1;
    usedSlots[size++] = slot;
    return true;
  }

  /** Removes the latest additions until {@code newSize} vertices remain. */
  void truncateTo(int newSize) {
    while (size > newSize) {
      slots[usedSlots[--size]] = 0;
    }
  }
}
