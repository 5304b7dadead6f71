package io.raftgraph.engine.query.request;

import static io.raftgraph.engine.query.request.QueryValidator.MAX_HOP_COUNT;
import static io.raftgraph.engine.query.request.QueryValidator.require;
import static io.raftgraph.engine.query.request.QueryValidator.requireAtMost;
import static io.raftgraph.engine.query.request.QueryValidator.validateNames;
import static io.raftgraph.engine.query.request.QueryValidator.validatePropertyNames;
import static io.raftgraph.engine.query.request.QueryValidator.validateVertex;

import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseRequest.Result;
import java.util.List;

/** Validates a {@link TraverseRequest}. */
public final class TraversalValidator {
  private static final int MAX_START_COUNT = 10_000;
  private static final int MAX_AGGREGATE_COUNT = 16;

  private TraversalValidator() {}

  public static void validate(TraverseRequest request) {
    Result result = request.getResult();
    require(result != Result.UNRECOGNIZED, "result", "has an unknown value");
    require(request.getStartCount() > 0, "start", "must not be empty");
    int maxStartCount = result == Result.COMMON_VERTICES ? Long.SIZE : MAX_START_COUNT;
    requireAtMost(request.getStartCount(), maxStartCount, "start", "vertices");
    for (int index = 0; index < request.getStartCount(); index++) {
      validateVertex(request.getStart(index), "start");
    }
    validateSteps(request.getStepsList());
    if (request.hasAggregates()) {
      require(result == Result.AGGREGATES, "aggregates", "needs result AGGREGATES");
      validateAggregates(request.getAggregates());
    }
    if (ResultShapes.hasSelection(request)) {
      validateSelection(request);
    }
    validateProjections(request);
    validatePaging(request);
  }

  private static void validateSteps(List<Step> steps) {
    require(!steps.isEmpty(), "steps", "must not be empty");
    int hopCount = 0;
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      StepValidator.validate(step);
      hopCount += Steps.getMaxHops(step);
      requireAtMost(hopCount, MAX_HOP_COUNT, "steps", "hops");
      require(
          !Steps.hasTimeOrder(step)
              || step.hasMaxHops()
              || (index > 0 && Steps.hasTimeOrder(steps.get(index - 1)))
              || (index + 1 < steps.size() && Steps.hasTimeOrder(steps.get(index + 1))),
          "time_order",
          "compares two edges, so it needs max_hops or an adjacent step with a time_order");
    }
  }

  private static void validateAggregates(AggregateRequest aggregates) {
    validateAggregateNames(aggregates.getSumList(), "aggregates.sum");
    validateAggregateNames(aggregates.getMinList(), "aggregates.min");
    validateAggregateNames(aggregates.getMaxList(), "aggregates.max");
    validateAggregateNames(aggregates.getVertexSumList(), "aggregates.vertex_sum");
    validateAggregateNames(aggregates.getVertexMinList(), "aggregates.vertex_min");
    validateAggregateNames(aggregates.getVertexMaxList(), "aggregates.vertex_max");
    validateAggregateNames(
        aggregates.getGroupByEdgePropertiesList(), "aggregates.group_by_edge_properties");
    validateAggregateNames(
        aggregates.getGroupByVertexPropertiesList(), "aggregates.group_by_vertex_properties");
    if (aggregates.hasNeighborEdges()) {
      AggregateRequest.NeighborEdges edges = aggregates.getNeighborEdges();
      require(edges.hasStep(), "aggregates.neighbor_edges.step", "is required");
      StepValidator.validateAggregatedStep(edges.getStep(), "aggregates.neighbor_edges.step");
      validateAggregateNames(edges.getSumList(), "aggregates.neighbor_edges.sum");
      validateAggregateNames(edges.getMinList(), "aggregates.neighbor_edges.min");
      validateAggregateNames(edges.getMaxList(), "aggregates.neighbor_edges.max");
    }
  }

  private static void validateSelection(TraverseRequest request) {
    String fields = "result_filter, order_by and result_limit";
    require(request.getPageSize() == 0, fields, "cannot be combined with page_size");
    require(
        request.getResult() != Result.AGGREGATES || ResultShapes.hasGroups(request.getAggregates()),
        fields,
        "apply to groups, so aggregates needs a group_by field");
    require(
        !request.hasResultLimit() || request.getResultLimit() != 0,
        "result_limit",
        "must be at least 1; leave it out for no limit");
    if (request.hasResultFilter()) {
      FilterValidator.validate(request.getResultFilter(), "result_filter");
    }
  }

  private static void validateProjections(TraverseRequest request) {
    Result result = request.getResult();
    if (request.getEdgePropertiesCount() > 0) {
      require(
          result == Result.EDGES || result == Result.PATHS || result == Result.SIMPLE_PATHS,
          "edge_properties",
          "needs result EDGES, PATHS or SIMPLE_PATHS");
      validatePropertyNames(request.getEdgePropertiesList(), "edge_properties");
    }
    if (request.getVertexPropertiesCount() > 0 || request.getIncludeVertexProperties()) {
      require(
          result == Result.VERTICES || result == Result.COMMON_VERTICES,
          "vertex_properties and include_vertex_properties",
          "need result VERTICES or COMMON_VERTICES");
      validatePropertyNames(request.getVertexPropertiesList(), "vertex_properties");
    }
  }

  private static void validatePaging(TraverseRequest request) {
    if (request.getPageSize() == 0) {
      require(request.getPageToken().isEmpty(), "page_token", "needs page_size");
      return;
    }
    require(
        request.getResult() == Result.EDGES
            && request.getStartCount() == 1
            && request.getStepsCount() == 1
            && !request.getSteps(0).hasLimit()
            && !request.getSteps(0).hasMaxHops(),
        "page_size",
        "needs result EDGES, one start vertex, and one step without limit or max_hops");
  }

  private static void validateAggregateNames(List<String> names, String field) {
    validateNames(names, MAX_AGGREGATE_COUNT, Limits.MAX_PROPERTY_NAME_BYTES, field);
  }
}
