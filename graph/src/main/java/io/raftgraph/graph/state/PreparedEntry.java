package io.raftgraph.graph.state;

import io.raftgraph.graph.store.MutationBatch;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * A data entry that an {@link EntryPreparer} has split into mutations of the graph and other
 * effects. The entries of one preparer share both buffers.
 *
 * @param plainLength the length of the uncompressed payload
 * @param effects per effect, a tag of {@link EntryPreparer} and its arguments
 */
public record PreparedEntry(
    int plainLength,
    MutationBatch mutations,
    int mutationsOffset,
    int mutationsEnd,
    WireWriter effects,
    int effectsOffset,
    int effectsEnd) {}
