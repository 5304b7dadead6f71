package io.raftgraph.engine.query.search;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.operator.EdgeDeduplicator;
import io.raftgraph.engine.query.operator.Hop;
import io.raftgraph.engine.query.operator.VertexLookup;
import io.raftgraph.engine.query.result.VertexResults;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.SubgraphResponse;

/** Answers a {@link SubgraphRequest} by a breadth-first search that expands each vertex once. */
final class SubgraphSearch {
  private final QueryExecution execution;
  private final SubgraphPlan plan;
  private final SliceTable vertices;
  private final EdgeDeduplicator deduplicator;
  private int hopCount;

  SubgraphSearch(QueryExecution execution, SubgraphPlan plan, Slice start) {
    this.execution = execution;
    this.plan = plan;
    this.vertices = VertexLookup.createTable(execution, start);
    this.deduplicator =
        new EdgeDeduplicator(
            execution.getBudget(), plan.getRequest().getStep().getDirection() == Direction.BOTH);
  }

  void expandFrontier(SliceTable frontier) {
    if (frontier.size() > 0 && hopCount++ < plan.getRequest().getMaxHops()) {
      (hopCount == 1 ? plan.firstHop : plan.laterHop).expand(execution, frontier, this::addEdges);
    } else {
      new VertexResults(execution, null, vertices, false).start(plan.vertexLookup);
    }
  }

  private void addEdges(Hop hop) {
    SliceTable frontier = hop.createNeighborTable(execution.getBudget());
    hop.forEachEdge(
        execution,
        (vertexIndex, edge) -> addEdge(hop.vertices().get(vertexIndex), edge, frontier),
        () -> {
          hop.releaseBuffers(execution.getBudget());
          expandFrontier(frontier);
        });
  }

  private void addEdge(Slice vertex, EdgeListReader edge, SliceTable frontier) {
    if (vertices.size() == plan.getMaxVertexCount() && vertices.indexOf(edge.getNeighbor()) < 0) {
      execution.markTruncated();
      return;
    }
    if (vertices.add(edge.getNeighbor())) {
      frontier.add(edge.getNeighbor());
    }
    if (deduplicator.addEdge(vertex, edge)) {
      edge.writeEdgeField(vertex, SubgraphResponse.EDGES_FIELD_NUMBER, execution.getResponse());
    }
  }
}
