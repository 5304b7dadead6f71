package io.raftgraph.protocol;

import io.grpc.Metadata;

/**
 * The header with which the client of a {@code Batch} stream accepts {@code BatchResult.compact}. A
 * node that does not know its value sends plain results.
 */
public final class CompactResultsHeader {
  public static final Metadata.Key<String> KEY =
      Metadata.Key.of("raftgraph-compact-results", Metadata.ASCII_STRING_MARSHALLER);

  public static final String FORMAT_VERSION = "1";

  private CompactResultsHeader() {}

  public static boolean isSet(Metadata headers) {
    return FORMAT_VERSION.equals(headers.get(KEY));
  }
}
