package io.raftgraph.graph.state;

import java.util.BitSet;

/**
 * The state of the source shards at the start of a deletion of in edges.
 *
 * @param unflushedShards may still hold mirrors of saved writes
 * @param rewritingShards the unflushed shards whose mirrors may be rewrites by a repair
 * @param unrepairedShards have answered, but may have lost the writes of in halves
 */
public record FlushResult(
    BitSet unflushedShards, BitSet rewritingShards, BitSet unrepairedShards) {}
