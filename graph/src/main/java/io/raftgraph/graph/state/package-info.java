/** The replicated state machine of a shard, and the leader's evaluation of writes against it. */
@NullMarked
package io.raftgraph.graph.state;

import org.jspecify.annotations.NullMarked;
