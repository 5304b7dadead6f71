package io.raftgraph.protocol;

import io.grpc.Metadata;

/** The header that keeps the reads of a {@code Batch} stream in the rack of the stream's node. */
public final class RackLocalHeader {
  public static final Metadata.Key<String> KEY =
      Metadata.Key.of("raftgraph-rack-local", Metadata.ASCII_STRING_MARSHALLER);

  private RackLocalHeader() {}

  public static boolean isSet(Metadata headers) {
    return Boolean.parseBoolean(headers.get(KEY));
  }
}
