package io.raftgraph.cypher.execution;

import static java.util.Objects.requireNonNull;

import io.raftgraph.cypher.ast.HopRange;
import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.graph.TimeWindow;
import io.raftgraph.cypher.value.Direction;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A breadth-first search from both ends, which expands the smaller frontier by one level at a time.
 */
final class ShortestPathSearch {
  private static final int VISIT_BYTES = 128;

  private final Row row;
  private final HopReader reader;
  private final Execution execution;
  private final boolean findsAll;
  private final RowBuffer memory;

  ShortestPathSearch(Row row, HopReader reader, Execution execution, boolean findsAll) {
    this.row = row;
    this.reader = reader;
    this.execution = execution;
    this.findsAll = findsAll;
    memory = new RowBuffer(execution.getBudget());
  }

  /**
   * Passes the shortest non-empty paths to {@code visitor}, while it returns true. A cycle needs a
   * direction, or it could return along its first edge.
   */
  void search(
      VertexId start,
      VertexId end,
      Direction direction,
      int maxHops,
      Predicate<List<Edge>> visitor) {
    Side forward = new Side(start, direction);
    Side backward = new Side(end, direction.reverse());
    if (start.equals(end)) {
      // The forward side moves first, and may reach its origin again.
      forward.arrivals.clear();
    }
    for (int length = 1;
        length <= maxHops && !forward.frontier.isEmpty() && !backward.frontier.isEmpty();
        length++) {
      Side smaller = forward.frontier.size() <= backward.frontier.size() ? forward : backward;
      smaller.advance();
      if (length > HopRange.MAX_HOPS && !smaller.frontier.isEmpty()) {
        throw TrailSearch.createHopLimitError();
      }
      // The sides have not met before, so every shortest path has exactly one vertex in both
      // frontiers.
      List<VertexId> meetings =
          forward.frontier.stream().filter(backward.frontier::contains).toList();
      for (VertexId meeting : meetings) {
        if (!forward.walkBack(
            meeting,
            forward.depth,
            new ArrayList<>(),
            head ->
                backward.walkBack(
                    meeting,
                    backward.depth,
                    new ArrayList<>(head.reversed()),
                    path -> visitor.test(List.copyOf(path))))) {
          break;
        }
      }
      if (!meetings.isEmpty()) {
        break;
      }
    }
    memory.clear();
  }

  private final class Side {
    private final Direction direction;

    /** For each visited vertex, the edges by which shortest paths arrive. */
    private final Map<VertexId, List<Edge>> arrivals = new HashMap<>();

    private Set<VertexId> frontier;
    private int depth;

    Side(VertexId origin, Direction direction) {
      this.direction = direction;
      arrivals.put(origin, List.of());
      frontier = Set.of(origin);
    }

    void advance() {
      List<HopReader.Origin> origins =
          frontier.stream()
              .map(vertex -> new HopReader.Origin(row, vertex, null, TimeWindow.ALL))
              .toList();
      Set<VertexId> next = new LinkedHashSet<>();
      for (int start = 0; start < origins.size(); start += BatchingSink.BATCH_SIZE) {
        List<HopReader.Origin> batch =
            origins.subList(start, Math.min(origins.size(), start + BatchingSink.BATCH_SIZE));
        reader.read(
            batch,
            direction,
            Expansion.NO_LIMIT,
            false,
            execution,
            (index, edge) -> {
              VertexId neighbor = edge.id().getNeighbor(batch.get(index).vertex());
              if (!arrivals.containsKey(neighbor) || (findsAll && next.contains(neighbor))) {
                next.add(neighbor);
                arrivals.computeIfAbsent(neighbor, _ -> new ArrayList<>(1)).add(edge);
                memory.retain(VISIT_BYTES + execution.getBudget().estimateBytes(edge));
              }
            });
      }
      frontier = next;
      depth++;
    }

    /**
     * Appends each path from {@code vertex} to the origin to {@code edges}, and returns false once
     * {@code visitor} does.
     */
    boolean walkBack(
        VertexId vertex, int hopCount, List<Edge> edges, Predicate<List<Edge>> visitor) {
      execution.getBudget().countSteps(1);
      if (hopCount == 0) {
        return visitor.test(edges);
      }
      for (Edge edge : requireNonNull(arrivals.get(vertex))) {
        edges.add(edge);
        if (!walkBack(edge.id().getNeighbor(vertex), hopCount - 1, edges, visitor)) {
          return false;
        }
        edges.removeLast();
      }
      return true;
    }
  }
}
