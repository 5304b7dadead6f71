/** The write-ahead log that all replicas of a node share, and the witness of its durable end. */
@NullMarked
package io.raftgraph.storage.wal;

import org.jspecify.annotations.NullMarked;
