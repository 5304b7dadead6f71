package io.raftgraph.engine.query.search;

import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.execution.QueryPlan;
import io.raftgraph.engine.query.operator.Expansion;
import io.raftgraph.engine.query.operator.VertexLookup;
import io.raftgraph.engine.query.request.QueryValidator;
import io.raftgraph.engine.query.request.ReadOptions;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.graph.traversal.Projection;
import io.raftgraph.graph.traversal.TimeWindow;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.VertexId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operators of a {@link SubgraphRequest}. */
public final class SubgraphPlan implements QueryPlan {
  final Expansion firstHop;
  final Expansion laterHop;
  final @Nullable VertexLookup vertexLookup;

  private final SubgraphRequest request;
  private final ReadOptions options;

  /** Throws INVALID_ARGUMENT or LIMIT_EXCEEDED unless {@code request} is valid. */
  public SubgraphPlan(SubgraphRequest request) {
    this.options = ReadOptions.from(request);
    QueryValidator.validate(request);
    this.request = request;
    ExpandOutput output =
        new ExpandOutput.Edges(Projection.selectNamedOrAll(request.getEdgePropertiesList()));
    this.firstHop = Expansion.of(request.getStep(), output, Expansion.Input.START);
    this.laterHop = Expansion.of(request.getStep(), output, Expansion.Input.VERTICES);
    this.vertexLookup =
        VertexLookup.forProjection(
            request.getIncludeVertexProperties(), request.getVertexPropertiesList());
  }

  private SubgraphPlan(SubgraphPlan original, TimeWindow window) {
    this.options = original.options;
    this.request = original.request;
    this.firstHop = original.firstHop.withWindow(window);
    this.laterHop = original.laterHop.withWindow(window);
    this.vertexLookup = original.vertexLookup;
  }

  /** Its start and its window may be those of an earlier request. */
  public SubgraphRequest getRequest() {
    return request;
  }

  public long getMaxVertexCount() {
    return request.hasMaxVertices()
        ? Integer.toUnsignedLong(request.getMaxVertices())
        : Long.MAX_VALUE;
  }

  @Override
  public ReadOptions getOptions() {
    return options;
  }

  @Override
  public List<VertexId> getStartVertices() {
    return List.of(request.getStart());
  }

  @Override
  public boolean isReusable() {
    return true;
  }

  @Override
  public QueryPlan withWindows(List<TimeWindow> windows) {
    return new SubgraphPlan(this, windows.getFirst());
  }

  @Override
  public void start(QueryExecution execution, List<Slice> startIds) {
    Slice start = startIds.getFirst();
    new SubgraphSearch(execution, this, start)
        .expandFrontier(VertexLookup.createTable(execution, start));
  }
}
