package io.raftgraph.graph.store;

import java.util.Comparator;

/** Describes the edges of one vertex that have the same direction and label. */
public record EdgeList(EdgeDirection direction, Slice label, long degree) {
  static final Comparator<EdgeList> ORDER =
      Comparator.comparing(EdgeList::direction).thenComparing(EdgeList::label);
}
