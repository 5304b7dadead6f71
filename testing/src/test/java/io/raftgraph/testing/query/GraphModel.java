package io.raftgraph.testing.query;

import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.EdgeCount;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GraphPath;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.Share;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TimeOrder;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.v1.VertexId;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A graph as plain lists, with the step semantics of docs/reference/queries.md. Text must be ASCII.
 */
final class GraphModel {
  /** An edge as seen from {@code vertex}. */
  record Half(VertexId vertex, Edge edge, boolean isIncoming) {
    VertexId getNeighbor() {
      return isIncoming ? edge.getSource() : edge.getTarget();
    }
  }

  private static final Comparator<Half> EDGE_ORDER =
      Comparator.comparingLong((Half half) -> -half.edge().getTimestampMs())
          .thenComparing(Half::isIncoming)
          .thenComparing(half -> half.edge().getLabel())
          .thenComparing(half -> half.getNeighbor().getLabel())
          .thenComparing(half -> half.getNeighbor().getKey())
          .thenComparing(half -> half.edge().getKey());

  final Map<VertexId, Vertex> vertices = new LinkedHashMap<>();
  final Map<GetRequest.EdgeId, Edge> edges = new LinkedHashMap<>();
  private boolean isTruncated;

  /** Returns whether a selection was truncated since the last call. */
  boolean takeTruncated() {
    boolean wasTruncated = isTruncated;
    isTruncated = false;
    return wasTruncated;
  }

  List<Half> selectEdges(VertexId vertex, Step step) {
    return selectEdges(vertex, step, _ -> true);
  }

  /** Returns whether {@code next} may follow {@code previous} on a path. */
  static boolean isInOrder(TimeOrder order, Edge previous, Edge next) {
    long differenceMs = next.getTimestampMs() - previous.getTimestampMs();
    return switch (order) {
      case RISING -> differenceMs > 0;
      case RISING_OR_EQUAL -> differenceMs >= 0;
      case FALLING -> differenceMs < 0;
      case FALLING_OR_EQUAL -> differenceMs <= 0;
      case UNORDERED, UNRECOGNIZED -> true;
    };
  }

  /** Selects among the edges that {@code continuesPath} accepts. */
  List<Half> selectEdges(VertexId vertex, Step step, Predicate<Edge> continuesPath) {
    Predicate<Edge> hasShare = compileShare(vertex, step);
    List<Half> halves = new ArrayList<>();
    for (Edge edge : edges.values()) {
      if ((step.getLabelsCount() > 0 && !step.getLabelsList().contains(edge.getLabel()))
          || (step.hasFromMs() && edge.getTimestampMs() < step.getFromMs())
          || (step.hasToMs() && edge.getTimestampMs() >= step.getToMs())) {
        continue;
      }
      if (step.getDirection() != Direction.IN && edge.getSource().equals(vertex)) {
        halves.add(new Half(vertex, edge, false));
      }
      if (step.getDirection() != Direction.OUT && edge.getTarget().equals(vertex)) {
        halves.add(new Half(vertex, edge, true));
      }
    }
    if (step.hasMaxDegree() && halves.size() > step.getMaxDegree()) {
      isTruncated = true;
      return List.of();
    }
    List<Half> matches =
        halves.stream()
            .filter(
                half -> continuesPath.and(hasShare).test(half.edge()) && matchesStep(half, step))
            .sorted(EDGE_ORDER)
            .toList();
    if (step.hasLimit() && matches.size() > step.getLimit()) {
      isTruncated = true;
      return matches.subList(0, step.getLimit());
    }
    return matches;
  }

  List<VertexId> findMissing(List<VertexId> ids) {
    return ids.stream().distinct().filter(id -> !vertices.containsKey(id)).toList();
  }

  List<Property> getProperties(VertexId id) {
    return vertices
        .getOrDefault(id, Vertex.getDefaultInstance())
        .getProperties()
        .getPropertiesList();
  }

  Vertex projectVertex(VertexId id, boolean includesProperties, List<String> names) {
    Vertex vertex = vertices.get(id);
    if (vertex == null || (!includesProperties && names.isEmpty())) {
      return Vertex.newBuilder().setLabel(id.getLabel()).setKey(id.getKey()).build();
    }
    return vertex.toBuilder()
        .setProperties(
            PropertyMap.newBuilder().addAllProperties(projectProperties(getProperties(id), names)))
        .build();
  }

  static Edge projectEdge(Edge edge, List<String> names) {
    return edge.toBuilder()
        .clearProperties()
        .addAllProperties(projectProperties(edge.getPropertiesList(), names))
        .build();
  }

  static List<Property> projectProperties(List<Property> properties, List<String> names) {
    return properties.stream()
        .filter(property -> names.isEmpty() || names.contains(property.getName()))
        .toList();
  }

  static GraphPath extendPath(GraphPath path, Half half, List<String> propertyNames) {
    return path.toBuilder()
        .addEdges(projectEdge(half.edge(), propertyNames))
        .addVertices(half.getNeighbor())
        .build();
  }

  static boolean matchesFilter(Filter filter, List<Property> properties) {
    Property value =
        properties.stream()
            .filter(property -> property.getName().equals(filter.getProperty()))
            .findFirst()
            .orElse(null);
    return (!filter.hasExists() || filter.getExists() == (value != null))
        && (!filter.hasEq() || hasOrder(value, filter.getEq(), order -> order == 0))
        && (!filter.hasNe()
            || (value != null && !hasOrder(value, filter.getNe(), order -> order == 0)))
        && (!filter.hasLt() || hasOrder(value, filter.getLt(), order -> order < 0))
        && (!filter.hasLte() || hasOrder(value, filter.getLte(), order -> order <= 0))
        && (!filter.hasGt() || hasOrder(value, filter.getGt(), order -> order > 0))
        && (!filter.hasGte() || hasOrder(value, filter.getGte(), order -> order >= 0))
        && (!filter.hasStartsWith()
            || (value != null
                && value.hasStringValue()
                && value.getStringValue().startsWith(filter.getStartsWith().getStringValue())))
        && (!filter.hasIn()
            || filter.getIn().getValuesList().stream()
                .anyMatch(operand -> hasOrder(value, operand, order -> order == 0)))
        && filter.getAndList().stream().allMatch(operand -> matchesFilter(operand, properties))
        && (!filter.hasOr()
            || filter.getOr().getFiltersList().stream()
                .anyMatch(operand -> matchesFilter(operand, properties)))
        && !(filter.hasNot() && matchesFilter(filter.getNot(), properties));
  }

  static BigDecimal toNumber(Property property) {
    return new BigDecimal(property.getDoubleValue())
        .add(BigDecimal.valueOf(property.getIntegerValue()));
  }

  private static boolean hasOrder(@Nullable Property value, Value operand, IntPredicate accepts) {
    if (value == null) {
      return false;
    }
    if (value.hasStringValue()) {
      return operand.hasStringValue()
          && accepts.test(value.getStringValue().compareTo(operand.getStringValue()));
    }
    if (value.hasListValue()) {
      return operand.hasListValue()
          && value.getListValue().equals(operand.getListValue())
          && accepts.test(0);
    }
    if (value.hasBooleanValue()) {
      return operand.hasBooleanValue()
          && accepts.test(Boolean.compare(value.getBooleanValue(), operand.getBooleanValue()));
    }
    BigDecimal number =
        new BigDecimal(operand.getDoubleValue()).add(BigDecimal.valueOf(operand.getIntegerValue()));
    return (operand.hasIntegerValue() || operand.hasDoubleValue())
        && accepts.test(toNumber(value).compareTo(number));
  }

  private boolean matchesStep(Half half, Step step) {

    boolean isRepeatedSelfLoop =
        step.getDirection() == Direction.BOTH
            && half.isIncoming()
            && half.getNeighbor().equals(half.vertex());
    return !isRepeatedSelfLoop
        && (!step.hasNeighbors() || step.getNeighbors().getIdsList().contains(half.getNeighbor()))
        && (step.getVertexLabelsCount() == 0
            || step.getVertexLabelsList().contains(half.getNeighbor().getLabel()))
        && matchesFilter(step.getEdgeFilter(), half.edge().getPropertiesList())
        && matchesFilter(step.getVertexFilter(), getProperties(half.getNeighbor()))
        && step.getNeighborEdgesList().stream()
            .allMatch(count -> hasEdgeCount(half.getNeighbor(), count));
  }

  private boolean hasEdgeCount(VertexId vertex, EdgeCount condition) {
    int count = selectEdges(vertex, condition.getStep()).size();
    return count >= condition.getMinCount()
        && (!condition.hasMaxCount() || count <= condition.getMaxCount());
  }

  private Predicate<Edge> compileShare(VertexId vertex, Step step) {
    if (!step.hasMinShare()) {
      return _ -> true;
    }
    Share share = step.getMinShare();
    Function<Edge, Stream<BigDecimal>> readValue =
        edge ->
            projectProperties(edge.getPropertiesList(), List.of(share.getProperty())).stream()
                .map(GraphModel::toNumber);
    double total =
        selectEdges(vertex, share.getOf()).stream()
            .map(Half::edge)
            .flatMap(readValue)
            .reduce(BigDecimal.ZERO, BigDecimal::add)
            .doubleValue();
    return edge ->
        readValue.apply(edge).anyMatch(value -> value.doubleValue() > share.getFraction() * total);
  }
}
