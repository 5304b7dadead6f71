package io.raftgraph.engine.query.request;

import static io.raftgraph.engine.query.request.QueryValidator.require;
import static io.raftgraph.engine.query.request.QueryValidator.requireAtMost;

import io.raftgraph.graph.traversal.TimeWindow;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.Timestamps;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.EdgeCount;
import io.raftgraph.protocol.v1.Share;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TimeOrder;

/** Validates a {@link Step}. */
public final class StepValidator {
  private static final int MAX_EDGE_COUNT_CONDITIONS = 8;

  private StepValidator() {}

  /** Returns whether {@link #validate} accepts {@code window}, whatever the step's options are. */
  public static boolean isValidInAnyStep(TimeWindow window) {
    return window.fromMs() <= window.toMs()
        && window.fromMs() <= Limits.MAX_TIMESTAMP_MS
        && !Timestamps.isProbablyInSeconds(window.fromMs())
        && !Timestamps.isProbablyInSeconds(window.toMs());
  }

  /** Validates a nested step or the step of a search, which has no hop range. */
  static void validateSingleHop(Step step, String field) {
    require(!step.hasMinHops() && !step.hasMaxHops(), field, "cannot have min_hops or max_hops");
    validate(step);
  }

  /** Validates a nested step whose edges the shards aggregate, without reading their neighbors. */
  static void validateAggregatedStep(Step step, String field) {
    require(!step.hasVertexFilter(), field, "cannot have vertex_filter");
    validateNestedStep(step, field);
  }

  static void validate(Step step) {
    require(step.getDirection() != Direction.UNRECOGNIZED, "direction", "must be OUT, IN or BOTH");
    require(step.getTimeOrder() != TimeOrder.UNRECOGNIZED, "time_order", "has an unknown value");
    require(
        !step.hasLimit() || step.getLimit() != 0,
        "limit",
        "must be at least 1; leave it out for no limit");
    require(
        !step.hasFromMs() || !step.hasToMs() || step.getFromMs() <= step.getToMs(),
        "from_ms",
        "must not exceed to_ms");
    Timestamps.checkNotInSeconds("from_ms", step.getFromMs(), step.getAllowSmallTimestamps());
    Timestamps.checkNotInSeconds("to_ms", step.getToMs(), step.getAllowSmallTimestamps());
    // A large to_ms is a common way to leave the window open.
    Timestamps.checkNotTooLarge("from_ms", step.getFromMs(), step.getAllowLargeTimestamps());
    require(step.getMaxDegree() >= 0, "max_degree", "must be less than 2^63");
    requireAtMost(step.getMaxHops(), QueryValidator.MAX_HOP_COUNT, "max_hops", "hops");
    require(
        Steps.getMinHops(step) >= 1 && Steps.getMinHops(step) <= Steps.getMaxHops(step),
        "a step",
        "needs 1 <= min_hops <= max_hops");
    QueryValidator.validateLabels(step.getLabelsList(), "labels");
    QueryValidator.validateLabels(step.getVertexLabelsList(), "vertex_labels");
    if (step.hasNeighbors()) {
      requireAtMost(
          step.getNeighbors().getIdsCount(),
          QueryValidator.MAX_NAME_COUNT,
          "neighbors",
          "vertices");
      step.getNeighbors()
          .getIdsList()
          .forEach(id -> QueryValidator.validateVertex(id, "neighbors"));
    }
    if (step.hasEdgeFilter()) {
      FilterValidator.validate(step.getEdgeFilter(), "edge_filter");
    }
    if (step.hasVertexFilter()) {
      FilterValidator.validate(step.getVertexFilter(), "vertex_filter");
    }
    requireAtMost(
        step.getNeighborEdgesCount(), MAX_EDGE_COUNT_CONDITIONS, "neighbor_edges", "elements");
    step.getNeighborEdgesList().forEach(StepValidator::validateEdgeCount);
    if (step.hasMinShare()) {
      validateShare(step.getMinShare());
    }
  }

  private static void validateEdgeCount(EdgeCount condition) {
    require(
        condition.getMinCount() != 0 || condition.hasMaxCount(),
        "neighbor_edges",
        "needs max_count, or a min_count of at least 1");
    require(
        !condition.hasMaxCount()
            || Integer.compareUnsigned(condition.getMinCount(), condition.getMaxCount()) <= 0,
        "neighbor_edges.min_count",
        "must not exceed max_count");
    Step step = condition.getStep();
    require(
        !step.hasLimit() && !step.hasMaxDegree(),
        "neighbor_edges.step",
        "cannot have limit or max_degree");
    validateNestedStep(step, "neighbor_edges.step");
  }

  private static void validateShare(Share share) {
    QueryValidator.validateText(
        share.getProperty(), Limits.MAX_PROPERTY_NAME_BYTES, "min_share", ".property");
    require(
        share.hasFraction() && Double.isFinite(share.getFraction()) && share.getFraction() >= 0,
        "min_share.fraction",
        "must be a finite number of at least 0");
    require(share.hasOf(), "min_share.of", "is required");
    validateAggregatedStep(share.getOf(), "min_share.of");
  }

  private static void validateNestedStep(Step step, String field) {
    require(
        !Steps.hasTimeOrder(step) && step.getNeighborEdgesCount() == 0 && !step.hasMinShare(),
        field,
        "cannot have time_order, neighbor_edges or min_share");
    validateSingleHop(step, field);
  }
}
