package io.raftgraph.engine.index.message;

import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * The request of {@link MessageType#READ_INDEX_SNAPSHOT}. The reply is a {@link SnapshotPage}.
 *
 * @param minEpoch the epoch of the shard's last rebuild
 * @param snapshotIndex that of the earlier pages; ignored for the first one
 * @param rowPosition the end of the previous page, or empty for the first one
 */
public record SnapshotRequest(Schema layout, int minEpoch, long snapshotIndex, byte[] rowPosition) {
  /** A checkpoint has replaced the snapshot of the earlier pages. */
  public static final ErrorCode SNAPSHOT_REPLACED = ErrorCode.TOKEN_EXPIRED;

  public void writeTo(WireWriter output) {
    output.writeMessage(layout).writeVarint(minEpoch).writeVarint(snapshotIndex);
    output.writeBytes(rowPosition);
  }

  public static SnapshotRequest readFrom(WireReader input) {
    return new SnapshotRequest(
        input.readMessage(Schema.parser()),
        input.readVarint32(),
        input.readVarint(),
        input.readBytes());
  }
}
