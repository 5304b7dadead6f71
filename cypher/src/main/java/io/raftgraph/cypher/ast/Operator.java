package io.raftgraph.cypher.ast;

/** The operators of {@link Expression.Operation}. */
public enum Operator {
  /** Like {@code OR} and {@code XOR}, it takes two or more operands. */
  AND("AND"),
  OR("OR"),
  XOR("XOR"),
  NOT("NOT"),
  EQUAL("="),
  NOT_EQUAL("<>"),
  LESS("<"),
  LESS_OR_EQUAL("<="),
  GREATER(">"),
  GREATER_OR_EQUAL(">="),
  IS_NULL("IS NULL"),
  IS_NOT_NULL("IS NOT NULL"),
  IN("IN"),
  STARTS_WITH("STARTS WITH"),
  ENDS_WITH("ENDS WITH"),
  CONTAINS("CONTAINS"),
  MATCHES("=~"),
  ADD("+"),
  SUBTRACT("-"),
  MULTIPLY("*"),
  DIVIDE("/"),
  MODULO("%"),
  POWER("^"),
  NEGATE("-"),
  /** Builds a list of its operands. */
  LIST("list"),
  /** Operands: a container, and an index or key. */
  INDEX("index"),
  /** Operands: a list, the first index and the exclusive last index. */
  SLICE("slice"),
  /** Evaluates its operands until one is not null. */
  COALESCE("coalesce"),
  /** Operands: pairs of a condition and a result, then the default result. */
  CASE("CASE"),
  /** Operands: a subject, pairs of a candidate and a result, then the default result. */
  SIMPLE_CASE("CASE");

  private final String symbol;

  Operator(String symbol) {
    this.symbol = symbol;
  }

  public String getSymbol() {
    return symbol;
  }
}
