package io.raftgraph.engine.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.TimeOrder;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseRequest.Result;
import io.raftgraph.protocol.v1.VertexId;
import java.util.List;

/**
 * Validates read requests. It builds an error's text only on failure, because it is on the hot
 * path.
 */
final class QueryValidator {
  private static final int MAX_START_COUNT = 10_000;
  private static final int MAX_HOP_COUNT = 64;
  private static final int MAX_NAME_COUNT = 256;
  private static final int MAX_AGGREGATE_COUNT = 16;
  private static final int MAX_PATH_COUNT = 10_000;
  private static final int MAX_UTF8_BYTES_PER_CHAR = 3;

  private QueryValidator() {}

  static void validate(GetRequest request) {
    require(
        request.hasVertex() != request.hasEdge(),
        "the request",
        "needs exactly one of vertex and edge");
    if (request.hasVertex()) {
      validateVertex(request.getVertex(), "vertex");
    } else {
      GetRequest.EdgeId edge = request.getEdge();
      validateVertex(edge.getSource(), "edge.source");
      validateVertex(edge.getTarget(), "edge.target");
      validateText(edge.getLabel(), Limits.MAX_LABEL_BYTES, "edge", ".label");
      requireAtMost(edge.getKeyBytes().size(), Limits.MAX_KEY_BYTES, "edge.key", "bytes");
      require(!request.getIncludeDegrees(), "include_degrees", "applies only to a vertex");
    }
    validatePropertyNames(request.getPropertiesList(), "properties");
  }

  static void validate(TraverseRequest request) {
    Result result = request.getResult();
    require(result != Result.UNRECOGNIZED, "result", "has an unknown value");
    require(request.getStartCount() > 0, "start", "must not be empty");
    int maxStartCount = result == Result.COMMON_VERTICES ? Long.SIZE : MAX_START_COUNT;
    requireAtMost(request.getStartCount(), maxStartCount, "start", "vertices");
    for (int index = 0; index < request.getStartCount(); index++) {
      validateVertex(request.getStart(index), "start");
    }
    require(request.getStepsCount() > 0, "steps", "must not be empty");
    requireAtMost(request.getStepsCount(), MAX_HOP_COUNT, "steps", "elements");
    for (int index = 0; index < request.getStepsCount(); index++) {
      validateStep(request.getSteps(index));
      require(
          request.getSteps(index).getTimeOrder() == TimeOrder.UNORDERED,
          "time_order",
          "applies only to find_paths");
    }
    if (request.hasAggregates()) {
      require(result == Result.AGGREGATES, "aggregates", "needs result AGGREGATES");
      validateAggregateNames(request.getAggregates().getSumList(), "aggregates.sum");
      validateAggregateNames(request.getAggregates().getMinList(), "aggregates.min");
      validateAggregateNames(request.getAggregates().getMaxList(), "aggregates.max");
    }
    validateProjections(request);
    validatePaging(request);
  }

  static void validate(FindPathsRequest request) {
    validateSearch(request.getStart(), request.getStep(), request.getMaxHops());
    int goalCount =
        (request.hasTarget() ? 1 : 0) + (request.getCycle() ? 1 : 0) + (request.hasUntil() ? 1 : 0);
    require(goalCount == 1, "the request", "needs exactly one of target, cycle and until");
    if (request.hasTarget()) {
      validateVertex(request.getTarget(), "target");
    } else if (request.hasUntil()) {
      FilterValidator.validate(request.getUntil(), "until");
    }
    require(
        Integer.toUnsignedLong(request.getMinHops()) <= request.getMaxHops(),
        "min_hops",
        "must not exceed max_hops");
    requireAtMost(request.getMaxPaths(), MAX_PATH_COUNT, "max_paths", "paths");
    boolean hasOrder = request.getStep().getTimeOrder() != TimeOrder.UNORDERED;
    require(
        !hasOrder || !request.getRisingTimestamps(),
        "rising_timestamps",
        "cannot be combined with step.time_order");
    require(
        !request.hasMaxDurationMs() || hasOrder || request.getRisingTimestamps(),
        "max_duration_ms",
        "needs step.time_order");
    validatePropertyNames(request.getEdgePropertiesList(), "edge_properties");
  }

  static void validate(SubgraphRequest request) {
    validateSearch(request.getStart(), request.getStep(), request.getMaxHops());
    require(
        request.getStep().getTimeOrder() == TimeOrder.UNORDERED,
        "step.time_order",
        "does not apply to a subgraph");
    require(
        !request.hasMaxVertices() || request.getMaxVertices() != 0,
        "max_vertices",
        "must be at least 1");
    validatePropertyNames(request.getEdgePropertiesList(), "edge_properties");
    validatePropertyNames(request.getVertexPropertiesList(), "vertex_properties");
  }

  static void validate(ScanVerticesRequest request) {
    validateText(request.getLabel(), Limits.MAX_LABEL_BYTES, "label", "");
    if (request.hasFilter()) {
      FilterValidator.validate(request.getFilter(), "filter");
    }
    validatePropertyNames(request.getPropertiesList(), "properties");
  }

  static void validateVertex(VertexId vertex, String field) {
    // An unknown field would become part of the encoded id.
    require(vertex.getUnknownFields().isEmpty(), field, "has an unknown field");
    validateText(vertex.getLabel(), Limits.MAX_LABEL_BYTES, field, ".label");
    validateText(vertex.getKey(), Limits.MAX_KEY_BYTES, field, ".key");
  }

  static void validateText(String text, int maxBytes, String field, String subfield) {
    if (text.isEmpty() || text.length() > maxBytes / MAX_UTF8_BYTES_PER_CHAR) {
      require(!text.isEmpty(), field + subfield, "must not be empty");
      requireAtMost(text.getBytes(UTF_8).length, maxBytes, field + subfield, "bytes");
    }
  }

  static void require(boolean condition, String field, String requirement) {
    if (!condition) {
      throw new RaftGraphException(ErrorCode.INVALID_ARGUMENT, field + " " + requirement);
    }
  }

  /** Refuses an unsigned {@code count} above {@code limit}. */
  static void requireAtMost(int count, int limit, String field, String unit) {
    if (Integer.compareUnsigned(count, limit) > 0) {
      throw new RaftGraphException(
          ErrorCode.LIMIT_EXCEEDED, field + " exceeds the limit of " + limit + " " + unit);
    }
  }

  private static void validateSearch(VertexId start, Step step, int maxHops) {
    validateVertex(start, "start");
    validateStep(step);
    require(maxHops != 0, "max_hops", "must be at least 1");
    requireAtMost(maxHops, MAX_HOP_COUNT, "max_hops", "hops");
  }

  private static void validateStep(Step step) {
    require(step.getDirection() != Direction.UNRECOGNIZED, "direction", "must be OUT, IN or BOTH");
    require(
        !step.hasLimit() || step.getLimit() != 0,
        "limit",
        "must be at least 1; leave it out for no limit");
    require(
        !step.hasFromMs() || !step.hasToMs() || step.getFromMs() <= step.getToMs(),
        "from_ms",
        "must not exceed to_ms");
    require(step.getTimeOrder() != TimeOrder.UNRECOGNIZED, "time_order", "has an unknown value");
    if (step.hasNeighbors()) {
      requireAtMost(step.getNeighbors().getIdsCount(), MAX_NAME_COUNT, "neighbors", "vertices");
      step.getNeighbors().getIdsList().forEach(id -> validateVertex(id, "neighbors"));
    }
    require(step.getMaxDegree() >= 0, "max_degree", "must be less than 2^63");
    validateNames(step.getLabelsList(), MAX_NAME_COUNT, Limits.MAX_LABEL_BYTES, "labels");
    validateNames(
        step.getVertexLabelsList(), MAX_NAME_COUNT, Limits.MAX_LABEL_BYTES, "vertex_labels");
    if (step.hasEdgeFilter()) {
      FilterValidator.validate(step.getEdgeFilter(), "edge_filter");
    }
    if (step.hasVertexFilter()) {
      FilterValidator.validate(step.getVertexFilter(), "vertex_filter");
    }
  }

  private static void validateProjections(TraverseRequest request) {
    Result result = request.getResult();
    if (request.getEdgePropertiesCount() > 0) {
      require(
          result == Result.EDGES || result == Result.PATHS,
          "edge_properties",
          "needs result EDGES or PATHS");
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
            && !request.getSteps(0).hasLimit(),
        "page_size",
        "needs result EDGES, one start vertex, and one step without a limit");
  }

  private static void validatePropertyNames(List<String> names, String field) {
    validateNames(names, MAX_NAME_COUNT, Limits.MAX_PROPERTY_NAME_BYTES, field);
  }

  private static void validateAggregateNames(List<String> names, String field) {
    validateNames(names, MAX_AGGREGATE_COUNT, Limits.MAX_PROPERTY_NAME_BYTES, field);
  }

  private static void validateNames(List<String> names, int maxCount, int maxBytes, String field) {
    requireAtMost(names.size(), maxCount, field, "elements");
    for (int index = 0; index < names.size(); index++) {
      validateText(names.get(index), maxBytes, field, ": an element");
    }
  }
}
