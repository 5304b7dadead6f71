package io.raftgraph.engine.stream;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * The content of {@link ResumeToken#snapshotCursor}.
 *
 * @param rowCount the number of rows up to the position, which orders the cursors of one snapshot
 * @param rowPosition the argument for a {@link RowCursor}
 */
public record SnapshotCursor(long pinId, long rowCount, ByteString rowPosition) {
  public boolean isAtStart() {
    return rowCount == 0;
  }

  public ResumeToken applyTo(ResumeToken token) {
    WireWriter output = new WireWriter().writeLong(pinId).writeVarint(rowCount);
    return token.withSnapshotCursor(
        ByteString.copyFrom(output.array(), 0, output.size()).concat(rowPosition));
  }

  public static SnapshotCursor decode(ResumeToken token) {
    ByteString encoded = requireNonNull(token.snapshotCursor());
    WireReader input = new WireReader(encoded.toByteArray());
    try {
      return new SnapshotCursor(
          input.readLong(), input.readVarint(), encoded.substring(input.position()));
    } catch (MalformedDataException e) {
      throw createInvalidError();
    }
  }

  public static RaftGraphException createInvalidError() {
    return new RaftGraphException(
        ErrorCode.TOKEN_INVALID,
        "token has an invalid snapshot position; pass a token exactly as the stream delivered it");
  }
}
