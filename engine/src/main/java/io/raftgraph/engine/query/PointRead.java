package io.raftgraph.engine.query;

import io.raftgraph.graph.traversal.GetEdgeOperator;
import io.raftgraph.graph.traversal.GetVertexOperator;
import io.raftgraph.graph.traversal.Projection;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.VertexId;
import java.util.List;

/** Answers a {@link GetRequest}. */
final class PointRead {
  private PointRead() {}

  static void start(QueryExecution execution, GetRequest request) {
    QueryValidator.validate(request);
    VertexId vertex = request.hasEdge() ? request.getEdge().getSource() : request.getVertex();
    Scatter scatter =
        new Scatter(
            execution,
            VertexLookup.createTable(execution, vertex),
            false,
            records -> {
              if (request.hasEdge()) {
                records.get(0).writeTo(execution.getResponse());
              } else {
                GetVertexOperator.writeGetResponse(records.get(0), execution.getResponse());
              }
              execution.respond();
            });
    List<String> propertyNames = Projection.selectNamedOrAll(request.getPropertiesList());
    if (request.hasEdge()) {
      GetEdgeOperator.writeParameters(request.getEdge(), propertyNames, scatter.getParameters());
    } else {
      GetVertexOperator.writeParameters(
          null, propertyNames, request.getIncludeDegrees(), scatter.getParameters());
    }
    scatter.start(Scatter.SHARD_OF_ITEM);
  }
}
