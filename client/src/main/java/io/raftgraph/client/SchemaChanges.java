package io.raftgraph.client;

import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.ErrorCode;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** Waits for a schema change with short calls, so that the wait outlasts the failure of a node. */
final class SchemaChanges {
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long MAX_WAIT_MS = 1000;

  private SchemaChanges() {}

  /** Fails with OUTCOME_UNKNOWN once the calls have been failing for {@code timeoutMs}. */
  static ApplySchemaResponse applySchema(
      ApplySchemaRequest request,
      long timeoutMs,
      Function<ApplySchemaRequest, ApplySchemaResponse> sendCall) {
    ApplySchemaResponse response = sendCall.apply(request.toBuilder().setWaitMs(0).build());
    ApplySchemaRequest.Builder poll =
        request.toBuilder().setWaitMs((int) Math.min(timeoutMs / 4, MAX_WAIT_MS));
    long lastResponseNs = System.nanoTime();
    while (response.hasPendingChange()) {
      boolean isLastAttempt =
          System.nanoTime() - lastResponseNs > TimeUnit.MILLISECONDS.toNanos(timeoutMs);
      try {
        response = sendCall.apply(poll.setPendingChange(response.getPendingChange()).build());
        lastResponseNs = System.nanoTime();
      } catch (RaftGraphException e) {
        if (e.getCode() == ErrorCode.CONDITION_FAILED
            || e.getCode() == ErrorCode.PARTIALLY_APPLIED) {
          throw e;
        }
        if (isLastAttempt || Thread.currentThread().isInterrupted()) {
          throw new RaftGraphException(ErrorCode.OUTCOME_UNKNOWN, e.getDetail().getMessage());
        }
        LockSupport.parkNanos(RETRY_DELAY_NS);
      }
    }
    return response;
  }
}
