package io.raftgraph.cypher.execution;

import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import java.util.List;
import java.util.Map;

/**
 * A vertex, an edge or a path in a result, with the properties that Cypher shows. A deleted element
 * has none.
 */
public sealed interface ResultElement {
  record ResultVertex(VertexId id, List<String> labels, Map<String, Object> properties)
      implements ResultElement {}

  record ResultEdge(EdgeId id, Map<String, Object> properties) implements ResultElement {}

  record ResultPath(List<ResultVertex> vertices, List<ResultEdge> edges) implements ResultElement {}
}
