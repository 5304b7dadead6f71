/** The versioned record of each vertex of one shard, which holds its row and its edge lists. */
@NullMarked
package io.raftgraph.index.record;

import org.jspecify.annotations.NullMarked;
