package io.raftgraph.testing.query;

import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.GraphPath;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.SubgraphResponse;
import io.raftgraph.protocol.v1.TimeOrder;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.query.GraphModel.Half;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Computes the expected response of a traversal or a subgraph request by brute force. */
final class TraversalModel {
  /** The start vertex, the last edge and the length of a path. */
  record PathEnd(VertexId start, Half half, int hopCount) {
    VertexId getVertex() {
      return half.getNeighbor();
    }
  }

  private final GraphModel graph;

  TraversalModel(GraphModel graph) {
    this.graph = graph;
  }

  static boolean hasHopRange(TraverseRequest request) {
    return request.getStepsList().stream().anyMatch(Step::hasMaxHops);
  }

  /** Returns the response before {@link SelectionModel} applies. */
  TraverseResponse traverse(TraverseRequest request) {
    List<VertexId> starts = request.getStartList().stream().distinct().toList();
    boolean returnsPaths = request.getResult().name().endsWith("PATHS");
    List<List<Half>> paths =
        starts.stream()
            .flatMap(start -> findPaths(request, start, returnsPaths).stream())
            .filter(
                path ->
                    !(request.getExcludeStart() && starts.contains(path.getLast().getNeighbor())))
            .toList();
    List<PathEnd> ends = paths.stream().map(TraversalModel::getEnd).toList();
    TraverseResponse.Builder response =
        TraverseResponse.newBuilder().addAllMissingStart(graph.findMissing(starts));
    switch (request.getResult()) {
      case EDGES ->
          getEdges(ends.stream().map(PathEnd::half).toList())
              .forEach(
                  edge ->
                      response.addEdges(
                          GraphModel.projectEdge(edge, request.getEdgePropertiesList())));
      case PATHS, SIMPLE_PATHS -> addPaths(request, paths, response);
      case AGGREGATES ->
          new AggregateModel(graph, request.getAggregates(), hasHopRange(request))
              .addAggregates(ends, response);
      default -> addVertices(request, ends, response);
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
    SubgraphResponse.Builder response =
        SubgraphResponse.newBuilder()
            .addAllMissingStart(graph.findMissing(List.of(request.getStart())));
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

  /** Returns all paths, or one for each {@link PathEnd}. */
  private List<List<Half>> findPaths(TraverseRequest request, VertexId start, boolean keepsAll) {
    List<List<Half>> completed = List.of(List.of());
    boolean followsOrderedStep = false;
    for (Step step : request.getStepsList()) {
      List<List<Half>> open = completed;
      completed = new ArrayList<>();
      for (int hop = 1; hop <= Math.max(1, step.getMaxHops()); hop++) {
        boolean isOrdered = hop > 1 || followsOrderedStep;
        Set<Object> seen = new HashSet<>();
        open =
            open.stream()
                .flatMap(path -> extendPath(start, path, step, isOrdered))
                .filter(path -> seen.add(keepsAll ? path : getEnd(path)))
                .toList();
        if (hop >= step.getMinHops()) {
          completed.addAll(open);
        }
      }
      followsOrderedStep = step.getTimeOrder() != TimeOrder.UNORDERED;
    }
    return completed;
  }

  private Stream<List<Half>> extendPath(
      VertexId start, List<Half> path, Step step, boolean isOrdered) {
    return graph
        .selectEdges(
            path.isEmpty() ? start : path.getLast().getNeighbor(),
            step,
            edge ->
                !isOrdered
                    || GraphModel.isInOrder(step.getTimeOrder(), path.getLast().edge(), edge))
        .stream()
        .map(half -> Stream.concat(path.stream(), Stream.of(half)).toList());
  }

  private void addVertices(
      TraverseRequest request, List<PathEnd> ends, TraverseResponse.Builder response) {
    for (VertexId id : ends.stream().map(PathEnd::getVertex).distinct().toList()) {
      List<PathEnd> arrivals = ends.stream().filter(end -> end.getVertex().equals(id)).toList();
      Vertex.Builder vertex =
          graph
              .projectVertex(
                  id, request.getIncludeVertexProperties(), request.getVertexPropertiesList())
              .toBuilder();
      if (hasHopRange(request)) {
        vertex.setHops(arrivals.stream().mapToInt(PathEnd::hopCount).min().orElseThrow());
      }
      if (request.getResult() == TraverseRequest.Result.VERTICES
          || arrivals.stream().map(PathEnd::start).toList().containsAll(request.getStartList())) {
        response.addVertices(vertex);
      }
    }
  }

  /** For SIMPLE_PATHS, adds all paths of which the response has one per sequence of vertices. */
  private static void addPaths(
      TraverseRequest request, List<List<Half>> paths, TraverseResponse.Builder response) {
    Set<GraphPath> seen = new HashSet<>();
    for (List<Half> halves : paths) {
      GraphPath path = GraphPath.newBuilder().addVertices(halves.getFirst().vertex()).build();
      for (Half half : halves) {
        path = GraphModel.extendPath(path, half, request.getEdgePropertiesList());
      }
      if (seen.add(path)
          && (request.getResult() == TraverseRequest.Result.PATHS
              || Set.copyOf(path.getVerticesList()).size() == path.getVerticesCount())) {
        response.addPaths(path);
      }
    }
  }

  private static PathEnd getEnd(List<Half> path) {
    return new PathEnd(path.getFirst().vertex(), path.getLast(), path.size());
  }

  private static List<Edge> getEdges(List<Half> halves) {
    return halves.stream().map(Half::edge).distinct().toList();
  }
}
