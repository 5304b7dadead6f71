package io.raftgraph.cypher.graph;

/**
 * A condition of a native filter on one stored property. Except for {@code EXISTS}, it holds only
 * if the property exists. Numbers compare by exact value, and strings by their UTF-8 bytes.
 */
public record Condition(String property, Relation relation, Object value) {
  /**
   * {@code IN} takes a list of scalars, {@code EXISTS} a boolean, {@code EQ} and {@code NE} a
   * scalar, {@code STARTS_WITH} a string, and the others a number or a string.
   */
  public enum Relation {
    EQ,
    NE,
    LT,
    LTE,
    GT,
    GTE,
    STARTS_WITH,
    IN,
    EXISTS
  }
}
