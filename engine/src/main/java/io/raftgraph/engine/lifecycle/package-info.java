/**
 * Deletes that a shard's leader runs in bounded steps: of a vertex's edges, and of edges past their
 * TTL.
 */
@NullMarked
package io.raftgraph.engine.lifecycle;

import org.jspecify.annotations.NullMarked;
