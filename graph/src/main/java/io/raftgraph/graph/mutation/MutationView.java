package io.raftgraph.graph.mutation;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.protocol.v1.Change.Cause;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.Mutation.KindCase;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WindowLimit;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;

/**
 * A validated mutation as slices of other buffers, and its encoding between a coordinator and a
 * shard's leader. Equal mutations have equal encodings. Reusable.
 */
public final class MutationView {
  private static final int REPLACE = 1;
  private static final int HAS_TIMESTAMP = 2;
  private static final int KEEPS_LATER_TIMESTAMP = 4;
  private static final int HAS_EXPECTED_VERSION = 8;
  private static final int CAUSE_SHIFT = 4;
  private static final int KEEPS_TIMESTAMP = 128;

  /** Set beside the kind, if {@link #mustExist} and {@link #filter} are encoded. */
  private static final int HAS_STATE_CONDITION = 64;

  /** Set beside the kind, if {@link #windowLimits} is encoded. */
  private static final int HAS_WINDOW_LIMITS = 32;

  /** Set beside the kind, for {@link #requiresNoEdges}. */
  private static final int REQUIRES_NO_EDGES = 16;

  /** Set beside the kind, if {@link #cypherCondition} is encoded. */
  private static final int HAS_CYPHER_CONDITION = 8;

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

  /** The encoded {@code Filter} of {@code if_match}; empty if there is none. */
  public final Slice filter = new Slice();

  /** An encoded {@code PutEdge} with only {@code if_within}; empty if there is none. */
  public final Slice windowLimits = new Slice();

  /** One of the {@link CypherConditions}, encoded; empty if there is none. */
  public final Slice cypherCondition = new Slice();

  public KindCase kind = KindCase.KIND_NOT_SET;
  public Cause cause = Cause.WRITE;
  public boolean isReplace;
  public boolean hasTimestamp;
  public boolean keepsLaterTimestamp;
  public boolean keepsTimestamp;
  public boolean hasExpectedVersion;
  public boolean mustExist;
  public boolean requiresNoEdges;
  public long timestampMs;
  public long expectedVersion;

  /** Starts a mutation of {@code newKind} with every option at its default. */
  public MutationView reset(KindCase newKind) {
    kind = newKind;
    requiresNoEdges = false;
    setFlags(0);
    properties.wrap(EMPTY);
    increments.wrap(EMPTY);
    windowLimits.wrap(EMPTY);
    cypherCondition.wrap(EMPTY);
    clearStateCondition();
    return this;
  }

  public boolean isEdge() {
    return kind == KindCase.PUT_EDGE || kind == KindCase.DELETE_EDGE;
  }

  public boolean isPut() {
    return kind == KindCase.PUT_EDGE || kind == KindCase.PUT_VERTEX;
  }

  public boolean hasCondition() {
    return hasExpectedVersion
        || requiresNoEdges
        || hasStateCondition()
        || !windowLimits.isEmpty()
        || !cypherCondition.isEmpty();
  }

  public void encode(WireWriter output) {
    output.writeByte(
        kind.getNumber()
            | (requiresNoEdges ? REQUIRES_NO_EDGES : 0)
            | (hasStateCondition() ? HAS_STATE_CONDITION : 0)
            | (windowLimits.isEmpty() ? 0 : HAS_WINDOW_LIMITS)
            | (cypherCondition.isEmpty() ? 0 : HAS_CYPHER_CONDITION));
    output.writeByte(
        (isReplace ? REPLACE : 0)
            | (hasTimestamp ? HAS_TIMESTAMP : 0)
            | (keepsLaterTimestamp ? KEEPS_LATER_TIMESTAMP : 0)
            | (keepsTimestamp ? KEEPS_TIMESTAMP : 0)
            | (hasExpectedVersion ? HAS_EXPECTED_VERSION : 0)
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
    if (hasExpectedVersion) {
      output.writeVarint(expectedVersion);
    }
    if (hasStateCondition()) {
      filter.writeDelimited(output.writeBoolean(mustExist));
    }
    if (!windowLimits.isEmpty()) {
      windowLimits.writeDelimited(output);
    }
    if (!cypherCondition.isEmpty()) {
      cypherCondition.writeDelimited(output);
    }
  }

  public MutationView decode(WireReader input) {
    int header = input.readByte();
    kind =
        KindCase.forNumber(
            header
                & ~(HAS_STATE_CONDITION
                    | HAS_WINDOW_LIMITS
                    | REQUIRES_NO_EDGES
                    | HAS_CYPHER_CONDITION));
    requiresNoEdges = (header & REQUIRES_NO_EDGES) != 0;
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
    expectedVersion = hasExpectedVersion ? input.readVarint() : 0;
    if ((header & HAS_STATE_CONDITION) != 0) {
      mustExist = input.readBoolean();
      filter.readDelimited(input);
    } else if (hasStateCondition()) {
      clearStateCondition();
    }
    if ((header & HAS_WINDOW_LIMITS) != 0) {
      windowLimits.readDelimited(input);
    } else if (!windowLimits.isEmpty()) {
      windowLimits.wrap(EMPTY);
    }
    if ((header & HAS_CYPHER_CONDITION) != 0) {
      cypherCondition.readDelimited(input);
    } else if (!cypherCondition.isEmpty()) {
      cypherCondition.wrap(EMPTY);
    }
    return this;
  }

  public List<WindowLimit> parseWindowLimits() {
    return windowLimits.parseMessage(PutEdge.parser()).getIfWithinList();
  }

  private boolean hasStateCondition() {
    return mustExist || !filter.isEmpty();
  }

  private void clearStateCondition() {
    mustExist = false;
    filter.wrap(EMPTY);
  }

  private void setFlags(int flags) {
    isReplace = (flags & REPLACE) != 0;
    hasTimestamp = (flags & HAS_TIMESTAMP) != 0;
    keepsLaterTimestamp = (flags & KEEPS_LATER_TIMESTAMP) != 0;
    hasExpectedVersion = (flags & HAS_EXPECTED_VERSION) != 0;
    keepsTimestamp = (flags & KEEPS_TIMESTAMP) != 0;
    cause = Cause.forNumber((flags & ~KEEPS_TIMESTAMP) >>> CAUSE_SHIFT);
  }

  /** Returns the edges that a {@code delete_vertex} or {@code delete_edges} selects. */
  public DeleteEdges parseSelector() {
    return kind == KindCase.DELETE_VERTEX
        ? DeleteEdges.newBuilder()
            .setVertex(vertex.parseMessage(VertexId.parser()))
            .setDirection(DeleteEdges.Direction.BOTH)
            .setErase(cause == Cause.ERASURE)
            .build()
        : selector.parseMessage(DeleteEdges.parser());
  }
}
