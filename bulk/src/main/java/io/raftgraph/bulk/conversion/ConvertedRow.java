package io.raftgraph.bulk.conversion;

import io.raftgraph.bulk.input.InputFile;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;

/** The result of converting one {@code Row}. */
public sealed interface ConvertedRow {
  /**
   * A valid mutation.
   *
   * @param mutation the encoded {@link Mutation}
   * @param vertexHash the routing hash of the vertex whose shard decides the mutation
   * @param identityHash equal for all mutations of one element
   */
  record Accepted(InputFile file, long line, byte[] mutation, long vertexHash, long identityHash)
      implements ConvertedRow {
    public Mutation decodeMutation() {
      return new WireReader(new WireWriter().writeBytes(mutation).toByteArray())
          .readMessage(Mutation.parser());
    }
  }

  /** One line of the rejects file. */
  record Rejected(String file, long line, String reason, List<String> values)
      implements ConvertedRow {}
}
