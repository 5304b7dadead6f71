package io.raftgraph.engine.query.operator;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryBudget;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.scatter.Records;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.protocol.v1.TraverseResponse;
import org.jspecify.annotations.Nullable;

/**
 * The result of an {@link Expansion}: the selected edges of each of {@code vertices}.
 *
 * @param neighborFilter present if the coordinator filtered the edges
 */
public record Hop(SliceTable vertices, Records edgeLists, @Nullable NeighborFilter neighborFilter) {
  public interface EdgeVisitor {
    /**
     * Visits the current edge of {@code edge}, which belongs to the vertex at {@code vertexIndex}.
     */
    void visitEdge(int vertexIndex, EdgeListReader edge);
  }

  /** Sets {@code truncated} and {@code missing_start}. The limit of a page does not truncate. */
  public void reportStatuses(QueryExecution execution, boolean limitTruncates) {
    for (int index = 0; index < vertices.size(); index++) {
      byte status = EdgeListReader.getStatus(edgeLists.get(index));
      if (status == EdgeListReader.MISSING) {
        vertices
            .get(index)
            .writeField(execution.getResponse(), TraverseResponse.MISSING_START_FIELD_NUMBER);
      } else if (status == EdgeListReader.SKIPPED
          || (status == EdgeListReader.LIMITED && limitTruncates)) {
        execution.markTruncated();
      }
    }
  }

  public boolean hasEdges() {
    // A record without edges is one status byte.
    return edgeLists.getByteCount() > vertices.size();
  }

  /** Visits all edges by vertex and in edge order, in slices, and then runs {@code next}. */
  public void forEachEdge(QueryExecution execution, EdgeVisitor visitor, Runnable next) {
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
  public SliceTable createNeighborTable(QueryBudget budget) {
    return budget.createTable(edgeLists.getByteCount() / SliceTable.TYPICAL_KEY_BYTES + 1);
  }

  public void releaseBuffers(QueryBudget budget) {
    budget.releaseTable(vertices);
    releaseEdges(budget);
  }

  public void releaseEdges(QueryBudget budget) {
    edgeLists.release(budget);
    if (neighborFilter != null) {
      neighborFilter.releaseBuffers(budget);
    }
  }
}
