package io.raftgraph.protocol;

import io.raftgraph.protocol.v1.ErrorCode;

/** Size limits of the data model and of write requests. Lengths of text are in UTF-8 bytes. */
public final class Limits {
  /** Applies to vertex keys and edge keys. */
  public static final int MAX_KEY_BYTES = 1024;

  public static final int MAX_LABEL_BYTES = 255;
  public static final int MAX_PROPERTY_NAME_BYTES = 1024;
  public static final int MAX_REQUEST_ID_BYTES = 1024;

  /** The encoded properties of one element: 1 MiB, plus 64 KiB for names and framing. */
  public static final int MAX_PROPERTIES_BYTES = (1 << 20) + (64 << 10);

  /** One encoded {@code delete_edges} mutation, which bounds its list of labels. */
  public static final int MAX_DELETE_EDGES_BYTES = 8 << 10;

  /** The end of the year 9999. A time after 1978 in microseconds exceeds it. */
  public static final long MAX_TIMESTAMP_MS = 253_402_300_799_999L;

  public static final int MAX_MUTATION_COUNT = 10_000;

  /** An encoded request: 4 MiB, plus 256 KiB for framing. */
  public static final int MAX_REQUEST_BYTES = (4 << 20) + (256 << 10);

  /** The changes, with before and after images, that one request produces in one shard. */
  public static final int MAX_CHANGE_BYTES_PER_SHARD = 16 << 20;

  /** Bounds the time that a request takes in one shard, also if it changes nothing. */
  public static final int MAX_READ_BYTES_PER_SHARD = 64 << 20;

  /** The elements of one put's {@code if_within}. */
  public static final int MAX_WINDOW_LIMITS = 8;

  /** The stored edges that an {@code if_within} reads without {@code window_aggregates}. */
  public static final int MAX_UNDECLARED_WINDOW_EDGES = 10_000;

  /** An upper bound of one encoded change, with both images. */
  public static final int MAX_CHANGE_BYTES = 2 * MAX_PROPERTIES_BYTES + (8 << 10);

  public static final int MAX_READ_COUNT = 256;

  /** Below the default limit of gRPC clients, with room for an error in place of each response. */
  public static final int MAX_MULTI_READ_RESPONSE_BYTES =
      ResponseSizeHeader.DEFAULT_BYTES - (256 << 10);

  private Limits() {}

  /**
   * Throws {@link RaftGraphException} unless a {@code MultiReadRequest} may have {@code readCount}
   * reads.
   */
  public static void checkReadCount(int readCount) {
    if (readCount == 0 || readCount > MAX_READ_COUNT) {
      throw new RaftGraphException(
          readCount == 0 ? ErrorCode.INVALID_ARGUMENT : ErrorCode.LIMIT_EXCEEDED,
          "reads must have 1 to " + MAX_READ_COUNT + " elements");
    }
  }
}
