package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.Slice;

/** The values of {@code property} from {@code min} to {@code max}, both inclusive. */
public record IntegerRange(Slice property, long min, long max) {
  public boolean contains(long value) {
    return value >= min && value <= max;
  }
}
