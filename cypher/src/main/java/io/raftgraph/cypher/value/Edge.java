package io.raftgraph.cypher.value;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An edge as it was read. The transaction overlays its own writes, so expressions read properties
 * through it. Edges are equal if their identities are.
 */
public record Edge(EdgeId id, long timestampMs, Map<String, Object> properties, long version) {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Edge edge && id.equals(edge.id);
  }

  @Override
  public int hashCode() {
    return id.hashCode();
  }
}
