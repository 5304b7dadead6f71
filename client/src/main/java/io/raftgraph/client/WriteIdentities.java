package io.raftgraph.client;

import io.raftgraph.protocol.v1.WriteRequest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Gives each write the id and first attempt time that make its retries safe. Thread-safe. */
final class WriteIdentities {
  private final LongSupplier clusterClockMs;
  private final String requestIdPrefix = createRequestIdPrefix();
  private final AtomicLong requestCount = new AtomicLong();

  WriteIdentities(LongSupplier clusterClockMs) {
    this.clusterClockMs = clusterClockMs;
  }

  WriteRequest addIdentity(WriteRequest request) {
    WriteRequest.Builder builder = request.toBuilder();
    if (request.getRequestId().isEmpty()) {
      builder.setRequestId(createRequestId());
      builder.setRequestIdIsUnique(true);
    }
    if (request.getFirstAttemptTimeMs() == 0) {
      builder.setFirstAttemptTimeMs(clusterClockMs.getAsLong());
    }
    return builder.build();
  }

  /** Tells {@code call} whether it is new or an {@link IncompleteWriteException}'s retry. */
  static void markWrite(
      PendingCall call, WriteRequest original, WriteRequest sent, LongConsumer timeListener) {
    if (original.getFirstAttemptTimeMs() == 0) {
      call.markNewWrite(sent.getFirstAttemptTimeMs(), timeListener);
    } else if (!original.getRequestId().isEmpty()) {
      call.markResent();
    }
  }

  private String createRequestId() {
    return requestIdPrefix + Long.toHexString(requestCount.incrementAndGet());
  }

  private static String createRequestIdPrefix() {
    byte[] randomBytes = new byte[12];
    new SecureRandom().nextBytes(randomBytes);
    return Base64.getUrlEncoder().encodeToString(randomBytes);
  }
}
