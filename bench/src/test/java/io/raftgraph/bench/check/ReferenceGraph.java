package io.raftgraph.bench.check;

import io.raftgraph.client.Elements;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.DeleteEdge;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.FindPathsResponse;
import io.raftgraph.protocol.v1.GraphPath;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.v1.VertexId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A naive single-shard graph that executes the benchmark's protobuf requests as the manual
 * describes.
 */
final class ReferenceGraph {
  private record ListId(VertexId vertex, Direction direction, String label) {}

  final List<Change> changes = new ArrayList<>();
  private final Map<VertexId, List<Property>> vertices = new HashMap<>();
  private final Map<ListId, Map<String, Edge>> lists = new HashMap<>();
  private boolean truncated;

  /** If false, the in halves appear only in {@link #changes}. */
  boolean appliesInHalves = true;

  MutationResult applyMutation(Mutation mutation) {
    if (mutation.hasPutVertex()) {
      PutVertex put = mutation.getPutVertex();
      List<Property> before = vertices.get(put.getVertex());
      List<Property> after = mergeProperties(before, put.getPropertiesList(), List.of());
      vertices.put(put.getVertex(), after);
      return addChange(
          Change.newBuilder().setOperation(Change.Operation.PUT_VERTEX).setVertex(put.getVertex()),
          before,
          after);
    }
    if (mutation.hasDeleteEdge()) {
      DeleteEdge delete = mutation.getDeleteEdge();
      Edge before =
          getList(delete.getSource(), Direction.OUT, delete.getLabel()).get(delete.getKey());
      return before == null
          ? MutationResult.newBuilder().setOutcome(MutationResult.Outcome.UNCHANGED).build()
          : changeEdge(before, null);
    }
    PutEdge put = mutation.getPutEdge();
    Edge before = getList(put.getSource(), Direction.OUT, put.getLabel()).get(put.getKey());
    return changeEdge(
        before,
        Edge.newBuilder()
            .setSource(put.getSource())
            .setLabel(put.getLabel())
            .setTarget(put.getTarget())
            .setKey(put.getKey())
            .setTimestampMs(
                Math.max(put.getTimestampMs(), before == null ? 0 : before.getTimestampMs()))
            .addAllProperties(
                mergeProperties(
                    getProperties(before), put.getPropertiesList(), put.getIncrementsList()))
            .build());
  }

  TraverseResponse traverse(TraverseRequest request) {
    truncated = false;
    List<VertexId> frontier = request.getStartList();
    List<Edge> edges = List.of();
    for (Step step : request.getStepsList()) {
      edges =
          frontier.stream()
              .flatMap(vertex -> selectEdges(vertex, step, step.getFromMs()).stream())
              .toList();
      frontier = edges.stream().map(edge -> getNeighbor(edge, step)).distinct().toList();
    }
    TraverseResponse.Builder response = TraverseResponse.newBuilder().setTruncated(truncated);
    switch (request.getResult()) {
      case EDGES -> response.addAllEdges(edges);
      case AGGREGATES ->
          response
              .getAggregatesBuilder()
              .setCountEdges(edges.size())
              .addSum(
                  Elements.createProperty(
                      "amount",
                      edges.stream()
                          .mapToLong(edge -> edge.getProperties(0).getIntegerValue())
                          .sum()));
      default ->
          frontier.stream()
              .filter(vertex -> !(request.getExcludeStart() && vertex.equals(request.getStart(0))))
              .forEach(
                  vertex -> {
                    Vertex.Builder result =
                        response
                            .addVerticesBuilder()
                            .setLabel(vertex.getLabel())
                            .setKey(vertex.getKey());
                    for (String name : request.getVertexPropertiesList()) {
                      result
                          .getPropertiesBuilder()
                          .addProperties(
                              Elements.createProperty(
                                  name, Elements.toMap(vertices.get(vertex)).get(name)));
                    }
                  });
    }
    return response.build();
  }

  FindPathsResponse findCycle(FindPathsRequest request) {
    truncated = false;
    FindPathsResponse.Builder response = FindPathsResponse.newBuilder();
    List<GraphPath> paths = List.of(GraphPath.newBuilder().addVertices(request.getStart()).build());
    for (int hop = 0; hop < request.getMaxHops() && response.getPathsCount() == 0; hop++) {
      List<GraphPath> longerPaths = new ArrayList<>();
      for (GraphPath path : paths) {
        long fromMs = hop == 0 ? 0 : path.getEdges(hop - 1).getTimestampMs() + 1;
        for (Edge edge : selectEdges(path.getVertices(hop), request.getStep(), fromMs)) {
          GraphPath longer = path.toBuilder().addEdges(edge).addVertices(edge.getTarget()).build();
          if (edge.getTarget().equals(request.getStart())) {
            response.clearPaths().addPaths(longer).setOutcome(FindPathsResponse.Outcome.FOUND);
          } else if (!path.getVerticesList().contains(edge.getTarget())) {
            longerPaths.add(longer);
          }
        }
      }
      paths = longerPaths;
    }
    if (response.getPathsCount() == 0 && !truncated) {
      response.setOutcome(FindPathsResponse.Outcome.NOT_FOUND);
    }
    return response.setTruncated(truncated).build();
  }

  private List<Edge> selectEdges(VertexId vertex, Step step, long fromMs) {
    List<Edge> matches =
        getList(vertex, step.getDirection(), step.getLabels(0)).values().stream()
            .filter(edge -> edge.getTimestampMs() >= fromMs)
            .filter(edge -> !step.hasToMs() || edge.getTimestampMs() < step.getToMs())
            .filter(edge -> matchesFilter(step.getEdgeFilter(), edge.getPropertiesList()))
            .filter(
                edge ->
                    matchesFilter(step.getVertexFilter(), vertices.get(getNeighbor(edge, step))))
            .sorted(
                Comparator.comparingLong(Edge::getTimestampMs)
                    .reversed()
                    .thenComparing(edge -> getNeighbor(edge, step).getKey())
                    .thenComparing(Edge::getKey))
            .toList();
    truncated |= matches.size() > step.getLimit();
    return matches.subList(0, Math.min(matches.size(), step.getLimit()));
  }

  private static boolean matchesFilter(Filter filter, List<Property> properties) {
    return !filter.hasGte()
        || (Long) Elements.toMap(properties).get(filter.getProperty())
            >= filter.getGte().getIntegerValue();
  }

  private static VertexId getNeighbor(Edge edge, Step step) {
    return step.getDirection() == Direction.OUT ? edge.getTarget() : edge.getSource();
  }

  private MutationResult changeEdge(Edge before, Edge after) {
    Edge edge = after == null ? before : after;
    getList(edge.getSource(), Direction.OUT, edge.getLabel())
        .compute(edge.getKey(), (_, _) -> after);
    if (appliesInHalves) {
      getList(edge.getTarget(), Direction.IN, edge.getLabel())
          .compute(edge.getKey(), (_, _) -> after);
    }
    Change.Builder change = Change.newBuilder().setEdge(edge.toBuilder().clearProperties());
    change.setOperation(
        after == null ? Change.Operation.DELETE_OUT_EDGE : Change.Operation.PUT_OUT_EDGE);
    MutationResult result = addChange(change, getProperties(before), getProperties(after));
    change.setOperation(
        after == null ? Change.Operation.DELETE_IN_EDGE : Change.Operation.PUT_IN_EDGE);
    addChange(change, getProperties(before), getProperties(after));
    return result;
  }

  private MutationResult addChange(
      Change.Builder change, List<Property> before, List<Property> after) {
    MutationResult.Outcome outcome = MutationResult.Outcome.CREATED;
    if (before != null) {
      change.setBefore(PropertyMap.newBuilder().addAllProperties(before));
      outcome = after == null ? MutationResult.Outcome.DELETED : MutationResult.Outcome.UPDATED;
    }
    if (after != null) {
      change.setAfter(PropertyMap.newBuilder().addAllProperties(after));
    }
    changes.add(change.setSequence(changes.size() + 1L).build());
    return MutationResult.newBuilder().setOutcome(outcome).setVersion(changes.size()).build();
  }

  private Map<String, Edge> getList(VertexId vertex, Direction direction, String label) {
    return lists.computeIfAbsent(new ListId(vertex, direction, label), _ -> new LinkedHashMap<>());
  }

  private static List<Property> getProperties(Edge edge) {
    return edge == null ? null : edge.getPropertiesList();
  }

  private static List<Property> mergeProperties(
      List<Property> before, List<Property> updates, List<Property> increments) {
    Map<String, Object> merged = Elements.toMap(before == null ? List.of() : before);
    merged.putAll(Elements.toMap(updates));
    Elements.toMap(increments)
        .forEach((name, value) -> merged.merge(name, value, (a, b) -> (Long) a + (Long) b));
    return Elements.createProperties(merged);
  }
}
