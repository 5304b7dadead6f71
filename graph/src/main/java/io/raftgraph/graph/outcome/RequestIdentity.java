package io.raftgraph.graph.outcome;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Identifies one submission of a request by a client.
 *
 * @param bodyHash detects a request id that is reused with other mutations
 * @param submissionId random per submission, so that a coordinator's own retry is not reported to
 *     the client as a duplicate
 */
public record RequestIdentity(RequestKey key, int bodyHash, int submissionId) {
  public static RequestIdentity decode(WireReader input) {
    return new RequestIdentity(RequestKey.decode(input), input.readInt(), input.readInt());
  }

  public void encode(WireWriter output) {
    key.encode(output);
    output.writeInt(bodyHash).writeInt(submissionId);
  }
}
