package io.raftgraph.engine.query;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.operator.VertexLookup;
import io.raftgraph.engine.query.request.QueryValidator;
import io.raftgraph.engine.query.scatter.Scatter;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.GetEdgeOperator;
import io.raftgraph.graph.traversal.GetVertexOperator;
import io.raftgraph.graph.traversal.Projection;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;

/** Answers a {@link GetRequest}. */
final class PointRead {
  private PointRead() {}

  static void start(QueryExecution execution, GetRequest request) {
    QueryValidator.validate(request);
    VertexId vertex = request.hasEdge() ? request.getEdge().getSource() : request.getVertex();
    SliceTable item = VertexLookup.createTable(execution, vertex);
    new Scatter(
            execution,
            item,
            false,
            output -> writeOperator(request, output),
            records -> respond(execution, request, records.get(0)))
        .start(Scatter.SHARD_OF_ITEM);
  }

  private static void writeOperator(GetRequest request, WireWriter output) {
    List<String> propertyNames = Projection.selectNamedOrAll(request.getPropertiesList());
    if (request.hasEdge()) {
      GetEdgeOperator.writeParameters(request.getEdge(), propertyNames, output);
    } else {
      GetVertexOperator.writeParameters(null, propertyNames, request.getIncludeDegrees(), output);
    }
  }

  private static void respond(QueryExecution execution, GetRequest request, Slice record) {
    if (request.hasEdge()) {
      record.writeTo(execution.getResponse());
    } else {
      GetVertexOperator.writeGetResponse(record, execution.getResponse());
    }
    execution.respond();
  }
}
