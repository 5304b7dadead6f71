/**
 * Write requests: validation and splitting on the coordinator; admission and deduplication on each
 * shard's leader.
 */
@NullMarked
package io.raftgraph.engine.write;

import org.jspecify.annotations.NullMarked;
