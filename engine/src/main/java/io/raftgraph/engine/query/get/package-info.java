/** Reads one vertex or edge on its shard. */
@NullMarked
package io.raftgraph.engine.query.get;

import org.jspecify.annotations.NullMarked;
