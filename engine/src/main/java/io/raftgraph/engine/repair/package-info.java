/**
 * Copies snapshots and segments between the replicas of a shard: to catch up a lagging replica, to
 * backfill its history, and to replace files that the scrub finds damaged.
 */
@NullMarked
package io.raftgraph.engine.repair;

import org.jspecify.annotations.NullMarked;
