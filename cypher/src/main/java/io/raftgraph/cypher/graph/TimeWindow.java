package io.raftgraph.cypher.graph;

/** The timestamps from {@code firstMs} to {@code lastMs}, both inclusive. */
public record TimeWindow(long firstMs, long lastMs) {
  public static final TimeWindow ALL = new TimeWindow(Long.MIN_VALUE, Long.MAX_VALUE);
  private static final TimeWindow EMPTY = new TimeWindow(Long.MAX_VALUE, Long.MIN_VALUE);

  /** Keeps the timestamps that have {@code relation} to {@code boundMs}. */
  public TimeWindow restrict(Condition.Relation relation, long boundMs) {
    return switch (relation) {
      case LTE -> new TimeWindow(firstMs, Math.min(lastMs, boundMs));
      case GTE -> new TimeWindow(Math.max(firstMs, boundMs), lastMs);
      case LT -> boundMs == Long.MIN_VALUE ? EMPTY : restrict(Condition.Relation.LTE, boundMs - 1);
      case GT -> boundMs == Long.MAX_VALUE ? EMPTY : restrict(Condition.Relation.GTE, boundMs + 1);
      case EQ ->
          restrict(Condition.Relation.LTE, boundMs).restrict(Condition.Relation.GTE, boundMs);
      case NE, IN, STARTS_WITH, EXISTS ->
          throw new IllegalArgumentException(relation + " does not define a window");
    };
  }
}
