package io.raftgraph.graph.mutation;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;

/** A reusable cursor over a canonical {@code PropertyMap} that decodes no values. */
final class PropertyNameCursor {
  /** The current property with its tag and length, which is also a map of that one property. */
  final Slice field = new Slice();

  final Slice name = new Slice();

  private final WireReader input = new WireReader();

  /** Positions this cursor before the first property of {@code properties}. */
  PropertyNameCursor wrap(Slice properties) {
    input.wrap(properties.array(), properties.offset(), properties.length());
    return this;
  }

  boolean next() {
    if (!input.hasRemaining()) {
      return false;
    }
    int start = input.skip(1);
    int end = input.readVarint32() + input.position();
    input.skip(1);
    name.readDelimited(input);
    input.skip(end - input.position());
    field.wrap(input.array(), start, end - start);
    return true;
  }

  /** Returns false if the property stands for the removal of its name. */
  boolean hasValue() {
    return name.end() < field.end();
  }
}
