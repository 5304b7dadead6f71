package io.raftgraph.graph.outcome;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * What one shard decided for a request. The encoding starts with the {@link RequestKey}.
 *
 * @param results in the format of {@code ResultWriter}
 */
public record RequestOutcome(RequestIdentity identity, Slice results) {
  /** Decodes all remaining bytes of {@code input}. */
  public static RequestOutcome decode(WireReader input) {
    return new RequestOutcome(
        RequestIdentity.decode(input), Slice.of(input.readRaw(input.remaining())));
  }

  public void encode(WireWriter output) {
    identity.encode(output);
    results.writeTo(output);
  }
}
