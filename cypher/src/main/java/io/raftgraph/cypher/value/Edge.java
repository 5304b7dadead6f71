package io.raftgraph.cypher.value;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An edge as it was read. The transaction overlays its own writes, so expressions read properties
 * through it. Edges are equal if their identities and incarnations are.
 *
 * @param incarnation as in {@link VertexId}
 */
public record Edge(
    EdgeId id, long timestampMs, Map<String, Object> properties, long version, int incarnation) {
  public Edge(EdgeId id, long timestampMs, Map<String, Object> properties, long version) {
    this(id, timestampMs, properties, version, 0);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Edge edge && id.equals(edge.id) && incarnation == edge.incarnation;
  }

  @Override
  public int hashCode() {
    return id.hashCode();
  }
}
