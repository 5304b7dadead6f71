package io.raftgraph.graph.state;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Precedes one or more consecutive mirrors of an outbox.
 *
 * @param sourceEpoch the epoch of the sending leader
 * @param sourceIndex an index of the source shard's log that covers the mirrors' out halves
 * @param previousVersion the version of the mirror before the batch, or 0
 * @param isPreviousAcknowledged whether the target has reported that mirror as saved
 * @param foreignVersion unless 0, a version from another history of the source. A target whose last
 *     mirror has it continues after {@code previousVersion}
 */
public record MirrorBatchHeader(
    int sourceShard,
    int sourceEpoch,
    long sourceIndex,
    long previousVersion,
    boolean isPreviousAcknowledged,
    long foreignVersion) {
  public static MirrorBatchHeader decode(WireReader input) {
    return new MirrorBatchHeader(
        input.readVarint32(),
        input.readVarint32(),
        input.readVarint(),
        input.readVarint(),
        input.readBoolean(),
        input.readVarint());
  }

  public void encode(WireWriter output) {
    output.writeVarint(sourceShard).writeVarint(sourceEpoch).writeVarint(sourceIndex);
    output
        .writeVarint(previousVersion)
        .writeBoolean(isPreviousAcknowledged)
        .writeVarint(foreignVersion);
  }
}
