package io.raftgraph.cypher.value;

import java.util.ArrayList;
import java.util.List;

/** A path: {@code edges.get(i)} connects {@code vertices.get(i)} and the next vertex. */
public record GraphPath(List<VertexId> vertices, List<Edge> edges) {
  public static GraphPath of(VertexId start, List<Edge> edges) {
    List<VertexId> vertices = new ArrayList<>(edges.size() + 1);
    vertices.add(start);
    for (Edge edge : edges) {
      vertices.add(edge.id().getNeighbor(vertices.getLast()));
    }
    return new GraphPath(vertices, edges);
  }

  /** Returns the vertices and edges in the order of the path. */
  public List<Object> getElements() {
    List<Object> elements = new ArrayList<>();
    elements.add(vertices.getFirst());
    for (int i = 0; i < edges.size(); i++) {
      elements.add(edges.get(i));
      elements.add(vertices.get(i + 1));
    }
    return elements;
  }
}
