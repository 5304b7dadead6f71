package io.raftgraph.graph.state;

/**
 * A replicated value that streams do not show.
 *
 * @param bytes must not be modified
 * @param version positive and never reused within a shard; 0 stands for an absent value
 */
@SuppressWarnings("ArrayRecordComponent")
public record SystemValue(byte[] bytes, long version) {}
