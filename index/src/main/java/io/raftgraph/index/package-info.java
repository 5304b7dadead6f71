/**
 * The traversal index: an off-heap projection of all shards, with one writer per shard and readers
 * that take no lock. See docs/internals/index-store.md.
 */
@NullMarked
package io.raftgraph.index;

import org.jspecify.annotations.NullMarked;
