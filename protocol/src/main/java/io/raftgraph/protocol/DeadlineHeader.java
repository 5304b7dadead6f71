package io.raftgraph.protocol;

import io.grpc.Metadata;
import io.raftgraph.protocol.v1.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * The header with the cluster time at which a client abandons a call. Unlike a gRPC timeout, it
 * includes the time that the request spends in the network.
 */
public final class DeadlineHeader {
  public static final Metadata.Key<String> KEY =
      Metadata.Key.of("raftgraph-deadline-time-ms", Metadata.ASCII_STRING_MARSHALLER);

  private static final long MAX_TIME_MS = 999_999_999_999_999_999L;

  private DeadlineHeader() {}

  /** Returns the value for a call that starts at the cluster time {@code startTimeMs}. */
  public static String formatTime(long startTimeMs, long timeoutMs) {
    return Long.toString(startTimeMs + Math.min(timeoutMs, MAX_TIME_MS - startTimeMs));
  }

  /**
   * Returns the time in {@code headerValue}, or {@link Long#MAX_VALUE} if that is null.
   *
   * @throws RaftGraphException if it is invalid
   */
  public static long parseTimeMs(@Nullable String headerValue) {
    if (headerValue == null) {
      return Long.MAX_VALUE;
    }
    if (!headerValue.matches("\\d{1,18}")) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          "the header " + KEY.name() + " must be a cluster time in milliseconds");
    }
    return Long.parseLong(headerValue);
  }
}
