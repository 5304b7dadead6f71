package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;

/** The {@link PropertyKeys} of one property from {@code start} to before {@code end}. */
public record PropertyKeyRange(Slice property, Slice start, Slice end) {
  /** The result refers to the bytes of {@code input}. */
  public static PropertyKeyRange decode(WireReader input) {
    return new PropertyKeyRange(
        new Slice().readDelimited(input),
        new Slice().readDelimited(input),
        new Slice().readDelimited(input));
  }

  public void encode(WireWriter output) {
    property.writeDelimited(output);
    start.writeDelimited(output);
    end.writeDelimited(output);
  }

  public boolean isEmpty() {
    return start.compareTo(end) >= 0;
  }

  /** Returns the keys that are also in {@code other}, which must have the same property. */
  public PropertyKeyRange intersect(PropertyKeyRange other) {
    return new PropertyKeyRange(
        property,
        start.compareTo(other.start) >= 0 ? start : other.start,
        end.compareTo(other.end) <= 0 ? end : other.end);
  }

  /** Returns whether {@link #end} is the successor of {@link #start}. */
  public boolean hasSingleKey() {
    int lastOffset = end.end() - 1;
    return end.length() == start.length() + 1
        && end.array()[lastOffset] == 0
        && Arrays.equals(
            start.array(), start.offset(), start.end(), end.array(), end.offset(), lastOffset);
  }
}
