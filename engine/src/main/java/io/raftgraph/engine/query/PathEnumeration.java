package io.raftgraph.engine.query;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.protocol.v1.GraphPath;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** Writes the PATHS of a traversal by a depth-first search over its completed hops. */
final class PathEnumeration {
  private final QueryExecution execution;
  private final List<Hop> hops;
  private final Predicate<Slice> isExcludedEnd;

  /** The current path: one reader per hop, of which those up to {@link #depth} are open. */
  private final EdgeListReader[] edges;

  private int startIndex = -1;
  private int depth = -1;

  PathEnumeration(QueryExecution execution, List<Hop> hops, Predicate<Slice> isExcludedEnd) {
    this.execution = execution;
    this.hops = hops;
    this.isExcludedEnd = isExcludedEnd;
    this.edges = new EdgeListReader[hops.size()];
    Arrays.setAll(edges, _ -> new EdgeListReader());
  }

  void start() {
    execution.repeat(this::advance, execution::respond);
  }

  private boolean advance() {
    if (depth < 0) {
      if (++startIndex == hops.getFirst().vertices().size()) {
        return false;
      }
      descend(startIndex);
    } else if (edges[depth].next()) {
      // The number of partial paths can be exponential even if none of them is completed.
      execution.getBudget().addExaminedEdges(1);
      Slice neighbor = edges[depth].getNeighbor();
      if (depth + 1 < hops.size()) {
        descend(hops.get(depth + 1).vertices().indexOf(neighbor));
      } else if (!isExcludedEnd.test(neighbor)) {
        writePath(execution.getResponse());
      }
    } else {
      depth--;
    }
    return true;
  }

  private void descend(int vertexIndex) {
    depth++;
    edges[depth].open(hops.get(depth).edgeLists().get(vertexIndex));
  }

  private void writePath(WireWriter response) {
    int start = response.beginDelimitedField(TraverseResponse.PATHS_FIELD_NUMBER);
    Slice vertex = hops.getFirst().vertices().get(startIndex);
    for (EdgeListReader edge : edges) {
      vertex.writeField(response, GraphPath.VERTICES_FIELD_NUMBER);
      edge.writeEdgeField(vertex, GraphPath.EDGES_FIELD_NUMBER, response);
      vertex = edge.getNeighbor();
    }
    vertex.writeField(response, GraphPath.VERTICES_FIELD_NUMBER);
    response.endDelimited(start);
  }
}
