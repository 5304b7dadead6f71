package io.raftgraph.storage;

/**
 * The sizes of a node's files, in bytes.
 *
 * @param walReuseInterval the WAL bytes after which segments are synced and old WAL files reused
 * @param isReplicated whether peers can replace damaged data; if not, recovery refuses to drop any
 */
public record StorageOptions(
    long walFileSize, long walReuseInterval, long segmentSize, boolean isReplicated) {}
