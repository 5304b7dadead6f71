/**
 * The part of a query that runs on one shard's data: edge selection, filters, projections and
 * aggregates. Each operator defines the encoding of its parameters and of its result records.
 */
@NullMarked
package io.raftgraph.graph.traversal;

import org.jspecify.annotations.NullMarked;
