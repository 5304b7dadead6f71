package io.raftgraph.testing.history;

import io.raftgraph.client.Elements;
import io.raftgraph.protocol.v1.Aggregates;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.FindPathsResponse;
import io.raftgraph.protocol.v1.GraphPath;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.history.StepSelection.Half;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a traversal or a path search returned everything that it must have seen, and nothing
 * that it cannot have seen (P2, P3, P11). Each vertex may be read at another instant.
 */
final class TraversalChecker {
  /** The union of the {@link StepSelection}s of one hop. Truncation includes earlier hops. */
  private static final class Hop {
    final Set<VertexId> requiredEnds = new LinkedHashSet<>();
    final Set<VertexId> possibleEnds = new LinkedHashSet<>();
    final List<Half> required = new ArrayList<>();
    final List<Half> possible = new ArrayList<>();
    boolean mustBeTruncated;
    boolean mayBeTruncated;

    Hop(List<VertexId> ends) {
      requiredEnds.addAll(ends);
      possibleEnds.addAll(ends);
    }

    Hop expandEnds(Function<VertexId, StepSelection> selector) {
      Hop next = new Hop(List.of());
      next.mustBeTruncated = mustBeTruncated;
      next.mayBeTruncated = mayBeTruncated;
      for (VertexId vertex : possibleEnds) {
        StepSelection selection = selector.apply(vertex);
        next.possible.addAll(selection.possible);
        next.mayBeTruncated |= selection.mayBeTruncated;
        if (requiredEnds.contains(vertex)) {
          next.required.addAll(selection.required);
          next.mustBeTruncated |= selection.mustBeTruncated;
        }
      }
      next.required.forEach(half -> next.requiredEnds.add(half.getNeighbor()));
      next.possible.forEach(half -> next.possibleEnds.add(half.getNeighbor()));
      return next;
    }

    void removeEnd(VertexId end) {
      requiredEnds.remove(end);
      possibleEnds.remove(end);
      required.removeIf(half -> half.getNeighbor().equals(end));
      possible.removeIf(half -> half.getNeighbor().equals(end));
    }
  }

  private final Operation operation;
  private final String promise;
  private final ReadWindow window;

  TraversalChecker(Operation operation, String promise, ReadWindow window) {
    this.operation = operation;
    this.promise = promise;
    this.window = window;
  }

  ReadWindow getWindow() {
    return window;
  }

  void checkTraversal(TraverseRequest request, TraverseResponse response) {
    Hop hop = followSteps(request, request.getStartList());
    checkFlag("truncated", response.getTruncated(), hop);
    switch (request.getResult()) {
      case EDGES -> checkEdges(response.getEdgesList(), hop);
      case PATHS -> checkPaths(request, response.getPathsList(), hop);
      case AGGREGATES -> {
        Aggregates aggregates = response.getAggregates();
        checkCount(
            "count_edges",
            aggregates.getCountEdges(),
            getEdgeIds(hop.required),
            getEdgeIds(hop.possible));
        if (request.getAggregates().getCountVertices()) {
          checkCount(
              "count_vertices", aggregates.getCountVertices(), hop.requiredEnds, hop.possibleEnds);
        }
      }
      case COMMON_VERTICES -> {
        for (VertexId start : request.getStartList()) {
          Hop fromStart = followSteps(request, List.of(start));
          hop.requiredEnds.retainAll(fromStart.requiredEnds);
          hop.possibleEnds.retainAll(fromStart.possibleEnds);
        }
        checkVertices(request, response.getVerticesList(), hop);
      }
      default -> checkVertices(request, response.getVerticesList(), hop);
    }
  }

  /** Checks the page after {@code pageStart}, and returns its edges. */
  List<Half> checkPage(
      TraverseRequest request, TraverseResponse response, @Nullable Half pageStart) {
    Step step = request.getSteps(0);
    Hop hop =
        new Hop(request.getStartList())
            .expandEnds(
                vertex ->
                    new StepSelection(window, vertex, step, request.getPageSize(), pageStart));
    checkEdges(response.getEdgesList(), hop);
    checkFlag("the presence of next_page_token", response.hasNextPageToken(), hop);
    List<Half> halves =
        response.getEdgesList().stream()
            .map(
                edge ->
                    new Half(
                        step.getDirection() == Direction.IN
                            || !edge.getSource().equals(request.getStart(0)),
                        edge))
            .toList();
    require(
        halves.stream().sorted(Half.EDGE_ORDER).toList().equals(halves), "is not in edge order");
    return halves;
  }

  /** Checks a search for one path to a target other than its start. */
  void checkPathSearch(FindPathsRequest request, FindPathsResponse response) {
    Step step = request.getStep();
    // Such a search may also run backward from the target, and so read either half of an edge.
    boolean isReversible =
        !step.hasLimit() && !step.hasVertexFilter() && step.getVertexLabelsCount() == 0;
    int hopLimit = request.getMaxHops();
    for (GraphPath path : response.getPathsList()) {
      require(
          path.getVertices(0).equals(request.getStart())
              && path.getVerticesList().getLast().equals(request.getTarget())
              && path.getEdgesCount() <= hopLimit,
          "has a path that does not fit the request");
      for (int index = 0; index < path.getEdgesCount(); index++) {
        Edge edge = path.getEdges(index);
        VertexId from = path.getVertices(index);
        VertexId to = path.getVertices(index + 1);
        require(
            canFollow(selectEdges(from, step), edge, to)
                || (isReversible && canFollow(selectEdges(to, reverseStep(step)), edge, from)),
            "cannot have followed",
            edge);
      }
      hopLimit = path.getEdgesCount() - 1;
    }
    Hop hop = new Hop(List.of(request.getStart()));
    for (int hopCount = 1; hopCount <= hopLimit; hopCount++) {
      hop = hop.expandEnds(vertex -> selectEdges(vertex, step));

      hop.requiredEnds.clear();
      hop.required.stream()
          .filter(half -> !isReversible || hasStableHalves(half))
          .map(Half::getNeighbor)
          .forEach(hop.requiredEnds::add);
      require(!hop.requiredEnds.contains(request.getTarget()), "misses a path of length", hopCount);
    }
  }

  private static Step reverseStep(Step step) {
    Direction direction =
        switch (step.getDirection()) {
          case OUT -> Direction.IN;
          case IN -> Direction.OUT;
          default -> Direction.BOTH;
        };
    return step.toBuilder().setDirection(direction).build();
  }

  private boolean hasStableHalves(Half half) {
    ElementId outHalf = ElementId.ofOutHalf(half.edge());
    return Stream.of(outHalf, outHalf.getOtherHalf())
        .flatMap(element -> window.listStates(element).stream())
        .allMatch(state -> state.getEdge().getVersion() == half.edge().getVersion());
  }

  private Hop followSteps(TraverseRequest request, List<VertexId> starts) {
    Hop hop = new Hop(starts);
    for (Step step : request.getStepsList()) {
      hop = hop.expandEnds(vertex -> selectEdges(vertex, step));
    }
    if (request.getExcludeStart()) {
      request.getStartList().forEach(hop::removeEnd);
    }
    return hop;
  }

  private StepSelection selectEdges(VertexId vertex, Step step) {
    return new StepSelection(
        window, vertex, step, step.hasLimit() ? step.getLimit() : Integer.MAX_VALUE, null);
  }

  private void checkEdges(List<Edge> edges, Hop hop) {
    Set<Edge> possibleEdges = hop.possible.stream().map(Half::edge).collect(Collectors.toSet());
    edges.forEach(edge -> require(possibleEdges.contains(edge), "cannot have seen", edge));
    checkSet(
        edges.stream().map(ElementId::ofOutHalf).toList(),
        getEdgeIds(hop.required),
        getEdgeIds(hop.possible));
  }

  private void checkPaths(TraverseRequest request, List<GraphPath> paths, Hop hop) {
    for (int index = 0; index < request.getStepsCount(); index++) {
      Step step = request.getSteps(index);
      Map<VertexId, StepSelection> selections = new HashMap<>();
      for (GraphPath path : paths) {
        StepSelection selection =
            selections.computeIfAbsent(
                path.getVertices(index), vertex -> selectEdges(vertex, step));
        require(
            canFollow(selection, path.getEdges(index), path.getVertices(index + 1)),
            "cannot have followed",
            path.getEdges(index));
      }
    }
    checkSet(
        paths.stream()
            .map(path -> ElementId.ofOutHalf(path.getEdgesList().getLast()))
            .distinct()
            .toList(),
        getEdgeIds(hop.required),
        getEdgeIds(hop.possible));
  }

  private static boolean canFollow(StepSelection selection, Edge edge, VertexId neighbor) {
    return selection.possible.stream()
        .anyMatch(half -> half.edge().equals(edge) && half.getNeighbor().equals(neighbor));
  }

  private void checkVertices(TraverseRequest request, List<Vertex> vertices, Hop hop) {
    List<VertexId> ids = new ArrayList<>();
    for (Vertex vertex : vertices) {
      ids.add(Elements.createVertexId(vertex.getLabel(), vertex.getKey()));
      require(
          !request.getIncludeVertexProperties()
              || window.listStates(ElementId.ofVertex(ids.getLast())).stream()
                  .anyMatch(
                      state ->
                          state.getAfter().equals(vertex.getProperties())
                              && vertex.getVersion()
                                  == (state.hasAfter() ? state.getSequence() : 0)),
          "cannot have seen",
          vertex);
    }
    checkSet(ids, hop.requiredEnds, hop.possibleEnds);
  }

  private <T> void checkSet(List<T> returned, Set<T> required, Set<T> possible) {
    Set<T> distinct = new HashSet<>();
    returned.forEach(element -> require(distinct.add(element), "repeats", element));
    returned.forEach(element -> require(possible.contains(element), "cannot have seen", element));
    required.forEach(element -> require(distinct.contains(element), "lacks", element));
  }

  private void checkCount(String name, long count, Set<?> required, Set<?> possible) {
    require(
        required.size() <= count && count <= possible.size(),
        "must have",
        name,
        "from",
        required.size(),
        "to",
        possible.size());
  }

  private void checkFlag(String name, boolean isTruncated, Hop hop) {
    require(isTruncated ? hop.mayBeTruncated : !hop.mustBeTruncated, "is wrong in", name);
  }

  private static Set<ElementId> getEdgeIds(List<Half> halves) {
    return halves.stream()
        .map(half -> ElementId.ofOutHalf(half.edge()))
        .collect(Collectors.toSet());
  }

  void require(boolean condition, Object... finding) {
    if (!condition) {
      throw new PromiseViolation(
          promise,
          Stream.of(List.of("a read"), List.of(finding), List.of("in", operation))
              .flatMap(List::stream)
              .toArray());
    }
  }
}
