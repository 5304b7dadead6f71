package io.raftgraph.engine.query.index.plan;

import io.raftgraph.engine.query.index.operator.EdgeColumns;
import io.raftgraph.engine.query.index.operator.FallbackException;
import io.raftgraph.engine.query.index.operator.IndexHop;
import io.raftgraph.engine.query.index.operator.IndexProjection;
import io.raftgraph.engine.query.index.operator.IndexSession;
import io.raftgraph.engine.query.index.operator.IndexStep;
import io.raftgraph.engine.query.index.operator.LongTable;
import io.raftgraph.engine.query.operator.Expansion;
import io.raftgraph.engine.query.request.Steps;
import io.raftgraph.engine.query.search.PathRules;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.TimeWindow;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.FindPathsResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds one shortest path from both of its ends; the counterpart of {@code BidirectionalSearch}.
 */
final class IndexBidirectionalSearch implements IndexPlan {
  /** The search from one end. */
  private static final class Side {
    final IndexStep step;
    final LongTable vertices;

    /** The path to each of {@link #vertices}. */
    final List<IndexPath> paths = new ArrayList<>();

    LongTable frontier;

    Side(IndexSession session, IndexStep step, Slice endId) {
      int end = session.getVertices().resolveVertex(endId);
      this.step = step;
      this.vertices = session.createTable(end);
      this.frontier = session.createTable(end);
      paths.add(IndexPath.startAt(end));
    }

    IndexPath getPath(int vertex) {
      return paths.get(vertices.indexOf(vertex));
    }

    /** Advances by one hop, and returns the first new vertex that {@code other} has, or -1. */
    int advance(IndexSession session, Expansion.Input input, Side other) {
      IndexHop hop = session.expand(step, step.getWindow(), frontier, input);
      EdgeColumns edges = session.getEdges();
      session.getBudget().addCost(2L * (hop.getEndEdge() - hop.getFirstEdge()));
      frontier = session.createTable();
      for (int edge = hop.getFirstEdge(); edge < hop.getEndEdge(); edge++) {
        int neighbor = edges.getNeighbor(edge);
        if (vertices.add(neighbor)) {
          paths.add(getPath(edges.getOwner(edge)).extend(edges, edge));
          frontier.intern(neighbor);
          if (other.vertices.contains(neighbor)) {
            return neighbor;
          }
        }
      }
      return -1;
    }
  }

  private final IndexStep forwardStep;
  private final IndexStep backwardStep;
  private final Slice targetId;
  private final int maxHopCount;
  private final IndexProjection projection;

  IndexBidirectionalSearch(FindPathsRequest request, IndexLayout layout) {
    this.forwardStep = new IndexStep(request.getStep(), layout);
    this.backwardStep = new IndexStep(Steps.reverseDirection(request.getStep()), layout);
    FallbackException.requireCovered(forwardStep.hasWholeEdges());
    this.targetId = Slice.of(request.getTarget().toByteArray());
    this.maxHopCount = request.getMaxHops();
    this.projection = forwardStep.createProjection(request.getEdgePropertiesList());
  }

  @Override
  public boolean examinesFewerEdgesThanShards() {
    return false;
  }

  /** A search for a target is not cached, so it has no other {@code windows}. */
  @Override
  public void run(IndexSession session, List<Slice> startIds, List<TimeWindow> windows) {
    Side forward = new Side(session, forwardStep, startIds.getFirst());
    Side backward = new Side(session, backwardStep, targetId);
    int meeting = forward.advance(session, Expansion.Input.START, backward);
    for (int hopCount = 1; meeting < 0 && hopCount < maxHopCount; hopCount++) {
      boolean isForward = forward.frontier.size() <= backward.frontier.size();
      Side side = isForward ? forward : backward;
      if (side.frontier.size() == 0) {
        break;
      }
      meeting = side.advance(session, Expansion.Input.VERTICES, isForward ? backward : forward);
    }
    WireWriter response = session.getResponse();
    if (meeting >= 0) {
      int start = response.beginDelimitedField(FindPathsResponse.PATHS_FIELD_NUMBER);
      forward.getPath(meeting).writePath(session, projection);
      backward.getPath(meeting).writeReturnPath(session, projection);
      response.endDelimited(start);
    }
    PathRules.writeOutcome(meeting >= 0, session.isTruncated(), response);
  }
}
