/** Vertex writes per second against a key-value store made of SOFAJRaft and RocksDB. */
@NullMarked
package io.raftgraph.comparisons.jraft;

import org.jspecify.annotations.NullMarked;
