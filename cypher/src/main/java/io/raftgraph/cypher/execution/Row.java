package io.raftgraph.cypher.execution;

/**
 * The values of all slots. Whoever accepts a row owns it, and may assign to it. {@code group} is
 * the index of the pipeline's argument from which the row descends; it never decreases in a stream.
 */
record Row(Object[] slots, int group) {
  Row copy() {
    return new Row(slots.clone(), group);
  }

  Row copyWith(int slot, Object value) {
    Row copy = copy();
    copy.slots[slot] = value;
    return copy;
  }
}
