package io.raftgraph.testing.query;

import io.raftgraph.protocol.v1.EdgeCount;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.FilterList;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.v1.ValueList;
import io.raftgraph.protocol.v1.VertexId;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates writes and reads over a small domain, so that ties, parallel edges and self-loops are
 * common.
 */
final class RandomRequests {
  static final List<VertexId> VERTICES =
      IntStream.range(0, 14)
          .mapToObj(
              index ->
                  VertexId.newBuilder()
                      .setLabel(index % 4 == 0 ? "ip" : "account")
                      .setKey("k" + index)
                      .build())
          .toList();

  private static final List<String> EDGE_LABELS = List.of("transfer", "used", "paid");

  private static final List<String> PROPERTY_NAMES = List.of("amount", "channel", "flag", "score");
  private static final VertexId MISSING_VERTEX =
      VertexId.newBuilder().setLabel("account").setKey("missing").build();

  private final Random random;

  /** Whether most reads name their labels and vertex properties, as an index requires. */
  private final boolean favorsIndex;

  RandomRequests(long seed) {
    this(seed, false);
  }

  RandomRequests(long seed, boolean favorsIndex) {
    this.random = new Random(seed);
    this.favorsIndex = favorsIndex;
  }

  <T> T chooseOne(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  boolean chooseOneIn(int count) {
    return random.nextInt(count) == 0;
  }

  int chooseInteger(int origin, int bound) {
    return random.nextInt(origin, bound);
  }

  VertexId chooseVertex() {
    return chooseOneIn(30) ? MISSING_VERTEX : chooseOne(VERTICES);
  }

  long chooseTimestampMs() {
    return random.nextInt(-2, 10);
  }

  List<String> choosePropertyNames() {
    return chooseSeveral(PROPERTY_NAMES);
  }

  GetRequest.EdgeId createEdgeId() {
    return GetRequest.EdgeId.newBuilder()
        .setSource(chooseOneIn(5) ? VERTICES.get(1) : chooseOne(VERTICES))
        .setLabel(chooseOne(EDGE_LABELS))
        .setTarget(chooseOne(VERTICES))
        .setKey(chooseOne(List.of("", "b", "ab")))
        .build();
  }

  List<Property> createProperties() {
    Property.Builder score = Property.newBuilder().setName("score");
    return Stream.of(
            Property.newBuilder().setName("amount").setIntegerValue(random.nextInt(-3, 7)),
            Property.newBuilder().setName("channel").setStringValue(chooseText()),
            Property.newBuilder().setName("flag").setBooleanValue(random.nextBoolean()),
            chooseOneIn(2)
                ? score.setIntegerValue(random.nextInt(5))
                : score.setDoubleValue(chooseDouble()))
        .filter(_ -> !chooseOneIn(5))
        .map(Property.Builder::build)
        .toList();
  }

  /** Like {@link #createProperties}, with the one type per name that an index requires. */
  List<Property> createVertexProperties() {
    return createProperties().stream()
        .map(
            property ->
                favorsIndex && property.getName().equals("score") && property.hasIntegerValue()
                    ? property.toBuilder()
                        .setDoubleValue((double) property.getIntegerValue())
                        .build()
                    : property)
        .toList();
  }

  Filter createFilter() {
    if (favorsIndex && chooseOneIn(3)) {
      Filter.Builder range = Filter.newBuilder().setProperty("amount");
      runOneIn(2, () -> range.getLtBuilder().setIntegerValue(random.nextInt(7)));
      return range.setGte(Value.newBuilder().setIntegerValue(random.nextInt(-3, 4))).build();
    }
    Filter.Builder filter = Filter.newBuilder().setProperty(chooseOne(PROPERTY_NAMES));
    return (switch (random.nextInt(14)) {
          case 0 -> filter.setEq(createValue());
          case 1 -> filter.setNe(createValue());
          case 2 -> filter.setLt(createValue());
          case 3 -> filter.setLte(createValue());
          case 4 -> filter.setGt(createValue());
          case 5 -> filter.setGte(createValue());
          case 6 -> filter.setGte(createValue()).setLt(createValue());
          case 7 ->
              filter.setIn(
                  ValueList.newBuilder()
                      .addValues(createValue())
                      .addValues(createValue())
                      .addValues(Value.newBuilder().setBooleanValue(true)));
          case 8 -> filter.setExists(random.nextBoolean());
          case 9 -> filter.clearProperty().addAnd(createFilter()).addAnd(createFilter());
          case 10 ->
              filter
                  .clearProperty()
                  .setOr(
                      FilterList.newBuilder()
                          .addFilters(createFilter())
                          .addFilters(createFilter()));
          case 11 ->
              chooseOneIn(2)
                  ? filter.setExists(true).setIn(ValueList.getDefaultInstance())
                  : filter.setExists(true).setOr(FilterList.getDefaultInstance());
          default -> filter.clearProperty().setNot(createFilter());
        })
        .build();
  }

  Step.Builder createStep() {
    Step.Builder step = createNestedStep();
    while (chooseOneIn(8)) {
      EdgeCount.Builder count =
          step.addNeighborEdgesBuilder()
              .setMinCount(random.nextInt(3))
              .setStep(createNestedStep().clearLimit().clearMaxDegree());
      if (count.getMinCount() == 0 || chooseOneIn(3)) {
        count.setMaxCount(count.getMinCount() + random.nextInt(4));
      }
    }
    runOneIn(
        10,
        () ->
            step.getMinShareBuilder()
                .setProperty("score")
                .setFraction(random.nextInt(4) / 8.0)
                .setOf(createNestedStep().clearVertexFilter()));
    return step;
  }

  Step.Builder createNestedStep() {
    Step.Builder step =
        Step.newBuilder()
            .setDirectionValue(random.nextInt(3))
            .addAllLabels(chooseSeveral(EDGE_LABELS));
    if (favorsIndex && step.getLabelsCount() == 0 && !chooseOneIn(10)) {
      step.addAllLabels(EDGE_LABELS);
    }
    runOneIn(4, () -> step.setFromMs(random.nextInt(-3, 4)));
    runOneIn(4, () -> step.setToMs(random.nextInt(3, 11)));
    runOneIn(2, () -> step.setLimit(random.nextInt(1, 7)));
    runOneIn(5, () -> step.setEdgeFilter(createFilter()));
    runOneIn(4, () -> step.setVertexFilter(createFilter()));
    runOneIn(6, () -> step.addAllVertexLabels(chooseSeveral(List.of("account", "ip"))));
    runOneIn(6, () -> step.setMaxDegree(random.nextInt(12)));
    runOneIn(
        10,
        () ->
            step.getNeighborsBuilder()
                .addAllIds(VERTICES.subList(random.nextInt(VERTICES.size() + 1), VERTICES.size())));
    return step;
  }

  /** Returns a projection with the property of {@code min_share}, which is always returned. */
  List<String> chooseEdgeProperties(Step step) {
    return step.hasMinShare() ? List.of("score", "flag") : choosePropertyNames();
  }

  FindPathsRequest createPathSearch() {
    FindPathsRequest.Builder request =
        FindPathsRequest.newBuilder()
            .setStart(chooseVertex())
            .setStep(createStep())
            .setRisingTimestamps(chooseOneIn(8));
    if (!request.getRisingTimestamps() && !chooseOneIn(4)) {
      request.getStepBuilder().setTimeOrderValue(random.nextInt(5));
    }
    request.setMaxHops(random.nextInt(1, request.getStep().getLabelsCount() == 1 ? 6 : 4));
    switch (random.nextInt(3)) {
      case 0 -> request.setCycle(true);
      case 1 -> request.setTarget(chooseVertex());
      default -> request.setUntil(createFilter());
    }
    runOneIn(4, () -> request.setMinHops(random.nextInt(request.getMaxHops() + 1)));
    runOneIn(4, () -> request.setMaxPaths(random.nextInt(1, 20)));
    if (request.getRisingTimestamps() || request.getStep().getTimeOrderValue() != 0) {
      runOneIn(4, () -> request.setMaxDurationMs(random.nextInt(8)));
    }
    return request.build();
  }

  /** Returns a search that can run from both ends. */
  FindPathsRequest createShortestPathSearch() {
    return FindPathsRequest.newBuilder()
        .setStart(chooseVertex())
        .setTarget(chooseVertex())
        .setMaxHops(random.nextInt(1, 5))
        .setStep(
            createNestedStep()
                .clearLimit()
                .clearMaxDegree()
                .clearVertexFilter()
                .clearVertexLabels())
        .build();
  }

  SubgraphRequest createSubgraphRequest() {
    SubgraphRequest.Builder request =
        SubgraphRequest.newBuilder()
            .setStart(chooseVertex())
            .setStep(createStep())
            .setMaxHops(random.nextInt(1, 5))
            .setIncludeVertexProperties(random.nextBoolean());
    if (favorsIndex) {
      request.addAllVertexProperties(choosePropertyNames());
    }
    request.addAllEdgeProperties(chooseEdgeProperties(request.getStep()));
    runOneIn(2, () -> request.setMaxVertices(random.nextInt(1, 12)));
    return request.build();
  }

  private Value createValue() {
    return switch (random.nextInt(3)) {
      case 0 -> Value.newBuilder().setIntegerValue(random.nextInt(5)).build();
      case 1 -> Value.newBuilder().setDoubleValue(chooseDouble()).build();
      default -> Value.newBuilder().setStringValue(chooseText()).build();
    };
  }

  /** Returns a double that often equals an integer, and often has no exact sum. */
  private double chooseDouble() {
    return chooseOneIn(2) ? random.nextInt(10) / 2.0 : random.nextInt(50) / 10.0;
  }

  private String chooseText() {
    return chooseOne(List.of("", "atm", "web", "x".repeat(150)));
  }

  /** Returns up to two values, which may be equal. */
  List<String> chooseSeveral(List<String> values) {
    return IntStream.range(0, random.nextInt(3)).mapToObj(_ -> chooseOne(values)).toList();
  }

  void runOneIn(int count, Runnable action) {
    if (chooseOneIn(count)) {
      action.run();
    }
  }
}
