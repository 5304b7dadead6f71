package io.raftgraph.bench.workload;

/**
 * An edge of the data set or of a payment.
 *
 * @param source the source's index among the vertices with the source label
 * @param target the target's index among the vertices with the target label
 * @param id determines the key and the properties: the number of the payment that creates the edge,
 *     or the bitwise complement of the edge's number among the data set's edges with this label
 */
public record GeneratedEdge(EdgeLabel label, int source, int target, int id, long timestampMs) {}
