package io.raftgraph.testing.query;

import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Aggregates;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.GraphPath;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.SubgraphResponse;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.query.GraphModel.Half;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;

/** Computes the expected response of a traversal or a subgraph request by brute force. */
final class TraversalModel {
  private final GraphModel graph;

  TraversalModel(GraphModel graph) {
    this.graph = graph;
  }

  TraverseResponse traverse(TraverseRequest request) {
    List<VertexId> starts = request.getStartList().stream().distinct().toList();
    List<Half> halves = selectLastEdges(request, starts);
    TraverseResponse.Builder response = TraverseResponse.newBuilder();
    List<VertexId> ends = new ArrayList<>(getNeighbors(halves));
    switch (request.getResult()) {
      case EDGES ->
          getEdges(halves)
              .forEach(
                  edge ->
                      response.addEdges(
                          GraphModel.projectEdge(edge, request.getEdgePropertiesList())));
      case PATHS ->
          starts.forEach(
              start ->
                  addPaths(request, GraphPath.newBuilder().addVertices(start).build(), response));
      case AGGREGATES -> addAggregates(request.getAggregates(), halves, response);
      default -> {
        if (request.getResult() == TraverseRequest.Result.COMMON_VERTICES) {
          starts.forEach(
              start -> ends.retainAll(getNeighbors(selectLastEdges(request, List.of(start)))));
        }
        for (VertexId end : ends) {
          response.addVertices(
              graph.projectVertex(
                  end, request.getIncludeVertexProperties(), request.getVertexPropertiesList()));
        }
      }
    }
    return response.setTruncated(graph.takeTruncated()).build();
  }

  SubgraphResponse getSubgraph(SubgraphRequest request) {
    List<VertexId> vertices = new ArrayList<>(List.of(request.getStart()));
    List<Half> halves = new ArrayList<>();
    int expandedCount = 0;
    for (int hop = 0; hop < request.getMaxHops(); hop++) {
      for (int frontierEnd = vertices.size(); expandedCount < frontierEnd; expandedCount++) {
        for (Half half : graph.selectEdges(vertices.get(expandedCount), request.getStep())) {
          if (!vertices.contains(half.getNeighbor())
              && vertices.size() != request.getMaxVertices()) {
            vertices.add(half.getNeighbor());
          }
          halves.add(half);
        }
      }
    }
    boolean hasDroppedVertex = halves.removeIf(half -> !vertices.contains(half.getNeighbor()));
    SubgraphResponse.Builder response = SubgraphResponse.newBuilder();
    for (VertexId id : vertices) {
      response.addVertices(
          graph.projectVertex(
              id, request.getIncludeVertexProperties(), request.getVertexPropertiesList()));
    }
    getEdges(halves)
        .forEach(
            edge ->
                response.addEdges(GraphModel.projectEdge(edge, request.getEdgePropertiesList())));
    return response.setTruncated(graph.takeTruncated() || hasDroppedVertex).build();
  }

  private List<Half> selectLastEdges(TraverseRequest request, List<VertexId> starts) {
    List<VertexId> frontier = starts;
    List<Half> halves = List.of();
    for (Step step : request.getStepsList()) {
      halves =
          frontier.stream().flatMap(vertex -> graph.selectEdges(vertex, step).stream()).toList();
      frontier = getNeighbors(halves);
    }
    return halves.stream().filter(half -> !isExcluded(request, half.getNeighbor())).toList();
  }

  private void addPaths(
      TraverseRequest request, GraphPath path, TraverseResponse.Builder response) {
    VertexId end = path.getVerticesList().getLast();
    if (path.getEdgesCount() < request.getStepsCount()) {
      for (Half half : graph.selectEdges(end, request.getSteps(path.getEdgesCount()))) {
        addPaths(
            request, GraphModel.extendPath(path, half, request.getEdgePropertiesList()), response);
      }
    } else if (!isExcluded(request, end)) {
      response.addPaths(path);
    }
  }

  private static void addAggregates(
      AggregateRequest request, List<Half> halves, TraverseResponse.Builder response) {
    response.setAggregates(aggregateEdges(request, halves));
    if (request.getCountVertices()) {
      response.getAggregatesBuilder().setCountVertices(getNeighbors(halves).size());
    }
    if (request.getGroupByNeighbor()) {
      for (VertexId neighbor : getNeighbors(halves)) {
        List<Half> group =
            halves.stream().filter(half -> half.getNeighbor().equals(neighbor)).toList();
        response.addGroups(aggregateEdges(request, group).setVertex(neighbor));
      }
    }
  }

  private static Aggregates.Builder aggregateEdges(AggregateRequest request, List<Half> halves) {
    Aggregates.Builder result = Aggregates.newBuilder().setCountEdges(getEdges(halves).size());
    for (String name : new TreeSet<>(request.getSumList())) {
      List<Property> values = getValues(halves, name);
      BigDecimal sum =
          values.stream().map(GraphModel::toNumber).reduce(BigDecimal.ZERO, BigDecimal::add);
      Property.Builder property =
          result.addSumBuilder().setName(name).setIntegerValue(sum.longValue());
      if (values.stream().anyMatch(Property::hasDoubleValue)) {
        property.setDoubleValue(sum.doubleValue());
      }
    }
    Comparator<Property> order = Comparator.comparing(GraphModel::toNumber);
    for (String name : new TreeSet<>(request.getMinList())) {
      getValues(halves, name).stream().min(order).ifPresent(result::addMin);
    }
    for (String name : new TreeSet<>(request.getMaxList())) {
      getValues(halves, name).stream().max(order).ifPresent(result::addMax);
    }
    return result;
  }

  private static List<Property> getValues(List<Half> halves, String name) {
    return getEdges(halves).stream()
        .flatMap(
            edge -> GraphModel.projectProperties(edge.getPropertiesList(), List.of(name)).stream())
        .toList();
  }

  private static boolean isExcluded(TraverseRequest request, VertexId end) {
    return request.getExcludeStart() && request.getStartList().contains(end);
  }

  private static List<VertexId> getNeighbors(List<Half> halves) {
    return halves.stream().map(Half::getNeighbor).distinct().toList();
  }

  private static List<Edge> getEdges(List<Half> halves) {
    return halves.stream().map(Half::edge).distinct().toList();
  }
}
