package io.raftgraph.engine.query.search;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.operator.Expansion;
import io.raftgraph.engine.query.operator.Hop;
import io.raftgraph.engine.query.operator.VertexLookup;
import io.raftgraph.engine.query.scatter.Records;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.graph.traversal.TimeOrders;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.FindPathsResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link FindPathsRequest} by a breadth-first search over simple paths.
 *
 * <p>If {@link PathRules#prunesPaths}, the value of a vertex in the tree's table is the lowest rank
 * that continues it. Otherwise all paths are enumerated, within the request's budget. Either way a
 * vertex is expanded at most once per hop.
 */
final class PathSearch {
  private static final int INITIAL_PATH_COUNT = 16;

  private final QueryExecution execution;
  private final PathPlan plan;
  private final FindPathsRequest request;
  private final PathPlan.Expansions expansions;
  private final Slice start;
  private final PathTree tree;

  /** The vertex at which a path ends; null for {@code until}. */
  private final @Nullable Slice target;

  private final PathRules rules;

  /** The paths of {@link #hopCount} hops that may be extended. */
  private List<PathTree.Node> paths = List.of(PathTree.ROOT);

  private int hopCount;
  private int foundCount;

  PathSearch(QueryExecution execution, PathPlan plan, PathPlan.Expansions expansions, Slice start) {
    this.execution = execution;
    this.plan = plan;
    this.request = plan.request;
    this.expansions = expansions;
    this.rules = plan.rules;
    this.start = start;
    this.tree = new PathTree(execution, start, expansions.returnsEdges());
    this.target =
        rules.isCycle()
            ? start
            : request.hasTarget() ? Slice.of(request.getTarget().toByteArray()) : null;
  }

  void startHop() {
    if (foundCount > 0 && !expansions.returnsEdges()) {
      execution.restartWithPlan(
          next -> new PathSearch(next, plan, plan.edgeExpansions, start).startHop());
    } else if (paths.isEmpty()
        || hopCount == request.getMaxHops()
        || rules.hasFoundEnough(foundCount)) {
      respond(execution, foundCount > 0);
    } else {
      collectEnds(ends -> selectExpansion().expand(execution, ends, this::extendPaths));
    }
  }

  private Expansion selectExpansion() {
    Expansion expansion = hopCount == 0 ? expansions.firstHop() : expansions.laterHop();
    return target != null && hopCount + 1 == request.getMaxHops()
        ? expansion.restrictToNeighbor(target)
        : expansion;
  }

  /**
   * Drops the paths that a path of the same hop superseded, and collects the distinct ends of the
   * others. An end's value is the lowest rank that continues a path.
   */
  private void collectEnds(Consumer<SliceTable> next) {
    SliceTable ends = execution.getBudget().createTable(paths.size());
    List<PathTree.Node> candidates = takePaths();
    execution.forEachIndex(
        candidates.size(),
        pathIndex -> {
          PathTree.Node path = candidates.get(pathIndex);
          if (rules.prunesPaths()
              && tree.getVertices().getValue(path.vertexIndex()) < getNextRank(path)) {
            return;
          }
          paths.add(path);
          ends.putMinimum(getEnd(path), getNextRank(path));
        },
        () -> next.accept(ends));
  }

  private void extendPaths(Hop hop) {
    hopCount++;
    Iterator<PathTree.Node> parents = takePaths().iterator();
    if (!hop.hasEdges()) {
      finishHop(hop);
      return;
    }
    execution.repeat(
        new BooleanSupplier() {
          private final EdgeListReader edge = new EdgeListReader();
          private PathTree.Node parent = PathTree.ROOT;

          @Override
          public boolean getAsBoolean() {
            if (edge.next()) {
              extendPath(parent, edge);
              return !rules.hasFoundEnough(foundCount);
            }
            if (!parents.hasNext()) {
              return false;
            }
            parent = parents.next();
            edge.open(hop.edgeLists().get(hop.vertices().indexOf(getEnd(parent))));
            return true;
          }
        },
        () -> finishHop(hop));
  }

  private void extendPath(PathTree.Node parent, EdgeListReader edge) {
    if (!rules.prunesPaths()) {
      execution.getBudget().addExaminedEdges(1);
    }
    if (hopCount > 1
        && !rules.continuesInTime(
            parent.firstTimestampMs(), parent.lastTimestampMs(), edge.getTimestampMs())) {
      return;
    }
    SliceTable vertices = tree.getVertices();
    int oldSize = vertices.size();
    int neighborIndex = vertices.intern(edge.getNeighbor());
    if (edge.getNeighbor().equals(target)) {
      if (rules.isLongEnough(hopCount)
          && !(rules.mayRepeatEdge(hopCount) && tree.isLastEdge(parent, edge))) {
        writePath(tree.extendPath(parent, edge, neighborIndex));
      }
    } else if (!rules.prunesPaths()) {
      if (!parent.containsVertex(neighborIndex)) {
        paths.add(tree.extendPath(parent, edge, neighborIndex));
      }
    } else if (neighborIndex == oldSize
        || rules.getNextRank(edge.getTimestampMs()) < vertices.getValue(neighborIndex)) {
      paths.add(tree.extendPath(parent, edge, neighborIndex));
      vertices.setValue(neighborIndex, getNextRank(paths.getLast()));
    }
  }

  private void finishHop(Hop hop) {
    hop.releaseBuffers(execution.getBudget());
    if (request.hasUntil()) {
      collectEnds(
          ends ->
              new VertexLookup(request.getUntil(), List.of())
                  .readVertices(execution, ends, results -> endPaths(ends, results)));
    } else {
      startHop();
    }
  }

  /** Ends the paths whose end satisfies {@code until}, and continues with the others. */
  private void endPaths(SliceTable ends, Records filterResults) {
    List<PathTree.Node> candidates = takePaths();
    execution.forEachIndex(
        candidates.size(),
        index -> {
          PathTree.Node path = candidates.get(index);
          if (filterResults.get(ends.indexOf(getEnd(path))).isEmpty()) {
            paths.add(path);
          } else if (rules.isLongEnough(hopCount) && !rules.hasFoundEnough(foundCount)) {
            writePath(path);
          }
        },
        () -> {
          execution.getBudget().releaseTable(ends);
          filterResults.release(execution.getBudget());
          startHop();
        });
  }

  /** Returns the lowest rank of an edge that continues {@code path}. */
  private long getNextRank(PathTree.Node path) {
    return path.parent() == null ? TimeOrders.UNBOUNDED : rules.getNextRank(path.lastTimestampMs());
  }

  private Slice getEnd(PathTree.Node path) {
    return tree.getVertices().get(path.vertexIndex());
  }

  private List<PathTree.Node> takePaths() {
    List<PathTree.Node> taken = paths;
    paths = new ArrayList<>(Math.max(taken.size(), INITIAL_PATH_COUNT));
    return taken;
  }

  private void writePath(PathTree.Node path) {
    foundCount++;
    if (!expansions.returnsEdges()) {
      return;
    }
    WireWriter response = execution.getResponse();
    int pathOffset = response.beginDelimitedField(FindPathsResponse.PATHS_FIELD_NUMBER);
    tree.writePath(path, response);
    response.endDelimited(pathOffset);
  }

  /** Adds the outcome to the paths that were written, and responds. */
  static void respond(QueryExecution execution, boolean hasFoundPath) {
    PathRules.writeOutcome(hasFoundPath, execution.isTruncated(), execution.getResponse());
    execution.respond();
  }
}
