/** The graph store and the replicated state of a shard. */
@NullMarked
package io.raftgraph.graph;

import org.jspecify.annotations.NullMarked;
