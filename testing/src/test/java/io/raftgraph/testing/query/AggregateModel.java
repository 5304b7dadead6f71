package io.raftgraph.testing.query;

import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Aggregates;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.query.TraversalModel.PathEnd;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Computes the expected aggregates and groups with decimal arithmetic. */
record AggregateModel(GraphModel graph, AggregateRequest request, boolean hasHopRange) {
  private static final Comparator<Property> ASCENDING = Comparator.comparing(GraphModel::toNumber);

  void addAggregates(List<PathEnd> ends, TraverseResponse.Builder response) {
    response.setAggregates(aggregateEnds(ends));
    if (request.getAllFields().keySet().stream()
        .noneMatch(field -> field.getName().startsWith("group_by"))) {
      return;
    }
    Map<Aggregates, List<PathEnd>> groups =
        ends.stream()
            .collect(
                Collectors.groupingBy(this::createKey, LinkedHashMap::new, Collectors.toList()));
    groups.forEach(
        (key, members) -> {
          Aggregates.Builder group = aggregateEnds(members).mergeFrom(key);
          if (hasHopRange) {
            group.setHops(members.stream().mapToInt(PathEnd::hopCount).min().orElseThrow());
          }
          response.addGroups(group);
        });
  }

  private static Property computeSum(String name, List<Property> values) {
    BigDecimal sum =
        values.stream().map(GraphModel::toNumber).reduce(BigDecimal.ZERO, BigDecimal::add);
    Property.Builder result = Property.newBuilder().setName(name);
    return values.stream().anyMatch(Property::hasDoubleValue)
        ? result.setDoubleValue(sum.doubleValue()).build()
        : result.setIntegerValue(sum.longValue()).build();
  }

  private Aggregates createKey(PathEnd end) {
    Aggregates.Builder key = Aggregates.newBuilder();
    if (request.getGroupByNeighbor()) {
      key.setVertex(end.getVertex());
    }
    if (request.getGroupByStart()) {
      key.setStart(end.start());
    }
    if (request.getGroupByPrevious()) {
      key.setPrevious(end.half().vertex());
    }
    if (request.getGroupByHops()) {
      key.setHops(end.hopCount());
    }
    return key.addAllEdgeProperties(
            selectNamed(
                end.half().edge().getPropertiesList(), request.getGroupByEdgePropertiesList()))
        .addAllVertexProperties(
            selectNamed(
                graph.getProperties(end.getVertex()), request.getGroupByVertexPropertiesList()))
        .build();
  }

  private Aggregates.Builder aggregateEnds(List<PathEnd> ends) {
    List<Edge> edges = ends.stream().map(end -> end.half().edge()).distinct().toList();
    List<VertexId> vertices = ends.stream().map(PathEnd::getVertex).distinct().toList();
    List<Property> edgeValues =
        edges.stream().flatMap(edge -> edge.getPropertiesList().stream()).toList();
    List<Property> vertexValues =
        vertices.stream().flatMap(id -> graph.getProperties(id).stream()).toList();
    Aggregates.Builder result =
        Aggregates.newBuilder()
            .setCountEdges(edges.size())
            .addAllSum(computeSums(edgeValues, request.getSumList()))
            .addAllMin(findFirstValues(edgeValues, request.getMinList(), ASCENDING))
            .addAllMax(findFirstValues(edgeValues, request.getMaxList(), ASCENDING.reversed()))
            .addAllVertexSum(computeSums(vertexValues, request.getVertexSumList()))
            .addAllVertexMin(findFirstValues(vertexValues, request.getVertexMinList(), ASCENDING))
            .addAllVertexMax(
                findFirstValues(vertexValues, request.getVertexMaxList(), ASCENDING.reversed()));
    if (request.hasNeighborEdges()) {
      result.setNeighborEdges(aggregateNeighborEdges(vertices));
    }
    return request.getCountVertices() ? result.setCountVertices(vertices.size()) : result;
  }

  private Aggregates.NeighborEdges.Builder aggregateNeighborEdges(List<VertexId> neighbors) {
    AggregateRequest.NeighborEdges aggregates = request.getNeighborEdges();
    List<GraphModel.Half> halves =
        neighbors.stream()
            .flatMap(id -> graph.selectEdges(id, aggregates.getStep()).stream())
            .toList();
    List<Property> values =
        halves.stream().flatMap(half -> half.edge().getPropertiesList().stream()).toList();
    return Aggregates.NeighborEdges.newBuilder()
        .setCountEdges(halves.size())
        .addAllSum(computeSums(values, aggregates.getSumList()))
        .addAllMin(findFirstValues(values, aggregates.getMinList(), ASCENDING))
        .addAllMax(findFirstValues(values, aggregates.getMaxList(), ASCENDING.reversed()));
  }

  private static List<Property> computeSums(List<Property> values, List<String> names) {
    return names.stream()
        .distinct()
        .sorted()
        .map(name -> computeSum(name, selectNamed(values, List.of(name))))
        .toList();
  }

  /** An integer precedes an equal double. */
  private static List<Property> findFirstValues(
      List<Property> values, List<String> names, Comparator<Property> order) {
    return names.stream()
        .distinct()
        .sorted()
        .flatMap(
            name ->
                selectNamed(values, List.of(name)).stream()
                    .min(order.thenComparing(Property::hasDoubleValue))
                    .stream())
        .toList();
  }

  private static List<Property> selectNamed(List<Property> values, List<String> names) {
    return values.stream().filter(value -> names.contains(value.getName())).toList();
  }
}
