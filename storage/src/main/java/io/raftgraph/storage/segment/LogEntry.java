package io.raftgraph.storage.segment;

/**
 * A log entry. Storage does not interpret {@code type} or {@code payload}, and modifies neither.
 */
public record LogEntry(long index, long term, byte type, byte[] payload) {}
