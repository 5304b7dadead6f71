package io.raftgraph.cypher.graph;

import io.raftgraph.cypher.value.Direction;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import java.util.Map;
import java.util.Set;

/**
 * The condition that none of a vertex's edges with {@code direction} and {@code labels} was put or
 * deleted since they were read at one instant. Empty {@code labels} select all.
 *
 * @param maxVersionsByShard the highest version that was read, by the shard of the edge's source
 * @param minEdgeCount the number of those that the transaction does not delete in another way
 */
public record UnchangedEdges(
    Direction direction,
    Set<String> labels,
    Map<Integer, Long> maxVersionsByShard,
    int minEdgeCount) {
  /** The most edges that the store reads at one instant, and that it checks. */
  public static final int MAX_EDGE_COUNT = 32_768;

  public UnchangedEdges withMinEdgeCount(int newCount) {
    return new UnchangedEdges(direction, labels, maxVersionsByShard, newCount);
  }

  public boolean selects(VertexId vertex, EdgeId edge) {
    return edge.isIncidentTo(vertex, direction)
        && (labels.isEmpty() || labels.contains(edge.label()));
  }

  public boolean isViolatedBy(VertexId vertex, Edge edge, int sourceShard) {
    return selects(vertex, edge.id())
        && edge.version() > maxVersionsByShard.getOrDefault(sourceShard, 0L);
  }
}
