package io.raftgraph.cypher.graph;

import io.raftgraph.cypher.value.Direction;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One native step from a batch of vertices. It selects, for each source, the newest {@code limit}
 * edges that everything else accepts. Empty label sets accept any label. The edges may lack the
 * properties outside {@code properties}.
 */
public record Expansion(
    List<Source> sources,
    Direction direction,
    Set<String> labels,
    Set<String> neighborLabels,
    List<Condition> edgeConditions,
    List<Condition> neighborConditions,
    long limit,
    PropertySelection properties) {
  public static final long NO_LIMIT = Long.MAX_VALUE;

  /**
   * A vertex to expand, optionally towards one {@code neighbor}. A vertex may be in several
   * sources.
   */
  public record Source(VertexId vertex, @Nullable VertexId neighbor, TimeWindow window) {}

  /**
   * An edge of {@code sources.get(sourceIndex)}.
   *
   * @param isUnfiltered whether the graph has ignored {@code neighborConditions} as too costly, so
   *     that edges which fail them count toward the limit
   */
  public record Match(int sourceIndex, Edge edge, boolean isUnfiltered) {}

  /**
   * Selects all edges of {@code vertices} with {@code direction} and {@code labels}, without
   * properties.
   */
  public static Expansion of(List<VertexId> vertices, Direction direction, Set<String> labels) {
    return new Expansion(
        vertices.stream().map(vertex -> new Source(vertex, null, TimeWindow.ALL)).toList(),
        direction,
        labels,
        Set.of(),
        List.of(),
        List.of(),
        NO_LIMIT,
        PropertySelection.NONE);
  }

  public Expansion withSources(List<Source> newSources, long newLimit) {
    return new Expansion(
        newSources,
        direction,
        labels,
        neighborLabels,
        edgeConditions,
        neighborConditions,
        newLimit,
        properties);
  }

  public Expansion withoutNeighborConditions() {
    return new Expansion(
        sources, direction, labels, neighborLabels, edgeConditions, List.of(), limit, properties);
  }

  /**
   * Returns whether {@code edge} has the direction, the labels and the neighbor for {@code source}.
   */
  public boolean connects(Source source, EdgeId edge) {
    VertexId neighbor = edge.getNeighbor(source.vertex());
    return edge.isIncidentTo(source.vertex(), direction)
        && (labels.isEmpty() || labels.contains(edge.label()))
        && (neighborLabels.isEmpty() || neighborLabels.contains(neighbor.label()))
        && (source.neighbor() == null || neighbor.equals(source.neighbor()));
  }
}
