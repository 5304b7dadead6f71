package io.raftgraph.engine.shard;

import java.util.Set;

/**
 * What a shard retains, according to its leader: the log from {@code floorIndex} on, and the
 * snapshots at {@code pinnedIndexes}.
 */
public record RetainedFiles(long floorIndex, Set<Long> pinnedIndexes) {}
