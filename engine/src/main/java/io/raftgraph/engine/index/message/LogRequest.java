package io.raftgraph.engine.index.message;

import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * The request of {@link MessageType#READ_INDEX_LOG}, for the entries after ({@code index}, {@code
 * term}). The reply, in {@link PageCodec}, is whether more entries follow, and an {@link EntryRun}.
 *
 * @param minEpoch the epoch of the shard's last rebuild
 * @param isUrgent whether the index answers reads, which may wait for the page
 */
public record LogRequest(Schema layout, int minEpoch, long index, long term, boolean isUrgent) {
  /** The replica lacks the next entry or the index's last one, or its snapshot costs less. */
  public static final ErrorCode NEEDS_SNAPSHOT = ErrorCode.TOKEN_EXPIRED;

  public void writeTo(WireWriter output) {
    output.writeMessage(layout).writeVarint(minEpoch).writeVarint(index).writeVarint(term);
    output.writeBoolean(isUrgent);
  }

  public static LogRequest readFrom(WireReader input) {
    return new LogRequest(
        input.readMessage(Schema.parser()),
        input.readVarint32(),
        input.readVarint(),
        input.readVarint(),
        input.readBoolean());
  }
}
