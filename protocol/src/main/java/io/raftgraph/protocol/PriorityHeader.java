package io.raftgraph.protocol;

import io.grpc.Metadata;
import io.raftgraph.protocol.v1.ErrorCode;
import org.jspecify.annotations.Nullable;

/** The header that makes the reads and writes of a call yield to live ones. */
public final class PriorityHeader {
  public static final Metadata.Key<String> KEY =
      Metadata.Key.of("raftgraph-priority", Metadata.ASCII_STRING_MARSHALLER);
  public static final String BULK = "bulk";
  private static final String LIVE = "live";

  private PriorityHeader() {}

  /**
   * Returns whether {@code headerValue} is {@link #BULK}; null means live.
   *
   * @throws RaftGraphException if it is invalid
   */
  public static boolean isBulk(@Nullable String headerValue) {
    if (headerValue == null || headerValue.equals(LIVE)) {
      return false;
    }
    if (!headerValue.equals(BULK)) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          "the header " + KEY.name() + " must be " + LIVE + " or " + BULK);
    }
    return true;
  }
}
