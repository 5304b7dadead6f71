package io.raftgraph.engine.query.index.operator;

/** The selected edges of each vertex of a table, as ranges of the read's {@link EdgeColumns}. */
public final class IndexHop {
  private final LongTable vertices;

  /** The first edge of each vertex, and then the end of the last one's. */
  private final int[] firstEdges;

  IndexHop(LongTable vertices, int[] firstEdges) {
    this.vertices = vertices;
    this.firstEdges = firstEdges;
  }

  public LongTable getVertices() {
    return vertices;
  }

  public int getFirstEdge(int vertexIndex) {
    return firstEdges[vertexIndex];
  }

  public int getEndEdge(int vertexIndex) {
    return firstEdges[vertexIndex + 1];
  }

  public int getFirstEdge() {
    return firstEdges[0];
  }

  public int getEndEdge() {
    return firstEdges[firstEdges.length - 1];
  }
}
