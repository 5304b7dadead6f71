package io.raftgraph.cypher.value;

/** The direction of an edge, seen from the vertex that is expanded. */
public enum Direction {
  OUT,
  IN,
  BOTH;

  public Direction reverse() {
    return switch (this) {
      case OUT -> IN;
      case IN -> OUT;
      case BOTH -> BOTH;
    };
  }
}
