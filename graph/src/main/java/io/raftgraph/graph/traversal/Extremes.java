package io.raftgraph.graph.traversal;

/**
 * Keeps a minimum or maximum in {@link #SLOT_COUNT} elements of the caller's array, which start at
 * 0: the kind, then the bits. Among equal values it keeps an integer, and -0.0 counts as less than
 * 0.0. So the result does not depend on the order.
 */
final class Extremes {
  static final int SLOT_COUNT = 2;
  static final long KIND_NONE = 0;
  static final long KIND_INTEGER = 1;
  static final long KIND_DOUBLE = 2;

  private Extremes() {}

  static void addValue(long[] state, int slot, boolean isMinimum, long kind, long bits) {
    if (kind == KIND_NONE) {
      return;
    }
    int order =
        Numbers.compare(kind == KIND_DOUBLE, bits, state[slot] == KIND_DOUBLE, state[slot + 1]);
    if (order == 0 && kind == KIND_DOUBLE && state[slot] == KIND_DOUBLE) {
      order = Long.compare(bits, state[slot + 1]);
    }
    if (state[slot] == KIND_NONE
        || (order == 0 && kind == KIND_INTEGER)
        || (isMinimum ? order < 0 : order > 0)) {
      state[slot] = kind;
      state[slot + 1] = bits;
    }
  }
}
