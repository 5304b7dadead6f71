package io.raftgraph.protocol;

import io.grpc.Metadata;

/**
 * The header with which the client of a {@code Batch} stream accepts {@code BatchResult.compact}. A
 * node that does not know its value sends plain results.
 */
public final class CompactResultsHeader {
  public static final Metadata.Key<String> KEY =
      Metadata.Key.of("raftgraph-compact-results", Metadata.ASCII_STRING_MARSHALLER);

  /** Also accepts runs. It is a second header, because 0.4.0 compares the value of the first. */
  public static final Metadata.Key<String> RUNS_KEY =
      Metadata.Key.of("raftgraph-compact-runs", Metadata.ASCII_STRING_MARSHALLER);

  public static final String FORMAT_VERSION = "1";

  private CompactResultsHeader() {}

  public static boolean isSet(Metadata headers) {
    return FORMAT_VERSION.equals(headers.get(KEY));
  }

  public static boolean acceptsRuns(Metadata headers) {
    return isSet(headers) && FORMAT_VERSION.equals(headers.get(RUNS_KEY));
  }
}
