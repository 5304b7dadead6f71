package io.raftgraph.engine.query.search;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.operator.EdgeDeduplicator;
import io.raftgraph.engine.query.operator.Expansion;
import io.raftgraph.engine.query.operator.Hop;
import io.raftgraph.engine.query.operator.VertexLookup;
import io.raftgraph.engine.query.request.QueryValidator;
import io.raftgraph.engine.query.result.VertexResults;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.graph.traversal.Projection;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.SubgraphResponse;

/** Answers a {@link SubgraphRequest} by a breadth-first search that expands each vertex once. */
public final class SubgraphSearch {
  private final QueryExecution execution;
  private final SubgraphRequest request;
  private final ExpandOutput output;
  private final SliceTable vertices;
  private final EdgeDeduplicator deduplicator;
  private final long maxVertexCount;
  private int hopCount;

  private SubgraphSearch(QueryExecution execution, SubgraphRequest request) {
    this.execution = execution;
    this.request = request;
    this.output =
        new ExpandOutput.Edges(Projection.selectNamedOrAll(request.getEdgePropertiesList()));

    this.vertices = VertexLookup.createTable(execution, request.getStart());
    this.deduplicator =
        new EdgeDeduplicator(
            execution.getBudget(), request.getStep().getDirection() == Direction.BOTH);
    this.maxVertexCount =
        request.hasMaxVertices()
            ? Integer.toUnsignedLong(request.getMaxVertices())
            : Long.MAX_VALUE;
  }

  public static void start(QueryExecution execution, SubgraphRequest request) {
    QueryValidator.validate(request);
    new SubgraphSearch(execution, request)
        .expandFrontier(VertexLookup.createTable(execution, request.getStart()));
  }

  private void expandFrontier(SliceTable frontier) {
    if (frontier.size() > 0 && hopCount++ < request.getMaxHops()) {
      Expansion.of(
              request.getStep(),
              output,
              hopCount == 1 ? Expansion.Input.START : Expansion.Input.VERTICES)
          .expand(execution, frontier, this::addEdges);
    } else {
      new VertexResults(execution, null, vertices, false)
          .start(
              VertexLookup.forProjection(
                  request.getIncludeVertexProperties(), request.getVertexPropertiesList()));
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
    if (vertices.size() == maxVertexCount && vertices.indexOf(edge.getNeighbor()) < 0) {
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
