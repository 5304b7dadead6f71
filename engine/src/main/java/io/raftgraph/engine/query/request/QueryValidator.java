package io.raftgraph.engine.query.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.TimeOrder;
import io.raftgraph.protocol.v1.VertexId;
import java.util.List;

/**
 * Validates read requests. It builds an error's text only on failure, because it is on the hot
 * path.
 */
public final class QueryValidator {

  static final int MAX_HOP_COUNT = 64;
  static final int MAX_NAME_COUNT = 256;

  private static final int MAX_PATH_COUNT = 10_000;
  private static final int MAX_UTF8_BYTES_PER_CHAR = 3;

  private QueryValidator() {}

  public static void validate(GetRequest request) {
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

  public static void validate(FindPathsRequest request) {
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

  public static void validate(SubgraphRequest request) {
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

  public static void validate(ScanVerticesRequest request) {
    if (request.getAllLabels()) {
      require(request.getLabel().isEmpty(), "label", "must be empty if all_labels is set");
    } else {
      validateText(request.getLabel(), Limits.MAX_LABEL_BYTES, "label", "");
    }
    if (request.hasFilter()) {
      FilterValidator.validate(request.getFilter(), "filter");
    }
    validatePropertyNames(request.getPropertiesList(), "properties");
  }

  public static void validateVertex(VertexId vertex, String field) {
    // An unknown field would become part of the encoded id.
    require(vertex.getUnknownFields().isEmpty(), field, "has an unknown field");
    validateText(vertex.getLabel(), Limits.MAX_LABEL_BYTES, field, ".label");
    validateText(vertex.getKey(), Limits.MAX_KEY_BYTES, field, ".key");
  }

  public static void validateText(String text, int maxBytes, String field, String subfield) {
    if (text.isEmpty() || text.length() > maxBytes / MAX_UTF8_BYTES_PER_CHAR) {
      require(!text.isEmpty(), field + subfield, "must not be empty");
      requireAtMost(text.getBytes(UTF_8).length, maxBytes, field + subfield, "bytes");
    }
  }

  public static void require(boolean condition, String field, String requirement) {
    if (!condition) {
      throw new RaftGraphException(ErrorCode.INVALID_ARGUMENT, field + " " + requirement);
    }
  }

  /** Refuses an unsigned {@code count} above {@code limit}. */
  public static void requireAtMost(int count, int limit, String field, String unit) {
    if (Integer.compareUnsigned(count, limit) > 0) {
      throw new RaftGraphException(
          ErrorCode.LIMIT_EXCEEDED, field + " exceeds the limit of " + limit + " " + unit);
    }
  }

  private static void validateSearch(VertexId start, Step step, int maxHops) {
    validateVertex(start, "start");
    StepValidator.validateSingleHop(step, "step");
    require(maxHops != 0, "max_hops", "must be at least 1");
    requireAtMost(maxHops, MAX_HOP_COUNT, "max_hops", "hops");
  }

  static void validateLabels(List<String> labels, String field) {
    validateNames(labels, MAX_NAME_COUNT, Limits.MAX_LABEL_BYTES, field);
  }

  static void validatePropertyNames(List<String> names, String field) {
    validateNames(names, MAX_NAME_COUNT, Limits.MAX_PROPERTY_NAME_BYTES, field);
  }

  static void validateNames(List<String> names, int maxCount, int maxBytes, String field) {
    requireAtMost(names.size(), maxCount, field, "elements");
    for (int index = 0; index < names.size(); index++) {
      validateText(names.get(index), maxBytes, field, ": an element");
    }
  }
}
