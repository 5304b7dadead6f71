package io.raftgraph.cypher.ast;

import io.raftgraph.cypher.error.Position;
import io.raftgraph.cypher.value.Direction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One comma-separated part of a pattern. It has one more vertex than edges. */
public record PathPattern(
    @Nullable String variable,
    Selector selector,
    List<VertexPattern> vertices,
    List<EdgePattern> edges,
    Position position) {
  /** Which of the matches between two endpoints are kept. */
  public enum Selector {
    ALL,
    SHORTEST,
    ALL_SHORTEST
  }

  /** {@code properties} is a map literal or a parameter. */
  public record VertexPattern(
      @Nullable String variable,
      Labels labels,
      @Nullable Expression properties,
      Position position) {}

  /**
   * {@code direction} is seen from the vertex on the left; {@code hops} is null for a single edge.
   */
  public record EdgePattern(
      @Nullable String variable,
      Labels labels,
      Direction direction,
      @Nullable HopRange hops,
      @Nullable Expression properties,
      Position position) {}
}
