package io.raftgraph.engine.query.index.plan;

import io.raftgraph.engine.query.index.operator.EdgeColumns;
import io.raftgraph.engine.query.index.operator.FallbackException;
import io.raftgraph.engine.query.index.operator.IndexHop;
import io.raftgraph.engine.query.index.operator.IndexProjection;
import io.raftgraph.engine.query.index.operator.IndexSession;
import io.raftgraph.engine.query.index.operator.IndexStep;
import io.raftgraph.engine.query.index.operator.LongTable;
import io.raftgraph.engine.query.index.operator.RowSelection;
import io.raftgraph.engine.query.operator.Expansion;
import io.raftgraph.engine.query.operator.FilteredExpansion;
import io.raftgraph.engine.query.search.PathPlan;
import io.raftgraph.engine.query.search.PathRules;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.TimeOrders;
import io.raftgraph.graph.traversal.TimeWindow;
import io.raftgraph.index.IndexReader;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.FindPathsResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link FindPathsRequest} by a breadth-first search; the counterpart of {@code
 * PathSearch}.
 *
 * <p>Few vertices lie on a short cycle. So a cycle search also runs without whole edges, and is
 * left to the shards only if it finds one.
 */
final class IndexPathSearch implements IndexPlan {
  /** No vertex has this id. */
  private static final int NO_TARGET = IndexReader.NO_VERTEX;

  /** One read. */
  private final class Search {
    private final IndexSession session;
    private final EdgeColumns edges;
    private final int target;

    /** If the search prunes paths: the lowest rank that continues a path from each vertex. */
    private final LongTable minRanks;

    /** The paths of {@link #hopCount} hops that may be extended. */
    private List<IndexPath> paths = new ArrayList<>(1);

    private int hopCount;
    private int foundCount;

    Search(IndexSession session, int start) {
      this.session = session;
      this.edges = session.getEdges();
      this.target =
          rules.isCycle()
              ? start
              : targetId == null ? NO_TARGET : session.getVertices().resolveVertex(targetId);
      this.minRanks = session.createTable(start);
      paths.add(IndexPath.startAt(start));
    }

    void findPaths(TimeWindow window) {
      while (!paths.isEmpty()
          && hopCount < request.getMaxHops()
          && !rules.hasFoundEnough(foundCount)) {
        Expansion.Input input =
            hopCount++ == 0 ? Expansion.Input.START : Expansion.Input.RANKED_VERTICES;
        extendPaths(session.expand(step, window, collectEnds(), input));
        if (until != null) {
          endPaths(until);
        }
      }
      PathRules.writeOutcome(foundCount > 0, session.isTruncated(), session.getResponse());
    }

    /** Returns the distinct ends of the paths, with the lowest rank that continues one. */
    private LongTable collectEnds() {
      LongTable ends = session.createTable();
      for (int index = 0; index < paths.size(); index++) {
        ends.putMinimum(paths.get(index).vertex(), getNextRank(paths.get(index)));
      }
      return ends;
    }

    private void extendPaths(IndexHop hop) {
      List<IndexPath> parents = paths;
      paths = new ArrayList<>();
      boolean needsTarget = target != NO_TARGET && hopCount == request.getMaxHops();
      for (int index = 0; index < parents.size(); index++) {
        IndexPath parent = parents.get(index);
        int vertexIndex = hop.getVertices().indexOf(parent.vertex());
        int endEdge = hop.getEndEdge(vertexIndex);
        session.getBudget().addCost(endEdge - hop.getFirstEdge(vertexIndex));
        for (int edge = hop.getFirstEdge(vertexIndex); edge < endEdge; edge++) {
          if (!needsTarget || edges.getNeighbor(edge) == target) {
            extendPath(parent, edge);
            if (rules.hasFoundEnough(foundCount)) {
              return;
            }
          }
        }
      }
      if (rules.prunesPaths()) {
        dropSupersededPaths();
      }
    }

    private void extendPath(IndexPath parent, int edge) {
      if (!rules.prunesPaths()) {
        session.getBudget().addExaminedEdges(1);
      }
      long timestampMs = edges.getTimestampMs(edge);
      if (hopCount > 1
          && !rules.continuesInTime(
              parent.firstTimestampMs(), parent.lastTimestampMs(), timestampMs)) {
        return;
      }
      int neighbor = edges.getNeighbor(edge);
      if (neighbor == target) {
        if (rules.isLongEnough(hopCount)
            && !(rules.mayRepeatEdge(hopCount) && isSameEdge(parent.edge(), edge))) {
          writePath(parent.extend(edges, edge));
        }
      } else if (rules.prunesPaths()
          ? lowerMinRank(neighbor, rules.getNextRank(timestampMs))
          : !parent.containsVertex(neighbor)) {
        paths.add(parent.extend(edges, edge));
      }
    }

    /** Returns false if an earlier path has reached {@code vertex} with no higher rank. */
    private boolean lowerMinRank(int vertex, long rank) {
      int oldSize = minRanks.size();
      int index = minRanks.intern(vertex);
      if (index < oldSize && minRanks.getValue(index) <= rank) {
        return false;
      }
      minRanks.setValue(index, rank);
      return true;
    }

    private void dropSupersededPaths() {
      int keptCount = 0;
      for (int index = 0; index < paths.size(); index++) {
        IndexPath path = paths.get(index);
        if (minRanks.getValue(minRanks.indexOf(path.vertex())) >= getNextRank(path)) {
          paths.set(keptCount++, path);
        }
      }
      while (paths.size() > keptCount) {
        paths.removeLast();
      }
    }

    /** Ends the paths whose end satisfies {@code goal}, and keeps the others. */
    private void endPaths(RowSelection goal) {
      List<IndexPath> candidates = paths;
      paths = new ArrayList<>();
      for (int index = 0; index < candidates.size() && !rules.hasFoundEnough(foundCount); index++) {
        IndexPath path = candidates.get(index);
        if (!session.getRows().acceptsVertex(path.vertex(), goal)) {
          paths.add(path);
        } else if (rules.isLongEnough(hopCount)) {
          writePath(path);
        }
      }
    }

    private boolean isSameEdge(int firstEdge, int secondEdge) {
      EdgeSet distinctEdges = new EdgeSet(session);
      return distinctEdges.intern(firstEdge) == distinctEdges.intern(secondEdge);
    }

    private long getNextRank(IndexPath path) {
      return path.parent() == null
          ? TimeOrders.UNBOUNDED
          : rules.getNextRank(path.lastTimestampMs());
    }

    private void writePath(IndexPath path) {
      FallbackException.requireCovered(hasWholeEdges);
      foundCount++;
      int start = session.getResponse().beginDelimitedField(FindPathsResponse.PATHS_FIELD_NUMBER);
      path.writePath(session, projection);
      session.getResponse().endDelimited(start);
    }
  }

  private final FindPathsRequest request;
  private final PathRules rules;
  private final IndexStep step;
  private final boolean hasWholeEdges;
  private final IndexProjection projection;
  private final @Nullable Slice targetId;
  private final @Nullable RowSelection until;

  IndexPathSearch(PathPlan plan, IndexLayout layout) {
    this.request = plan.request;
    this.rules = plan.rules;
    this.step = new IndexStep(request.getStep(), layout);
    this.hasWholeEdges = step.hasWholeEdges();
    FallbackException.requireCovered(hasWholeEdges || rules.isCycle());
    this.projection = step.createProjection(request.getEdgePropertiesList());
    this.targetId = request.hasTarget() ? Slice.of(request.getTarget().toByteArray()) : null;
    this.until = request.hasUntil() ? RowSelection.forFilter(request.getUntil(), layout) : null;
  }

  @Override
  public boolean examinesFewerEdgesThanShards() {
    return FilteredExpansion.isNeeded(request.getStep());
  }

  @Override
  public void run(IndexSession session, List<Slice> startIds, List<TimeWindow> windows) {
    new Search(session, session.getVertices().resolveVertex(startIds.getFirst()))
        .findPaths(step.selectWindow(windows, 0));
  }
}
