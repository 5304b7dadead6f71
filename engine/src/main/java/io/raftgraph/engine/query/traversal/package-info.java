/** Plans and runs a traversal on the shards, including its paths and aggregates. */
@NullMarked
package io.raftgraph.engine.query.traversal;

import org.jspecify.annotations.NullMarked;
