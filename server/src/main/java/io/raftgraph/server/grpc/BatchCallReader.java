package io.raftgraph.server.grpc;

import com.google.protobuf.WireFormat;
import io.raftgraph.protocol.v1.BatchCall;
import io.raftgraph.protocol.v1.BatchRequest;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;

/** A cursor over the calls of an encoded {@code BatchRequest}. */
final class BatchCallReader {
  private static final int CALL_TAG =
      (BatchRequest.CALLS_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int ID_TAG = (BatchCall.ID_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_VARINT;

  private static final int RANK_TAG =
      (BatchCall.RANK_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_VARINT;
  private static final int WAS_REFUSED_TAG =
      (BatchCall.WAS_REFUSED_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_VARINT;

  private final WireReader batch = new WireReader();
  private final WireReader call = new WireReader();

  /** The offset of the current call's tag in the batch. */
  int callOffset;

  long id;
  int rank;
  boolean wasRefused;

  /** The field number of the call's request, or 0 unless the call has exactly one. */
  int requestField;

  int requestOffset;
  int requestLength;

  /** Positions the cursor before the call at {@code offset}. */
  void seek(byte[] encodedBatch, int offset) {
    batch.wrap(encodedBatch, offset, encodedBatch.length - offset);
  }

  /**
   * Moves to the next call, or returns false at the end.
   *
   * @throws MalformedDataException if the batch is not a sequence of calls
   */
  boolean readNext() {
    if (!batch.hasRemaining()) {
      return false;
    }
    callOffset = batch.position();
    if (batch.readVarint32() != CALL_TAG) {
      throw new MalformedDataException("BatchRequest has an unknown field");
    }
    int length = batch.readVarint32();
    call.wrap(batch.array(), batch.skip(length), length);
    id = 0;
    rank = 0;
    wasRefused = false;
    requestField = 0;
    int otherFieldCount = 0;
    while (call.hasRemaining()) {
      int tag = call.readVarint32();
      if (tag == ID_TAG) {
        id = call.readVarint();
      } else if (tag == RANK_TAG) {
        rank = (int) call.readVarint();
      } else if (tag == WAS_REFUSED_TAG) {
        wasRefused = call.readVarint() != 0;
      } else if (++otherFieldCount == 1
          && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        requestField = WireFormat.getTagFieldNumber(tag);
        requestLength = call.readVarint32();
        requestOffset = call.skip(requestLength);
      } else {
        requestField = 0;
        call.skipField(tag);
      }
    }
    return true;
  }

  boolean isWrite() {
    return requestField == BatchCall.WRITE_FIELD_NUMBER;
  }

  /** Returns the first shard of the current write, or {@link BatchMethods#NO_SHARD}. */
  int findShard(int shardCount) {
    return BatchMethods.findWriteShard(
        call.wrap(batch.array(), requestOffset, requestLength), shardCount);
  }
}
