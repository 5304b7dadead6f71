package io.raftgraph.cypher.transaction;

/**
 * The kinds of stored element that a statement may change. It remembers only the reads that such a
 * change can depend on.
 */
public record WriteTargets(boolean hasVertices, boolean hasEdges, boolean hasDetachedVertices) {}
