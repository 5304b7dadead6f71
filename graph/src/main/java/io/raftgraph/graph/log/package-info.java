/** The payload format of a shard's log entries: changes, and records that streams do not show. */
@NullMarked
package io.raftgraph.graph.log;

import org.jspecify.annotations.NullMarked;
