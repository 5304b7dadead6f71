package io.raftgraph.storage;

/** The last entry that a snapshot includes. */
public record SnapshotId(long index, long term) {}
