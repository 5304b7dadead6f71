package io.raftgraph.cypher.value;

import java.util.Comparator;

/** The identity of an edge. */
public record EdgeId(VertexId source, String label, VertexId target, String key)
    implements Comparable<EdgeId> {
  private static final Comparator<EdgeId> ORDER =
      Comparator.comparing(EdgeId::source)
          .thenComparing(EdgeId::label, Comparisons::compareStrings)
          .thenComparing(EdgeId::target)
          .thenComparing(EdgeId::key, Comparisons::compareStrings);

  /** Returns the endpoint opposite {@code endpoint}. */
  public VertexId getNeighbor(VertexId endpoint) {
    return source.equals(endpoint) ? target : source;
  }

  /** Returns whether the edge has {@code direction}, seen from {@code vertex}. */
  public boolean isIncidentTo(VertexId vertex, Direction direction) {
    return (direction != Direction.IN && source.equals(vertex))
        || (direction != Direction.OUT && target.equals(vertex));
  }

  @Override
  public int compareTo(EdgeId other) {
    return ORDER.compare(this, other);
  }
}
