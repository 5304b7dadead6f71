/**
 * The replicated, off-heap table of request outcomes that makes a retried write take effect once.
 */
@NullMarked
package io.raftgraph.graph.outcome;

import org.jspecify.annotations.NullMarked;
