/** Consensus without threads, clocks or I/O. */
@NullMarked
package io.raftgraph.raft;

import org.jspecify.annotations.NullMarked;
