package io.raftgraph.testing.cypher.fake;

import io.raftgraph.cypher.graph.Graph;
import io.raftgraph.cypher.graph.Vertex;
import io.raftgraph.cypher.value.Edge;
import java.util.Collection;

/** A graph that tests can also inspect without Cypher. */
public interface TestStore {
  /** Returns the view of one transaction. */
  Graph openGraph();

  Collection<Vertex> getAllVertices();

  Collection<Edge> getAllEdges();
}
