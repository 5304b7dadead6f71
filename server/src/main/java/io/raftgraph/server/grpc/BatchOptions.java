package io.raftgraph.server.grpc;

import io.grpc.Metadata;
import io.raftgraph.protocol.CompactResultsHeader;
import io.raftgraph.protocol.RackLocalHeader;
import io.raftgraph.protocol.ResponseSizeHeader;

/**
 * What the client of a batch stream has chosen in its headers.
 *
 * @param acceptsRuns if false, the index's results are decoded, and compacted again without runs
 * @param hasEncoding whether its messages may be compressed
 */
record BatchOptions(
    int maxMessageBytes,
    boolean isRackLocal,
    boolean acceptsCompactResults,
    boolean acceptsRuns,
    boolean hasEncoding) {
  private static final Metadata.Key<String> ENCODING =
      Metadata.Key.of("grpc-encoding", Metadata.ASCII_STRING_MARSHALLER);

  static BatchOptions parseHeaders(Metadata headers) {
    return new BatchOptions(
        ResponseSizeHeader.parseLimit(headers),
        RackLocalHeader.isSet(headers),
        CompactResultsHeader.isSet(headers),
        CompactResultsHeader.acceptsRuns(headers),
        headers.containsKey(ENCODING));
  }
}
