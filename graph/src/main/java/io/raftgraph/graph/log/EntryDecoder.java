package io.raftgraph.graph.log;

import io.raftgraph.graph.store.GraphMutations;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * A reusable cursor for applying the records of a payload. Unlike {@link EntryReader}, it neither
 * copies nor unpacks the payload, so it is valid only until its thread next compresses or expands
 * one.
 */
public final class EntryDecoder {
  private final EntryReader plain = new EntryReader();
  private final ChangeView change = new ChangeView();
  private final PackedRecords packed = new PackedRecords(change);
  private final Slice bytes = new Slice();
  private boolean isPacked;

  /** Positions this cursor before the first record of {@code payload}. */
  public EntryDecoder wrap(byte[] payload) {
    return wrap(payload, 0, payload.length);
  }

  public EntryDecoder wrap(byte[] array, int offset, int length) {
    isPacked = EntryFormat.isPacked(array[offset]);
    bytes.wrap(array, offset, length);
    if (isPacked) {
      packed.wrap(
          EntryCompression.readPackedBody(bytes),
          plain.wrap(array, offset, length).firstSequence());
    } else {
      EntryCompression.expand(bytes);
      plain.wrap(bytes.array(), bytes.offset(), bytes.length());
    }
    return this;
  }

  public boolean nextRecord() {
    if (isPacked) {
      return packed.nextRecord();
    }
    boolean hasRecord = plain.nextRecord();
    if (hasRecord && plain.isChange()) {
      change.decode(plain.body());
    }
    return hasRecord;
  }

  public boolean isChange() {
    return isPacked ? packed.isChange() : plain.isChange();
  }

  public HiddenRecord hiddenKind() {
    return isPacked ? packed.hiddenKind() : plain.hiddenKind();
  }

  public Slice hiddenBody() {
    return isPacked ? packed.hiddenBody() : plain.body();
  }

  /**
   * Returns the current change, of which only the sequence, operation and edge version may be read.
   */
  public ChangeView change() {
    return change;
  }

  /** Returns the current change with all of its fields. */
  public ChangeView completeChange() {
    return isPacked ? packed.completeChange() : change;
  }

  /** Returns the label of the current edge half. */
  public Slice edgeLabel() {
    return isPacked ? packed.edgeLabel() : change.label;
  }

  /** Returns the id of the vertex whose row or edge list the current change belongs to. */
  public Slice owner() {
    return isPacked ? packed.owner() : change.getOwner();
  }

  /** Returns the id of the vertex at the other end of the current edge half. */
  public Slice neighbor() {
    return isPacked ? packed.neighbor() : change.getNeighbor();
  }

  /**
   * Passes the effect of the current change to {@code graph}, which is the same for a whole entry.
   */
  public void applyTo(GraphMutations graph) {
    if (isPacked) {
      packed.applyTo(graph);
    } else {
      change.applyTo(graph);
    }
  }

  /** Returns the current change as an encoded {@code Change}. */
  public Slice encodeChange() {
    if (!isPacked) {
      return plain.body();
    }
    WireWriter output = new WireWriter();
    packed.completeChange().encode(output, plain.loggedTimeMs());
    return bytes.wrap(output);
  }
}
