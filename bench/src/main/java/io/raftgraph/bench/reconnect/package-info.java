/** Measures how consumers of all shards resume after a crash, and when all reconnect at once. */
@NullMarked
package io.raftgraph.bench.reconnect;

import org.jspecify.annotations.NullMarked;
