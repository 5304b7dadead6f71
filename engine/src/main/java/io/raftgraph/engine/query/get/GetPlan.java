package io.raftgraph.engine.query.get;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.execution.QueryPlan;
import io.raftgraph.engine.query.operator.VertexLookup;
import io.raftgraph.engine.query.request.QueryValidator;
import io.raftgraph.engine.query.request.ReadOptions;
import io.raftgraph.engine.query.scatter.Scatter;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.GetEdgeOperator;
import io.raftgraph.graph.traversal.GetVertexOperator;
import io.raftgraph.graph.traversal.Projection;
import io.raftgraph.graph.traversal.TimeWindow;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;

/** The operator of a {@link GetRequest}. */
public final class GetPlan implements QueryPlan {
  private final GetRequest request;
  private final ReadOptions options;
  private final byte[] parameters;

  /** Throws INVALID_ARGUMENT or LIMIT_EXCEEDED unless {@code request} is valid. */
  public GetPlan(GetRequest request) {
    this.options = ReadOptions.from(request);
    QueryValidator.validate(request);
    this.request = request;
    List<String> propertyNames = Projection.selectNamedOrAll(request.getPropertiesList());
    WireWriter output = new WireWriter();
    if (request.hasEdge()) {
      GetEdgeOperator.writeParameters(request.getEdge(), propertyNames, output);
    } else {
      GetVertexOperator.writeParameters(null, propertyNames, request.getIncludeDegrees(), output);
    }
    this.parameters = output.toByteArray();
  }

  /** Its vertex may be that of an earlier request. */
  public GetRequest getRequest() {
    return request;
  }

  @Override
  public ReadOptions getOptions() {
    return options;
  }

  @Override
  public List<VertexId> getStartVertices() {
    return List.of(request.hasEdge() ? request.getEdge().getSource() : request.getVertex());
  }

  @Override
  public boolean isReusable() {
    return !request.hasEdge();
  }

  @Override
  public boolean readsOneVertex() {
    return true;
  }

  @Override
  public QueryPlan withWindows(List<TimeWindow> windows) {
    return this;
  }

  @Override
  public void start(QueryExecution execution, List<Slice> startIds) {
    SliceTable item = VertexLookup.createTable(execution, startIds.getFirst());
    new Scatter(execution, item, false, parameters, records -> respond(execution, records.get(0)))
        .start(Scatter.SHARD_OF_ITEM);
  }

  private void respond(QueryExecution execution, Slice record) {
    if (request.hasEdge()) {
      record.writeTo(execution.getResponse());
    } else {
      GetVertexOperator.writeGetResponse(record, execution.getResponse());
    }
    execution.respond();
  }
}
