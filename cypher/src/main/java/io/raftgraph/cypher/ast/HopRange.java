package io.raftgraph.cypher.ast;

/** The inclusive bounds of a variable-length edge pattern. */
public record HopRange(int min, int max) {
  public static final int UNBOUNDED = Integer.MAX_VALUE;

  /** The longest variable-length match. A longer one is an error. */
  public static final int MAX_HOPS = 64;
}
