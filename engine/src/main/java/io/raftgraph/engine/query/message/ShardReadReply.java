package io.raftgraph.engine.query.message;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * The header of the reply to a {@link ShardReadRequest}. The output of a {@code LocalRead} follows
 * it.
 *
 * @param firstIndex the replica's applied index at the read's first slice
 * @param lastIndex its applied index at the last slice
 */
public record ShardReadReply(
    long firstIndex,
    long lagEntries,
    long lagMs,
    long lastIndex,
    long examinedEdgeCount,
    boolean exceededEdgeLimit) {

  public static ShardReadReply readFrom(WireReader input) {
    return new ShardReadReply(
        input.readVarint(),
        input.readVarint(),
        input.readVarint(),
        input.readVarint(),
        input.readVarint(),
        input.readBoolean());
  }

  public void writeTo(WireWriter output) {
    output
        .writeVarint(firstIndex)
        .writeVarint(lagEntries)
        .writeVarint(lagMs)
        .writeVarint(lastIndex)
        .writeVarint(examinedEdgeCount)
        .writeBoolean(exceededEdgeLimit);
  }
}
