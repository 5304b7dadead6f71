package io.raftgraph.engine.write;

import static io.raftgraph.graph.mutation.FieldChecks.createInvalidError;

import io.raftgraph.graph.mutation.FieldChecks;
import io.raftgraph.graph.mutation.FieldCursor;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.wire.MalformedDataException;

/** The fields of an encoded {@link WriteRequest}, and a cursor over its mutations. Reusable. */
final class RequestEnvelope {
  final Slice requestId = new Slice();
  int mutationCount;
  long timeoutMs;
  long firstAttemptTimeMs;
  long writerId;
  long writerEpoch;
  boolean allowsPartial;
  boolean isIdUnique;
  boolean allowsLargeTimestamps;
  boolean allowsSmallTimestamps;
  int waitForNumber;

  private final FieldCursor fields = new FieldCursor(WriteRequest.getDescriptor());

  /**
   * Checks every field except the content of the mutations, and moves before the first of those.
   */
  void decode(Slice request) {
    try {
      readFields(request);
    } catch (MalformedDataException e) {
      throw createInvalidError("invalid request:", String.valueOf(e.getMessage()));
    }
    if (mutationCount == 0) {
      throw createInvalidError("mutations", "must hold at least one mutation");
    }
    if (mutationCount > Limits.MAX_MUTATION_COUNT) {
      throw new RaftGraphException(
          ErrorCode.LIMIT_EXCEEDED,
          "mutations has %d elements; split the request into parts of at most %d"
              .formatted(mutationCount, Limits.MAX_MUTATION_COUNT));
    }
    if (firstAttemptTimeMs < 0) {
      throw createInvalidError("first_attempt_time_ms", "must not be negative");
    }
    if (WriteRequest.WaitFor.forNumber(waitForNumber) == null) {
      throw createInvalidError("wait_for", "must be BOTH_HALVES or SOURCE");
    }
    FieldChecks.checkSize("request_id", requestId.length(), Limits.MAX_REQUEST_ID_BYTES);
    fields.wrap(request);
  }

  /** Returns the next of the {@link #mutationCount} encoded mutations. */
  Slice readMutation() {
    while (fields.next()) {
      if (fields.fieldNumber() == WriteRequest.MUTATIONS_FIELD_NUMBER) {
        return fields.bytes();
      }
    }
    throw new IllegalStateException("all " + mutationCount + " mutations were already read");
  }

  private void readFields(Slice request) {
    requestId.wrap(request.array(), 0, 0);
    mutationCount = 0;
    timeoutMs = 0;
    firstAttemptTimeMs = 0;
    writerId = 0;
    writerEpoch = 0;
    allowsPartial = false;
    isIdUnique = false;
    allowsLargeTimestamps = false;
    allowsSmallTimestamps = false;
    waitForNumber = 0;
    fields.wrap(request);
    while (fields.next()) {
      switch (fields.fieldNumber()) {
        case WriteRequest.REQUEST_ID_FIELD_NUMBER -> requestId.wrap(fields.bytes());
        case WriteRequest.TIMEOUT_MS_FIELD_NUMBER ->
            timeoutMs = Integer.toUnsignedLong((int) fields.number());
        case WriteRequest.MUTATIONS_FIELD_NUMBER -> mutationCount++;
        case WriteRequest.ALLOW_PARTIAL_FIELD_NUMBER -> allowsPartial = fields.number() != 0;
        case WriteRequest.FIRST_ATTEMPT_TIME_MS_FIELD_NUMBER ->
            firstAttemptTimeMs = fields.number();
        case WriteRequest.REQUEST_ID_IS_UNIQUE_FIELD_NUMBER -> isIdUnique = fields.number() != 0;
        case WriteRequest.ALLOW_LARGE_TIMESTAMPS_FIELD_NUMBER ->
            allowsLargeTimestamps = fields.number() != 0;
        case WriteRequest.ALLOW_SMALL_TIMESTAMPS_FIELD_NUMBER ->
            allowsSmallTimestamps = fields.number() != 0;
        case WriteRequest.WRITER_ID_FIELD_NUMBER -> writerId = fields.number();
        case WriteRequest.WRITER_EPOCH_FIELD_NUMBER -> writerEpoch = fields.number();
        case WriteRequest.WAIT_FOR_FIELD_NUMBER -> waitForNumber = (int) fields.number();
        default ->
            throw new IllegalStateException(
                "field number " + fields.fieldNumber() + " is not decoded");
      }
    }
  }
}
