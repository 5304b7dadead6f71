/** Online checks that the replicas of a shard, and the two halves of each edge, agree. */
@NullMarked
package io.raftgraph.engine.verify;

import org.jspecify.annotations.NullMarked;
