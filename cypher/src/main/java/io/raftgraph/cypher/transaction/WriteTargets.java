package io.raftgraph.cypher.transaction;

import java.util.List;

/**
 * The kinds of stored element that a statement may change. It remembers only the reads that such a
 * change can depend on.
 *
 * @param vertexSlots for each vertex that it may change, the slots that can hold it. There are none
 *     if an expression computes it
 * @param hasBatches whether it has {@code IN TRANSACTIONS}
 */
public record WriteTargets(
    boolean hasVertices,
    boolean hasEdges,
    boolean hasDetachedVertices,
    List<List<Integer>> vertexSlots,
    boolean hasBatches) {}
