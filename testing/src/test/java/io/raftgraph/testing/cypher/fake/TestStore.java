package io.raftgraph.testing.cypher.fake;

import io.raftgraph.cypher.graph.Graph;
import io.raftgraph.cypher.graph.IndexedProperty;
import io.raftgraph.cypher.graph.Vertex;
import io.raftgraph.cypher.value.Edge;
import java.util.Collection;
import java.util.Set;

/** A graph that tests can also inspect without Cypher. */
public interface TestStore {
  /** Returns the view of one transaction. */
  Graph openGraph();

  Collection<Vertex> getAllVertices();

  Collection<Edge> getAllEdges();

  default Set<IndexedProperty> getIndexedProperties() {
    return Set.of();
  }
}
