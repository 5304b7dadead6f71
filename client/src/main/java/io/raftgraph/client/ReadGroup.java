package io.raftgraph.client;

import com.google.protobuf.WireFormat;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.ReadResult;
import io.raftgraph.protocol.wire.WireReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Distributes the result of a {@code MultiRead} to the calls of its reads. A read that has failed
 * continues as a call of its own, so it has the usual retries.
 */
final class ReadGroup implements ResponseHandler {
  private final CallDispatcher dispatcher;
  private final List<PendingCall> reads;

  private ReadGroup(CallDispatcher dispatcher, List<PendingCall> reads) {
    this.dispatcher = dispatcher;
    this.reads = reads;
  }

  /** Returns whether {@code reads} are several, and together no larger than a small request. */
  static boolean canCombine(List<PendingCall> reads) {
    long requestBytes = 0;
    for (PendingCall read : reads) {
      requestBytes += read.request.length;
    }
    return reads.size() > 1
        && reads.size() <= Limits.MAX_READ_COUNT
        && requestBytes < PendingCall.MIN_LARGE_REQUEST_BYTES;
  }

  static PendingCall createCall(CallDispatcher dispatcher, List<PendingCall> reads) {
    return PendingCall.createGroup(reads, new ReadGroup(dispatcher, reads));
  }

  /** Returns the first error in an encoded {@code MultiReadResponse}, or null. */
  static @Nullable ErrorDetail findError(byte[] bytes, int offset, int length) {
    WireReader response = new WireReader(bytes, offset, length);
    while (response.hasRemaining()) {
      if (enterResult(response) == ReadResult.ERROR_FIELD_NUMBER) {
        return response.readMessage(ErrorDetail.parser());
      }
      response.skip(response.readVarint32());
    }
    return null;
  }

  @Override
  public void onResponse(byte[] bytes, int offset, int length) {
    WireReader response = new WireReader(bytes, offset, length);
    for (PendingCall read : reads) {
      if (enterResult(response) != ReadResult.ERROR_FIELD_NUMBER) {
        int resultLength = response.readVarint32();
        dispatcher.completeCall(read, bytes, response.skip(resultLength), resultLength);
        continue;
      }
      ErrorDetail error = response.readMessage(ErrorDetail.parser());
      if (error.equals(Errors.MULTI_READ_TOO_LARGE)) {
        dispatcher.enqueueCall(read);
      } else {
        dispatcher.handleFailure(read, error);
      }
    }
  }

  @Override
  public void onError(ErrorDetail error) {
    reads.forEach(read -> dispatcher.failCall(read, error));
  }

  /** Moves to the length of the next result's only field, and returns that field's number. */
  private static int enterResult(WireReader response) {
    response.readVarint32();
    response.readVarint32();
    return WireFormat.getTagFieldNumber(response.readVarint32());
  }
}
