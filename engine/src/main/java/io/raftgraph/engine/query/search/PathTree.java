package io.raftgraph.engine.query.search;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryBudget;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.graph.traversal.EdgePosition;
import io.raftgraph.protocol.v1.GraphPath;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The partial paths of a {@link PathSearch}, which share their prefixes. */
final class PathTree {
  /**
   * The end of one path.
   *
   * @param vertexIndex the index of the end vertex in {@link #getVertices}
   * @param edgeOffset the offset of the last edge's copy
   */
  record Node(
      @Nullable Node parent,
      int vertexIndex,
      int edgeOffset,
      long firstTimestampMs,
      long lastTimestampMs) {
    boolean containsVertex(int otherVertexIndex) {
      return vertexIndex == otherVertexIndex
          || (parent != null && parent.containsVertex(otherVertexIndex));
    }
  }

  /** The empty path at the start vertex. */
  static final Node ROOT = new Node(null, 0, 0, 0, 0);

  private static final long NODE_BYTES = 56;
  private static final int INITIAL_VERTEX_COUNT = 48;
  private static final int INITIAL_EDGE_BYTES = 2048;

  private final QueryBudget budget;
  private final SliceTable vertices;
  private final WireWriter edges;
  private final EdgeListReader edgeReader = new EdgeListReader();

  private final boolean storesEdges;

  /** Creates a tree. Unless it {@code storesEdges}, it cannot compare or write them. */
  PathTree(QueryExecution execution, Slice start, boolean storesEdges) {
    this.storesEdges = storesEdges;
    this.budget = execution.getBudget();
    this.vertices = budget.createTable(INITIAL_VERTEX_COUNT);
    vertices.add(start);
    this.edges = new WireWriter(storesEdges ? INITIAL_EDGE_BYTES : 0);
  }

  /** Returns all vertices that were reached; the start has index 0. */
  SliceTable getVertices() {
    return vertices;
  }

  Node extendPath(Node parent, EdgeListReader edge, int neighborIndex) {
    int edgeOffset = edges.size();
    if (storesEdges) {
      edge.copyTo(edges);
    }
    budget.addMemory(NODE_BYTES + edges.size() - edgeOffset);
    long timestampMs = edge.getTimestampMs();
    long firstTimestampMs = parent.parent() == null ? timestampMs : parent.firstTimestampMs();
    return new Node(parent, neighborIndex, edgeOffset, firstTimestampMs, timestampMs);
  }

  /**
   * Returns whether {@code edge}, which leads to the previous vertex, is the last edge of {@code
   * path}.
   */
  boolean isLastEdge(Node path, EdgeListReader edge) {
    edgeReader.openCopy(edges, path.edgeOffset());
    EdgePosition forward = edgeReader.getPosition();
    EdgePosition backward = edge.getPosition();
    return forward.direction() != backward.direction()
        && forward.label().equals(backward.label())
        && forward.key().equals(backward.key());
  }

  /** Appends {@code path} as the fields of a {@link GraphPath}. */
  void writePath(Node path, WireWriter output) {
    Node parent = path.parent();
    if (parent != null) {
      writePath(parent, output);
      edgeReader.openCopy(edges, path.edgeOffset());
      edgeReader.writeEdgeField(
          vertices.get(parent.vertexIndex()), GraphPath.EDGES_FIELD_NUMBER, output);
    }
    vertices.get(path.vertexIndex()).writeField(output, GraphPath.VERTICES_FIELD_NUMBER);
  }

  /**
   * Continues a {@link GraphPath} that has reached the end of {@code path} to this tree's start.
   */
  void writeReturnPath(Node path, WireWriter output) {
    Node parent = path.parent();
    if (parent != null) {
      Slice vertex = vertices.get(parent.vertexIndex());
      edgeReader.openCopy(edges, path.edgeOffset());
      edgeReader.writeEdgeField(vertex, GraphPath.EDGES_FIELD_NUMBER, output);
      vertex.writeField(output, GraphPath.VERTICES_FIELD_NUMBER);
      writeReturnPath(parent, output);
    }
  }
}
