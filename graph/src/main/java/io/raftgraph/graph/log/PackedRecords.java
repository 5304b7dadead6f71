package io.raftgraph.graph.log;

import io.raftgraph.graph.store.ElementPacker;
import io.raftgraph.graph.store.GraphMutations;
import io.raftgraph.graph.store.PackedElement;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Converts plain records to packed ones, and is a reusable cursor over those; see {@link
 * EntryFormat}.
 */
final class PackedRecords {
  private static final int OPERATION_MASK = 7;
  private static final int HAS_BEFORE = 8;
  private static final int CAUSE_SHIFT = 4;
  private static final int CAUSE_MASK = 3;
  private static final int HAS_EXTRA_FIELD = 0x40;
  private static final int HIDDEN = 0x80;

  /** No hidden record has the code 0. */
  private static final int ORIGIN = HIDDEN;

  /** By number, which equals the ordinal. */
  private static final Change.Operation[] OPERATIONS = Change.Operation.values();

  private final WireReader input = new WireReader();
  private final PackedElement element = new PackedElement();
  private final ChangeView change;
  private final Slice hiddenBody = new Slice();
  private final WireWriter before = new WireWriter(0);
  private final WireWriter after = new WireWriter(0);
  private int flags;

  /** {@code change} gets the sequence, operation and edge version of each change. */
  PackedRecords(ChangeView change) {
    this.change = change;
  }

  /**
   * Appends the packed body of the plain {@code payload} to {@code output}, or returns false if it
   * has none. Overwrites {@code buffer}.
   */
  static boolean packRecords(byte[] payload, WireWriter buffer, WireWriter output) {
    ElementPacker packer = new ElementPacker(buffer.clear());
    ChangeView change = new ChangeView();
    Slice origin = new Slice();
    for (EntryReader entry = new EntryReader().wrap(payload); entry.nextRecord(); ) {
      if (entry.isChange()) {
        if (!change.decode(entry.body()).origin.equals(origin)) {
          origin.wrap(change.origin).writeDelimited(buffer.writeByte(ORIGIN));
        }
        packChange(change, packer, buffer);
      } else {
        entry.body().writeDelimited(buffer.writeByte(HIDDEN | entry.operationNumber()));
      }
    }
    packer.writeDictionary(output);
    output.writeRaw(buffer.array(), 0, buffer.size());
    return packer.isOutputValid();
  }

  /** Returns the plain payload of the entry that has {@code header} and the packed {@code body}. */
  static byte[] unpackRecords(EntryReader header, Slice body, EntryWriter output) {
    output.begin(header.loggedTimeMs(), header.firstSequence());
    PackedRecords records = new PackedRecords(new ChangeView());
    for (records.wrap(body, header.firstSequence()); records.nextRecord(); ) {
      if (records.isChange()) {
        output.appendChange(records.completeChange());
      } else {
        records.hiddenBody.writeTo(output.beginRecord(records.hiddenKind()));
        output.endRecord();
      }
    }
    return output.buildPayload();
  }

  /** Positions this cursor before the first record of {@code body}. */
  void wrap(Slice body, long firstSequence) {
    element.readDictionary(input.wrap(body.array(), body.offset(), body.length()));
    change.sequence = firstSequence - 1;
    change.origin.wrap(body.array(), 0, 0);
  }

  boolean nextRecord() {
    if (!input.hasRemaining()) {
      return false;
    }
    flags = input.readByte();
    if (flags == ORIGIN) {
      change.origin.readDelimited(input);
      flags = input.readByte();
    }
    if (!isChange()) {
      hiddenBody.readDelimited(input);
      return true;
    }
    change.sequence++;
    change.operation = OPERATIONS[flags & OPERATION_MASK];
    change.hasBefore = (flags & HAS_BEFORE) != 0;
    long extraField = (flags & HAS_EXTRA_FIELD) == 0 ? 0 : input.readVarint();
    change.vertexVersionOffset = change.isVertex() ? extraField : 0;
    change.hasBeforeTimestamp = (flags & HAS_EXTRA_FIELD) != 0 && !change.isVertex();
    change.beforeTimestampMs = extraField;
    int offset = input.position();
    input.skip(
        element.readElement(offset, !change.isVertex(), change.hasBefore, change.isPut()) - offset);
    change.edgeVersion = element.edgeVersion;
    return true;
  }

  boolean isChange() {
    return flags < HIDDEN;
  }

  HiddenRecord hiddenKind() {
    return HiddenRecord.fromCode(flags - HIDDEN);
  }

  Slice hiddenBody() {
    return hiddenBody;
  }

  Slice owner() {
    return element.vertex;
  }

  Slice edgeLabel() {
    return element.label;
  }

  Slice neighbor() {
    return element.neighbor;
  }

  /** Like {@link ChangeView#applyTo}. */
  void applyTo(GraphMutations graph) {
    if (!change.isPut()) {
      readIdentity().applyTo(graph);
    } else if (change.isVertex()) {
      graph.putPackedVertex(element, change.getVertexVersion());
    } else {
      graph.putPackedEdge(element, change.getDirection(), change.hasBefore);
    }
  }

  /** Sets the remaining fields of the current change. */
  ChangeView completeChange() {
    change.cause = Change.Cause.forNumber((flags >>> CAUSE_SHIFT) & CAUSE_MASK);
    change.timestampMs = element.timestampMs;
    if (change.hasBefore) {
      change.before.wrap(element.expandBefore(before.clear()));
    }
    if (change.isPut()) {
      change.after.wrap(element.expandAfter(after.clear()));
    }
    return readIdentity();
  }

  private ChangeView readIdentity() {
    change.getOwner().wrap(element.vertex);
    change.label.wrap(element.label);
    change.getNeighbor().wrap(element.neighbor);
    change.key.wrap(element.key);
    return change;
  }

  private static void packChange(ChangeView change, ElementPacker packer, WireWriter output) {
    boolean hasExtraField = change.vertexVersionOffset != 0 || change.hasBeforeTimestamp;
    output.writeByte(
        change.operation.getNumber()
            | (change.hasBefore ? HAS_BEFORE : 0)
            | (change.cause.getNumber() << CAUSE_SHIFT)
            | (hasExtraField ? HAS_EXTRA_FIELD : 0));
    if (hasExtraField) {
      output.writeVarint(change.isVertex() ? change.vertexVersionOffset : change.beforeTimestampMs);
    }
    packer.writeVertex(change.getOwner());
    if (!change.isVertex()) {
      packer.writeEdge(
          change.label, change.getNeighbor(), change.key, change.timestampMs, change.edgeVersion);
    }
    if (change.hasBefore) {
      packer.writeImage(change.before);
    }
    if (change.isPut()) {
      packer.writeImage(change.after);
    }
  }
}
