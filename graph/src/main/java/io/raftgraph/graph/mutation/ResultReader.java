package io.raftgraph.graph.mutation;

import com.google.protobuf.CodedInputStream;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** A cursor over what {@link ResultWriter} encodes. */
public final class ResultReader {
  private final WireReader input;
  private final @Nullable Rejection rejection;
  private final int rejectedIndex;
  private final String rejectionDetail;
  private int outcomeNumber;
  private long version;

  /** Reads from {@code input}, whose remaining bytes are the results. */
  public ResultReader(WireReader input) {
    this.input = input;
    int code = input.readByte();
    rejection = code == ResultWriter.APPLIED ? null : Rejection.fromCode(code);
    rejectedIndex = rejection == null ? 0 : input.readVarint32();
    rejectionDetail = rejection != null && input.hasRemaining() ? input.readString() : "";
  }

  public static boolean isRejection(Slice results) {
    return results.array()[results.offset()] != ResultWriter.APPLIED;
  }

  /** Returns why nothing was applied, or null if every mutation was. */
  public @Nullable Rejection rejection() {
    return rejection;
  }

  /** Returns the index of the rejected mutation among those of the shard. */
  public int rejectedIndex() {
    return rejectedIndex;
  }

  public String rejectionDetail() {
    return rejectionDetail;
  }

  public boolean next() {
    if (!input.hasRemaining()) {
      return false;
    }
    long packed = input.readVarint();
    outcomeNumber = (int) (packed & ((1 << ResultWriter.OUTCOME_BITS) - 1)) + 1;
    version += CodedInputStream.decodeZigZag64(packed >>> ResultWriter.OUTCOME_BITS);
    return true;
  }

  public MutationResult.Outcome outcome() {
    return MutationResult.Outcome.forNumber(outcomeNumber);
  }

  public long version() {
    return version;
  }
}
