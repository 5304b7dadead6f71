package io.raftgraph.testing.query;

import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import java.util.List;
import java.util.stream.IntStream;

/** Generates traversals over the domain of {@link RandomRequests}. */
record RandomTraversals(RandomRequests random) {
  private static final List<String> NUMERIC_NAMES = List.of("amount", "score");

  TraverseRequest createTraversal() {
    TraverseRequest.Builder request =
        TraverseRequest.newBuilder()
            .setResultValue(random.chooseInteger(0, 6))
            .setExcludeStart(random.chooseOneIn(3));
    IntStream.range(0, random.chooseInteger(1, 4))
        .forEach(_ -> request.addStart(random.chooseVertex()));
    IntStream.range(0, random.chooseInteger(1, 4))
        .forEach(_ -> request.addSteps(random.createStep()));
    random.runOneIn(2, () -> addRangesAndOrders(request.getStepsBuilderList()));
    switch (request.getResult()) {
      case EDGES ->
          request.addAllEdgeProperties(
              random.chooseEdgeProperties(request.getStepsList().getLast()));
      case PATHS, SIMPLE_PATHS ->
          request.getStepsBuilderList().stream()
              .skip(request.getSteps(0).hasMaxHops() ? 0 : 1)
              .forEach(step -> step.setLimit(2));
      case AGGREGATES -> request.setAggregates(createAggregates());
      default ->
          request
              .setIncludeVertexProperties(random.chooseOneIn(3))
              .addAllVertexProperties(random.choosePropertyNames());
    }
    random.runOneIn(3, () -> addSelection(request));
    return request.build();
  }

  private void addRangesAndOrders(List<Step.Builder> steps) {
    boolean ordersAllSteps = steps.size() > 1 && random.chooseOneIn(3);
    for (Step.Builder step : steps) {
      random.runOneIn(2, () -> step.setMaxHops(random.chooseInteger(1, 4)));
      if (step.hasMaxHops()) {
        random.runOneIn(2, () -> step.setMinHops(random.chooseInteger(1, step.getMaxHops() + 1)));
      }
      if (ordersAllSteps || (step.hasMaxHops() && random.chooseOneIn(2))) {
        step.setTimeOrderValue(random.chooseInteger(1, 5));
      }
    }
  }

  private AggregateRequest.Builder createAggregates() {
    AggregateRequest.Builder aggregates =
        AggregateRequest.newBuilder()
            .setCountVertices(random.chooseOneIn(3))
            .setGroupByNeighbor(random.chooseOneIn(3))
            .addAllSum(random.chooseSeveral(NUMERIC_NAMES))
            .addAllMin(random.chooseSeveral(NUMERIC_NAMES))
            .addAllMax(random.chooseSeveral(NUMERIC_NAMES));
    if (random.chooseOneIn(2)) {
      aggregates
          .setGroupByStart(random.chooseOneIn(3))
          .setGroupByPrevious(random.chooseOneIn(3))
          .setGroupByHops(random.chooseOneIn(3))
          .addAllGroupByEdgeProperties(random.choosePropertyNames())
          .addAllGroupByVertexProperties(random.choosePropertyNames())
          .addAllVertexSum(random.chooseSeveral(NUMERIC_NAMES))
          .addAllVertexMin(random.chooseSeveral(NUMERIC_NAMES))
          .addAllVertexMax(random.chooseSeveral(NUMERIC_NAMES));
    }
    random.runOneIn(
        3,
        () ->
            aggregates
                .getNeighborEdgesBuilder()
                .setStep(random.createNestedStep().clearVertexFilter())
                .addAllSum(random.chooseSeveral(NUMERIC_NAMES))
                .addAllMin(random.chooseSeveral(NUMERIC_NAMES))
                .addAllMax(random.chooseSeveral(NUMERIC_NAMES)));
    return aggregates;
  }

  private void addSelection(TraverseRequest.Builder request) {
    List<String> fields =
        switch (request.getResult()) {
          case PATHS, SIMPLE_PATHS -> List.of("edges");
          case EDGES -> {
            request.clearEdgeProperties();
            yield List.of("timestamp_ms", "target.key", "properties.score", "properties.flag");
          }
          case AGGREGATES -> {
            request
                .getAggregatesBuilder()
                .setGroupByNeighbor(true)
                .addSum("score")
                .addMin("amount");
            if (request.getAggregates().hasNeighborEdges()) {
              request
                  .getAggregatesBuilder()
                  .getNeighborEdgesBuilder()
                  .addSum("score")
                  .addMax("amount");
              yield List.of(
                  "count_edges",
                  "neighbor_edges.count_edges",
                  "neighbor_edges.sum.score",
                  "neighbor_edges.max.amount");
            }
            yield List.of("count_edges", "vertex.key", "sum.score", "min.amount");
          }
          default -> {
            request.clearVertexProperties().setIncludeVertexProperties(true);
            yield List.of("label", "properties.score", "properties.channel");
          }
        };
    random
        .chooseSeveral(fields)
        .forEach(
            field ->
                request.addOrderByBuilder().setField(field).setDescending(random.chooseOneIn(2)));
    random.runOneIn(2, () -> request.setResultLimit(random.chooseInteger(1, 6)));
    random.runOneIn(
        3,
        () ->
            request
                .getResultFilterBuilder()
                .setProperty(random.chooseOne(fields))
                .getGteBuilder()
                .setIntegerValue(2));
  }
}
