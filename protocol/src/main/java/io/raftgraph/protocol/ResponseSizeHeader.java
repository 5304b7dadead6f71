package io.raftgraph.protocol;

import io.grpc.Metadata;
import io.raftgraph.protocol.v1.ErrorCode;

/**
 * The header in which the client of a {@code Batch} stream names the largest message that it
 * accepts.
 */
public final class ResponseSizeHeader {
  public static final Metadata.Key<String> KEY =
      Metadata.Key.of("raftgraph-max-response-bytes", Metadata.ASCII_STRING_MARSHALLER);

  /** The default limit of gRPC clients. */
  public static final int DEFAULT_BYTES = 4 << 20;

  private ResponseSizeHeader() {}

  /**
   * Returns the limit in {@code headers}, or throws {@link RaftGraphException} if it is invalid.
   */
  public static int parseLimit(Metadata headers) {
    String text = headers.get(KEY);
    if (text == null) {
      return DEFAULT_BYTES;
    }
    if (!text.matches("\\d{1,18}") || Long.parseLong(text) < DEFAULT_BYTES) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          "the header " + KEY.name() + " must be an integer of at least " + DEFAULT_BYTES);
    }
    return (int) Math.min(Long.parseLong(text), Integer.MAX_VALUE);
  }
}
