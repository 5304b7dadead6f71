package io.raftgraph.engine.query.traversal;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.operator.EdgeDeduplicator;
import io.raftgraph.engine.query.operator.Hop;
import io.raftgraph.engine.query.result.ResultEdges;
import io.raftgraph.engine.query.result.ResultWriter;
import io.raftgraph.engine.query.result.VertexResults;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the requested result of a traversal from the edges of its last step, and responds. */
record TraversalResults(QueryExecution execution, TraversalPlan plan, SliceTable startVertices) {
  /**
   * Responds.
   *
   * @param hops by step and repetition; needed only for paths
   * @param mayRepeatEdges whether {@code allEdges} may visit an edge more than once
   */
  void respond(ResultEdges allEdges, List<List<Hop>> hops, boolean mayRepeatEdges) {
    ResultEdges edges = plan.request.getExcludeStart() ? excludeStart(allEdges) : allEdges;
    switch (plan.request.getResult()) {
      case VERTICES, COMMON_VERTICES -> collectVertices(edges);
      case EDGES -> respondWithEdges(edges, mayRepeatEdges);
      case PATHS, SIMPLE_PATHS -> new PathEnumeration(execution, plan, hops, startVertices).start();
      case AGGREGATES ->
          new Aggregation(execution, plan, startVertices, mayRepeatEdges).start(edges);
      case UNRECOGNIZED -> throw new IllegalStateException("result was not validated");
    }
  }

  /**
   * Responds with the vertices that all start vertices reach.
   *
   * @param startSets the bit set of the start vertices that reach each vertex
   * @param hopCounts the same vertices in the same order, with their {@code hops}
   */
  void respondWithCommonVertices(SliceTable startSets, @Nullable SliceTable hopCounts) {
    long allStartBits = -1L >>> (Long.SIZE - startVertices.size());
    SliceTable commonVertices = execution.getBudget().createTable(0);
    execution.forEachIndex(
        startSets.size(),
        index -> {
          if (startSets.getValue(index) == allStartBits) {
            commonVertices.putMinimum(
                startSets.get(index), hopCounts == null ? 0 : hopCounts.getValue(index));
          }
        },
        () -> respondWithVertices(commonVertices));
  }

  private ResultEdges excludeStart(ResultEdges edges) {
    return (visitor, next) ->
        edges.forEachEdge(
            (vertex, edge, startIndex, hopCount) -> {
              if (startVertices.indexOf(edge.getNeighbor()) < 0) {
                visitor.visitEdge(vertex, edge, startIndex, hopCount);
              }
            },
            next);
  }

  private void collectVertices(ResultEdges edges) {
    SliceTable hopCounts = execution.getBudget().createTable(0);
    if (plan.request.getResult() == TraverseRequest.Result.VERTICES) {
      edges.forEachEdge(
          (_, edge, _, hopCount) -> hopCounts.putMinimum(edge.getNeighbor(), hopCount),
          () -> respondWithVertices(hopCounts));
      return;
    }
    SliceTable startSets = execution.getBudget().createTable(0);
    edges.forEachEdge(
        (_, edge, startIndex, hopCount) -> {
          int index = hopCounts.putMinimum(edge.getNeighbor(), hopCount);
          long oldBits = startSets.add(edge.getNeighbor()) ? 0 : startSets.getValue(index);
          startSets.setValue(index, oldBits | (1L << startIndex));
        },
        () -> respondWithCommonVertices(startSets, hopCounts));
  }

  private void respondWithVertices(SliceTable hopCounts) {
    new VertexResults(execution, plan.selection, hopCounts, plan.hasHopRange)
        .start(plan.vertexLookup);
  }

  private void respondWithEdges(ResultEdges edges, boolean mayRepeatEdges) {
    EdgeDeduplicator deduplicator = new EdgeDeduplicator(execution.getBudget(), mayRepeatEdges);
    ResultWriter writer =
        new ResultWriter(execution, TraverseResponse.EDGES_FIELD_NUMBER, plan.selection);
    WireWriter response = execution.getResponse();
    edges.forEachEdge(
        (vertex, edge, _, _) -> {
          if (deduplicator.addEdge(vertex, edge)) {
            int fieldOffset = response.size();
            edge.writeEdgeField(vertex, TraverseResponse.EDGES_FIELD_NUMBER, response);
            writer.selectElement(fieldOffset);
          }
        },
        writer);
  }
}
