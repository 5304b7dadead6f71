package io.raftgraph.engine.query.search;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.operator.Expansion;
import io.raftgraph.engine.query.operator.Hop;
import io.raftgraph.engine.query.operator.VertexLookup;
import io.raftgraph.engine.query.request.Steps;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.FindPathsResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds one shortest path by searching from both of its ends, each time from the smaller frontier.
 * The first vertex that both sides reach lies on a shortest path, because the sides advance by
 * whole hops and had no vertex in common before.
 */
final class BidirectionalSearch {
  /** The search from one end. */
  private static final class Side {
    final Expansion expansion;
    final PathTree tree;

    /** The path to each vertex of the tree, by the vertex's index. */
    final List<PathTree.Node> paths = new ArrayList<>(List.of(PathTree.ROOT));

    /** The last vertices of the tree, in the same order. */
    SliceTable frontier;

    Side(QueryExecution execution, VertexId end, Expansion expansion) {
      this.expansion = expansion;
      Slice id = Slice.of(end.toByteArray());
      this.tree = new PathTree(execution, id, true);
      this.frontier = VertexLookup.createTable(execution, id);
    }
  }

  private final QueryExecution execution;
  private final Expansion firstHop;
  private final Side forward;
  private final Side backward;
  private int remainingHopCount;
  private boolean hasFoundPath;

  BidirectionalSearch(QueryExecution execution, PathPlan plan) {
    FindPathsRequest request = plan.request;
    this.execution = execution;
    this.forward = new Side(execution, request.getStart(), plan.edgeExpansions.laterHop());
    this.firstHop = plan.edgeExpansions.firstHop();
    this.backward =
        new Side(
            execution,
            request.getTarget(),
            Expansion.of(
                Steps.reverseDirection(request.getStep()),
                plan.edgeOutput,
                Expansion.Input.VERTICES));
    this.remainingHopCount = request.getMaxHops();
  }

  void expandStart() {
    remainingHopCount--;
    firstHop.expand(execution, forward.frontier, hop -> extendPaths(forward, hop));
  }

  private void startHop() {
    Side side = forward.frontier.size() <= backward.frontier.size() ? forward : backward;
    if (hasFoundPath || side.frontier.size() == 0 || remainingHopCount-- == 0) {
      PathSearch.respond(execution, hasFoundPath);
    } else {
      side.expansion.expand(execution, side.frontier, hop -> extendPaths(side, hop));
    }
  }

  private void extendPaths(Side side, Hop hop) {
    int firstPathIndex = side.paths.size() - hop.vertices().size();
    side.frontier = hop.createNeighborTable(execution.getBudget());
    hop.forEachEdge(
        execution,
        (vertexIndex, edge) -> extendPath(side, side.paths.get(firstPathIndex + vertexIndex), edge),
        () -> {
          hop.releaseBuffers(execution.getBudget());
          startHop();
        });
  }

  private void extendPath(Side side, PathTree.Node parent, EdgeListReader edge) {
    Slice neighbor = edge.getNeighbor();
    if (hasFoundPath || !side.tree.getVertices().add(neighbor)) {
      return;
    }
    side.paths.add(side.tree.extendPath(parent, edge, side.paths.size()));
    side.frontier.add(neighbor);
    int forwardIndex = forward.tree.getVertices().indexOf(neighbor);
    int backwardIndex = backward.tree.getVertices().indexOf(neighbor);
    if (forwardIndex >= 0 && backwardIndex >= 0) {
      hasFoundPath = true;
      WireWriter response = execution.getResponse();
      int start = response.beginDelimitedField(FindPathsResponse.PATHS_FIELD_NUMBER);
      forward.tree.writePath(forward.paths.get(forwardIndex), response);
      backward.tree.writeReturnPath(backward.paths.get(backwardIndex), response);
      response.endDelimited(start);
    }
  }
}
