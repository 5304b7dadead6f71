package io.raftgraph.graph.mutation;

import com.google.protobuf.CodedOutputStream;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Encodes the results of one shard's part of a request. Reusable.
 *
 * <pre>
 * results = 0:u8 result* | rejectionCode:u8 mutationIndex:varint detail:string?
 * result  = varint(zigzag(version - previous version) &lt;&lt; 2 | outcome - 1)
 * </pre>
 *
 * Results stay in memory for the deduplication window, and this takes one byte per imported edge.
 */
public final class ResultWriter {
  static final int APPLIED = 0;
  static final int OUTCOME_BITS = 2;

  private final WireWriter output = new WireWriter();
  private long previousVersion;

  public void begin() {
    output.clear().writeByte(APPLIED);
    previousVersion = 0;
  }

  public void addResult(MutationResult.Outcome outcome, long version) {
    long difference = CodedOutputStream.encodeZigZag64(version - previousVersion);
    output.writeVarint((difference << OUTCOME_BITS) | (outcome.getNumber() - 1));
    previousVersion = version;
  }

  /** Replaces all results with {@code rejection} of the mutation at {@code mutationIndex}. */
  public void setRejection(Rejection rejection, int mutationIndex, String detail) {
    output.clear().writeByte(rejection.code).writeVarint(mutationIndex);
    if (!detail.isEmpty()) {
      output.writeString(detail);
    }
  }

  public byte[] toByteArray() {
    return output.toByteArray();
  }
}
