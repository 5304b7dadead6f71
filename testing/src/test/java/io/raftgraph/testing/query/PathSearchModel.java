package io.raftgraph.testing.query;

import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.GraphPath;
import io.raftgraph.protocol.v1.TimeOrder;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.query.GraphModel.Half;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Enumerates all simple paths of a search, without pruning. */
final class PathSearchModel {
  private PathSearchModel() {}

  /** Returns all paths up to the hop that completes {@code max_paths}, shortest first. */
  static List<GraphPath> findPaths(GraphModel graph, FindPathsRequest request) {
    List<GraphPath> found = new ArrayList<>();
    List<GraphPath> open = List.of(GraphPath.newBuilder().addVertices(request.getStart()).build());
    VertexId target = request.getCycle() ? request.getStart() : request.getTarget();
    for (int hop = 1;
        hop <= request.getMaxHops() && found.size() < Math.max(1, request.getMaxPaths());
        hop++) {
      List<GraphPath> extended =
          open.stream().flatMap(path -> extendPath(graph, request, path).stream()).toList();
      open = new ArrayList<>();
      for (GraphPath path : extended) {
        VertexId end = path.getVertices(hop);
        boolean isSimple = path.getVerticesList().indexOf(end) == hop;
        boolean isGoal =
            request.hasUntil()
                ? isSimple && GraphModel.matchesFilter(request.getUntil(), graph.getProperties(end))
                : end.equals(target);
        if (isGoal && hop >= request.getMinHops()) {
          found.add(path);
        } else if (isSimple && !isGoal) {
          open.add(path);
        }
      }
    }
    return found;
  }

  private static List<GraphPath> extendPath(
      GraphModel graph, FindPathsRequest request, GraphPath path) {
    TimeOrder order =
        request.getRisingTimestamps() ? TimeOrder.RISING : request.getStep().getTimeOrder();
    Predicate<Edge> continuesPath =
        edge ->
            path.getEdgesCount() == 0
                || GraphModel.isInOrder(order, path.getEdgesList().getLast(), edge);
    List<GraphPath> extended = new ArrayList<>();
    for (Half half :
        graph.selectEdges(path.getVerticesList().getLast(), request.getStep(), continuesPath)) {
      GraphPath next = GraphModel.extendPath(path, half, List.of());
      long durationMs = Math.abs(half.edge().getTimestampMs() - next.getEdges(0).getTimestampMs());
      if (!path.getEdgesList().contains(half.edge())
          && (!request.hasMaxDurationMs() || durationMs <= request.getMaxDurationMs())) {
        extended.add(next);
      }
    }
    return extended;
  }
}
