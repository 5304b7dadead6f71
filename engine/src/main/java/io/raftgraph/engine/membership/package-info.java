/**
 * Moves replicas between nodes. The metadata leader records each move in the cluster map, and the
 * shard's leader carries it out, so a move survives the crash of either.
 */
@NullMarked
package io.raftgraph.engine.membership;

import org.jspecify.annotations.NullMarked;
