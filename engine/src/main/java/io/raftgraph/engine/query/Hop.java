package io.raftgraph.engine.query;

import io.raftgraph.graph.traversal.EdgeListReader;

/** The result of an {@link Expansion}: the selected edges of each of {@code vertices}. */
record Hop(SliceTable vertices, Records edgeLists) {
  interface EdgeVisitor {
    /**
     * Visits the current edge of {@code edge}, which belongs to the vertex at {@code vertexIndex}.
     */
    void visitEdge(int vertexIndex, EdgeListReader edge);
  }

  /** Returns whether a limit dropped a match, or {@code max_degree} skipped a vertex. */
  boolean isTruncated() {
    for (int index = 0; index < vertices.size(); index++) {
      byte status = EdgeListReader.getStatus(edgeLists.get(index));
      if (status == EdgeListReader.LIMITED || status == EdgeListReader.SKIPPED) {
        return true;
      }
    }
    return false;
  }

  boolean hasEdges() {
    // A record without edges is one status byte.
    return edgeLists.getByteCount() > vertices.size();
  }

  /** Visits all edges by vertex and in edge order, in slices, and then runs {@code next}. */
  void forEachEdge(QueryExecution execution, EdgeVisitor visitor, Runnable next) {
    execution.runSlices(
        new QueryExecution.SlicedWork() {
          private final EdgeListReader edge = new EdgeListReader();
          private int vertexIndex = -1;

          @Override
          public boolean runSlice(int maxCount) {
            for (int count = maxCount; count > 0 && !execution.isResponseTooLarge(); count--) {
              if (edge.next()) {
                visitor.visitEdge(vertexIndex, edge);
              } else if (++vertexIndex < vertices.size()) {
                edge.open(edgeLists.get(vertexIndex));
              } else {
                return false;
              }
            }
            return true;
          }
        },
        next);
  }

  /** Returns a new table with room for the neighbors. */
  SliceTable createNeighborTable(QueryBudget budget) {
    return budget.createTable(edgeLists.getByteCount() / SliceTable.TYPICAL_KEY_BYTES + 1);
  }

  void releaseBuffers(QueryBudget budget) {
    budget.releaseTable(vertices);
    edgeLists.release(budget);
  }
}
