package io.raftgraph.client;

import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RequestRanks;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.WriteRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One request across its attempts. Owned by the client's loop after submission. */
final class PendingCall {
  static final int OVERHEAD_BYTES = 256;

  private static final long MAX_BACKOFF_MS = 500;
  private static final int UNPACED_RETRY_COUNT = 2;
  static final int MIN_LARGE_REQUEST_BYTES = 16 << 10;
  private static final int MIN_UPLOAD_BYTES_PER_MS = 50;

  /** Retries end before the server's default deduplication window of 5 minutes does. */
  private static final long MAX_RETRY_PERIOD_MS = Duration.ofMinutes(4).toMillis();

  private static final ErrorDetail OUTDATED_TIME_ERROR =
      Errors.createDetail(
          ErrorCode.UNAVAILABLE,
          "the client's cluster time was outdated, so the write was not applied; retry");

  private static final long MAX_INDEX_PERIOD_MS = 1000;
  private static final long PROBE_TIMEOUT_MS = 1000;
  private static final byte[] NO_BYTES = {};
  private static final ResponseHandler DISCARDING_HANDLER =
      new ResponseHandler() {
        @Override
        public void onResponse(byte[] bytes, int offset, int length) {}

        @Override
        public void onError(ErrorDetail error) {}
      };

  final CallType type;
  final long vertexHash;

  byte[] request;
  final ResponseHandler handler;
  final long deadlineMs;

  /** From this time a read no longer relies on the index nodes. */
  final long indexDeadlineMs;

  private final long retryDeadlineMs;
  private final int memoryBytes;
  private int rank;

  /**
   * With less time left, a retry on an overloaded node would only turn a refusal into a timeout.
   */
  private final long overloadMarginMs;

  /** The reads that this call sends as one {@code MultiRead} instead of its own request. */
  List<PendingCall> reads = List.of();

  /** Whether the latest attempt went to an index node that is expected to cover it. */
  boolean usesIndex;

  /**
   * Whether a {@link NodeRotation} chose the node, so that the next calls probably go there too.
   */
  boolean sharesPacket;

  /** Whether a follower answers as fast as the leader. */
  boolean isFollowerRead;

  long attemptTimeMs;
  long attemptTimeNs;

  /** Whether this call has a hedge, or is a copy itself. */
  boolean isHedged;

  /** Whether a replica has a hedge of this read, because it has passed {@link #indexDeadlineMs}. */
  boolean isHedgedOnShards;

  /** The call that this one hedges, or this one. */
  private PendingCall original = this;

  private boolean isCopy;
  private boolean isCompleted;

  /** The shard's leader according to the routing table at {@link #attemptTimeMs}. */
  int attemptLeader;

  /** The node of the latest attempt, or 0. */
  int attemptNode;

  private int failureCount;
  private long firstFailureTimeMs = Long.MAX_VALUE;

  private boolean wasOverloaded;

  /**
   * Is told each new {@code first_attempt_time_ms}. Null if the caller chose that time, and once an
   * attempt may have been applied.
   */
  private @Nullable LongConsumer firstAttemptTimeListener;

  private boolean needsFirstAttemptTime;

  /** The combined error of all attempts. */
  private ErrorDetail error = ErrorDetail.getDefaultInstance();

  PendingCall(
      CallType type, long vertexHash, byte[] request, long timeoutMs, ResponseHandler handler) {

    this.type = type;
    this.vertexHash = vertexHash;

    this.request = request;
    this.handler = handler;
    memoryBytes = request.length + OVERHEAD_BYTES;
    attemptTimeMs = MonotonicClock.getTimeMs();
    // The calls that one thread submits together probably belong to one operation.
    rank =
        RequestRanks.computeRank(attemptTimeMs + System.identityHashCode(Thread.currentThread()));
    deadlineMs = attemptTimeMs + timeoutMs;
    indexDeadlineMs = attemptTimeMs + Math.min(timeoutMs / 3, MAX_INDEX_PERIOD_MS);
    retryDeadlineMs = attemptTimeMs + Math.min(timeoutMs, MAX_RETRY_PERIOD_MS);
    overloadMarginMs = Math.min(timeoutMs / 10, MAX_BACKOFF_MS);
  }

  /** Returns a call that carries {@code reads}, which remain admitted by themselves. */
  static PendingCall createGroup(List<PendingCall> reads, ResponseHandler handler) {
    PendingCall first = reads.get(0);
    long timeoutMs = 0;
    for (PendingCall read : reads) {
      timeoutMs = Math.max(timeoutMs, read.deadlineMs - read.attemptTimeMs);
    }
    PendingCall group = new PendingCall(first.type, first.vertexHash, NO_BYTES, timeoutMs, handler);
    group.reads = reads;
    group.rank = first.rank;
    return group;
  }

  /** Returns a copy of this read that is attempted once, and whose result is discarded. */
  PendingCall createProbe() {
    return createCopy(PROBE_TIMEOUT_MS, DISCARDING_HANDLER);
  }

  /** Returns a copy of this read that is attempted once, and whose response completes this call. */
  PendingCall createHedge(long nowMs) {
    PendingCall hedge = createCopy(deadlineMs - nowMs, handler);
    hedge.original = this;
    isHedged = true;
    return hedge;
  }

  private PendingCall createCopy(long timeoutMs, ResponseHandler copyHandler) {
    PendingCall copy = new PendingCall(type, vertexHash, request, timeoutMs, copyHandler);
    copy.reads = reads;
    copy.usesIndex = usesIndex;
    copy.rank = rank;
    copy.isCopy = true;
    copy.isHedged = true;
    return copy;
  }

  boolean isGroup() {
    return !reads.isEmpty();
  }

  boolean isCopy() {
    return isCopy;
  }

  boolean isRead() {
    return type != CallType.WRITE;
  }

  /** Returns whether a failure must be retried or reported. */
  boolean needsResult() {
    return !isCopy && !isCompleted;
  }

  /** Returns true only the first time for a call and its hedge together. */
  boolean tryComplete() {
    boolean isFirst = !original.isCompleted;
    original.isCompleted = true;
    return isFirst;
  }

  int getRank() {
    return rank;
  }

  int getMemoryBytes() {
    return memoryBytes;
  }

  /** Returns the node that the next attempt should avoid, or 0. */
  int getAvoidedNode() {
    // Another node would only forward the request to the same overloaded leader.
    return wasOverloaded ? 0 : attemptNode;
  }

  /** Returns the error for an attempt that was sent and not answered. */
  ErrorDetail createUnansweredError(String message) {
    return Errors.createDetail(
        type == CallType.WRITE ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE, message);
  }

  /**
   * Returns for how long this attempt's upload may delay a probe. A first attempt gets 0, so that
   * it leaves a dropped connection early. So does a small request, because many would add up.
   *
   * @param receiveTimeMs when the connection last received data. Unless that was after this call's
   *     first failure, the result is also 0: the same fault may have dropped this connection.
   */
  long getUploadTimeoutMs(long receiveTimeMs) {
    return receiveTimeMs > firstFailureTimeMs && request.length >= MIN_LARGE_REQUEST_BYTES
        ? request.length / MIN_UPLOAD_BYTES_PER_MS
        : 0;
  }

  /**
   * Returns whether this is a large retry that gets no {@linkplain #getUploadTimeoutMs upload time}
   * until its connection receives data after {@code receiveTimeMs}.
   */
  boolean needsConnectionCheck(long receiveTimeMs) {
    return failureCount > 0
        && request.length >= MIN_LARGE_REQUEST_BYTES
        && getUploadTimeoutMs(receiveTimeMs) == 0;
  }

  boolean hasFailedRepeatedly() {
    return failureCount > UNPACED_RETRY_COUNT;
  }

  boolean wasOverloaded() {
    return wasOverloaded;
  }

  /** Returns for how long a retry may still start. */
  long getRemainingRetryMs(long nowMs) {
    return retryDeadlineMs - (wasOverloaded ? overloadMarginMs : 0) - nowMs;
  }

  /** Records a failed attempt. Returns the backoff before the next one, or -1 if there is none. */
  long recordFailure(ErrorDetail failure, long nowMs) {
    firstFailureTimeMs = Math.min(firstFailureTimeMs, nowMs);
    if (firstAttemptTimeListener != null && failure.equals(Errors.EXPIRED_ATTEMPT_REFUSAL)) {
      // The client's time was outdated, as after a pause, and no attempt has been applied.
      needsFirstAttemptTime = true;
      failure = OUTDATED_TIME_ERROR;
    } else if (failure.getCode() == ErrorCode.OUTCOME_UNKNOWN
        || failure.getCode() == ErrorCode.PARTIALLY_APPLIED) {
      firstAttemptTimeListener = null;
    } else if (failure.getCode() == ErrorCode.UNAVAILABLE) {
      // After a clock error, the time of an idle client can be too far ahead.
      needsFirstAttemptTime = true;
    }
    error = AttemptErrors.mergeErrors(error, failure);
    wasOverloaded = failure.getCode() == ErrorCode.OVERLOADED;
    int exponent = failureCount++ + (wasOverloaded ? 6 : 0);
    long maxBackoffMs = Math.min(MAX_BACKOFF_MS, 1L << Math.min(exponent, 16));
    long backoffMs = ThreadLocalRandom.current().nextLong(maxBackoffMs / 2, maxBackoffMs);
    return isRetryable(failure) && backoffMs < getRemainingRetryMs(nowMs) ? backoffMs : -1;
  }

  /** Returns the error to report after the last {@link #recordFailure}. */
  ErrorDetail getFinalError() {
    return error;
  }

  /**
   * Records that an earlier call has sent this write, with an outcome that this one cannot know.
   */
  void markResent() {
    error = createUnansweredError("an earlier call has sent this write");
  }

  /** Records that the client chose {@code timeMs}, or 0, as this write's first attempt time. */
  void markNewWrite(long timeMs, LongConsumer listener) {
    firstAttemptTimeListener = listener;
    needsFirstAttemptTime = timeMs == 0;
  }

  /** Replaces a missing or refused first attempt time, if no attempt can have been applied. */
  void updateFirstAttemptTime(LongSupplier clusterTimeMs) {
    if (!needsFirstAttemptTime || firstAttemptTimeListener == null) {
      return;
    }
    long timeMs = clusterTimeMs.getAsLong();
    if (timeMs != 0) {
      needsFirstAttemptTime = false;
      WriteRequest identity = WriteRequest.newBuilder().setFirstAttemptTimeMs(timeMs).build();
      request = EncodedWrites.appendIdentity(request, memoryBytes - OVERHEAD_BYTES, identity);
      firstAttemptTimeListener.accept(timeMs);
    }
  }

  private static boolean isRetryable(ErrorDetail error) {
    return error.getCode() == ErrorCode.PARTIALLY_APPLIED
        ? error.getResultsList().stream().anyMatch(result -> isRetryable(result.getErrorCode()))
        : isRetryable(error.getCode());
  }

  /** STORAGE_FULL is transient, but does not end within a request's timeout. */
  private static boolean isRetryable(ErrorCode code) {
    return code == ErrorCode.OUTCOME_UNKNOWN
        || (Errors.isTransient(code) && code != ErrorCode.STORAGE_FULL);
  }
}
