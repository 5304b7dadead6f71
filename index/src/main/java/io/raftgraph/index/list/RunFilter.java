package io.raftgraph.index.list;

/**
 * Accepts the edges whose integer property is from {@code min} to {@code max}, both inclusive.
 *
 * @param propertyIndex that of a listed property of type {@code integer}; -1 accepts every edge
 */
public record RunFilter(int propertyIndex, long min, long max) {
  public static final RunFilter ALL_EDGES = new RunFilter(-1, Long.MIN_VALUE, Long.MAX_VALUE);
}
