/**
 * Keeps an index node's copy of all shards current: probes, reports, catch-up, builds and
 * checkpoints.
 */
@NullMarked
package io.raftgraph.engine.index.feed;

import org.jspecify.annotations.NullMarked;
