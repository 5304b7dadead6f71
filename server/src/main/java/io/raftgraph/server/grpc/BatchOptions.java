package io.raftgraph.server.grpc;

import io.grpc.Metadata;
import io.raftgraph.protocol.CompactResultsHeader;
import io.raftgraph.protocol.RackLocalHeader;
import io.raftgraph.protocol.ResponseSizeHeader;

/** What the client of a batch stream has chosen in its headers. */
record BatchOptions(int maxMessageBytes, boolean isRackLocal, boolean acceptsCompactResults) {
  static BatchOptions parseHeaders(Metadata headers) {
    return new BatchOptions(
        ResponseSizeHeader.parseLimit(headers),
        RackLocalHeader.isSet(headers),
        CompactResultsHeader.isSet(headers));
  }
}
