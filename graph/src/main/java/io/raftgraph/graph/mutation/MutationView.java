package io.raftgraph.graph.mutation;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.protocol.v1.Change.Cause;
import io.raftgraph.protocol.v1.Mutation.KindCase;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * A validated mutation as slices of other buffers, and its encoding between a coordinator and a
 * shard's leader. Equal mutations have equal encodings. Reusable.
 */
public final class MutationView {
  private static final int REPLACE = 1;
  private static final int HAS_TIMESTAMP = 2;
  private static final int KEEPS_LATER_TIMESTAMP = 4;
  private static final int CONDITIONAL = 8;
  private static final int CAUSE_SHIFT = 4;
  private static final int KEEPS_TIMESTAMP = 128;
  private static final byte[] EMPTY = new byte[0];

  /** The encoded id of the deciding vertex: the vertex itself, or the edge's source. */
  public final Slice vertex = new Slice();

  public final Slice label = new Slice();
  public final Slice target = new Slice();
  public final Slice key = new Slice();

  /** An encoded {@code PropertyMap}, sorted by name. */
  public final Slice properties = new Slice();

  /** An encoded {@code PropertyMap} of numbers, sorted by name. */
  public final Slice increments = new Slice();

  /** The encoded {@code DeleteEdges} message of that kind of mutation. */
  public final Slice selector = new Slice();

  public KindCase kind = KindCase.KIND_NOT_SET;
  public Cause cause = Cause.WRITE;
  public boolean isReplace;
  public boolean hasTimestamp;
  public boolean keepsLaterTimestamp;
  public boolean keepsTimestamp;
  public boolean isConditional;
  public long timestampMs;
  public long expectedVersion;

  /** Starts a mutation of {@code newKind} with every option at its default. */
  public MutationView reset(KindCase newKind) {
    kind = newKind;
    setFlags(0);
    properties.wrap(EMPTY);
    increments.wrap(EMPTY);
    return this;
  }

  public boolean isEdge() {
    return kind == KindCase.PUT_EDGE || kind == KindCase.DELETE_EDGE;
  }

  public boolean isPut() {
    return kind == KindCase.PUT_EDGE || kind == KindCase.PUT_VERTEX;
  }

  public void encode(WireWriter output) {
    output.writeByte(kind.getNumber());
    output.writeByte(
        (isReplace ? REPLACE : 0)
            | (hasTimestamp ? HAS_TIMESTAMP : 0)
            | (keepsLaterTimestamp ? KEEPS_LATER_TIMESTAMP : 0)
            | (keepsTimestamp ? KEEPS_TIMESTAMP : 0)
            | (isConditional ? CONDITIONAL : 0)
            | (cause.getNumber() << CAUSE_SHIFT));
    vertex.writeDelimited(output);
    if (isEdge()) {
      label.writeDelimited(output);
      target.writeDelimited(output);
      key.writeDelimited(output);
    }
    if (isPut()) {
      properties.writeDelimited(output);
      increments.writeDelimited(output);
    } else if (kind == KindCase.DELETE_EDGES) {
      selector.writeDelimited(output);
    }
    if (hasTimestamp) {
      Varints.writeLong(output, timestampMs);
    }
    if (isConditional) {
      output.writeVarint(expectedVersion);
    }
  }

  public MutationView decode(WireReader input) {
    kind = KindCase.forNumber(input.readByte());
    setFlags(input.readByte());
    vertex.readDelimited(input);
    if (isEdge()) {
      label.readDelimited(input);
      target.readDelimited(input);
      key.readDelimited(input);
    }
    if (isPut()) {
      properties.readDelimited(input);
      increments.readDelimited(input);
    } else if (kind == KindCase.DELETE_EDGES) {
      selector.readDelimited(input);
    }
    timestampMs = hasTimestamp ? input.readVarint() : 0;
    expectedVersion = isConditional ? input.readVarint() : 0;
    return this;
  }

  private void setFlags(int flags) {
    isReplace = (flags & REPLACE) != 0;
    hasTimestamp = (flags & HAS_TIMESTAMP) != 0;
    keepsLaterTimestamp = (flags & KEEPS_LATER_TIMESTAMP) != 0;
    isConditional = (flags & CONDITIONAL) != 0;
    keepsTimestamp = (flags & KEEPS_TIMESTAMP) != 0;
    cause = Cause.forNumber((flags & ~KEEPS_TIMESTAMP) >>> CAUSE_SHIFT);
  }
}
