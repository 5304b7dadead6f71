package io.raftgraph.engine.index.message;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.log.EntryDecoder;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.RowCursor;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexIds;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes what one {@link IndexLayout} stores of changes and rows, and is a cursor over the result.
 * Reusable; not thread-safe.
 *
 * <pre>
 * change = operation + 8 * mayExist + 16 * continuesList:u8 (vertex | edge) (version properties)?
 * edge   = (owner label)? neighbor key timestampMs
 * </pre>
 */
public final class ProjectedChanges {
  private static final int MAY_EXIST = 8;

  /** The half has the owner, label and direction of the one before, and omits them. */
  private static final int CONTINUES_LIST = 16;

  /** By number, which equals the ordinal. */
  private static final Change.Operation[] OPERATIONS = Change.Operation.values();

  private final EntryDecoder decoder = new EntryDecoder();
  private final PropertyReader properties = new PropertyReader();
  private final WireReader input = new WireReader();
  private final ChangeView change = new ChangeView();
  private final Slice vertexLabel = new Slice();

  /** Appends the changes of the data entry {@code payload} that {@code layout} stores. */
  public void writeEntry(IndexLayout layout, byte[] payload, WireWriter output) {
    for (decoder.wrap(payload); decoder.nextRecord(); ) {
      if (!decoder.isChange()) {
        continue;
      }
      // Unpacking the properties costs more than all else, so the label is tested first.
      if (decoder.change().isVertex()
          || findEdgeLabel(layout, decoder.edgeLabel(), decoder.change().getDirection()) != null) {
        writeChange(layout, decoder.completeChange(), false, output);
      }
    }
  }

  /**
   * Appends the current row of {@code rows} as a put, if {@code layout} stores it.
   *
   * @param continuesList whether the previous row in {@code output} is of the same edge list
   */
  public void writeRow(
      IndexLayout layout, RowCursor rows, boolean continuesList, WireWriter output) {
    change.hasBefore = false;
    if (rows.isVertex()) {
      change.operation = Change.Operation.PUT_VERTEX;
      change.source.wrap(rows.vertex());
      change.sequence = rows.version();
    } else {
      change.operation =
          rows.direction() == EdgeDirection.OUT
              ? Change.Operation.PUT_OUT_EDGE
              : Change.Operation.PUT_IN_EDGE;
      change.getOwner().wrap(rows.vertex());
      change.label.wrap(rows.label());
      change.getNeighbor().wrap(rows.neighbor());
      change.key.wrap(rows.key());
      change.timestampMs = rows.timestampMs();
      change.edgeVersion = rows.version();
    }
    change.after.wrap(rows.properties());
    writeChange(layout, change, continuesList, output);
  }

  /** Returns null unless {@code layout} stores the halves of {@code label} in {@code direction}. */
  public static @Nullable IndexedLabel findEdgeLabel(
      IndexLayout layout, Slice label, EdgeDirection direction) {
    IndexedLabel indexed = layout.findEdgeLabel(label);
    return indexed != null && indexed.hasDirection(direction) ? indexed : null;
  }

  /** Passes each of {@code changes} to {@code consumer}. Its {@code before} is undefined. */
  public void readChanges(Slice changes, Consumer<ChangeView> consumer) {
    input.wrap(changes.array(), changes.offset(), changes.length());
    while (input.hasRemaining()) {
      int flags = input.readByte();
      change.operation = OPERATIONS[flags % MAY_EXIST];
      change.hasBefore = (flags & MAY_EXIST) != 0;
      if (change.isVertex()) {
        change.source.readDelimited(input);
      } else {
        if ((flags & CONTINUES_LIST) == 0) {
          change.getOwner().readDelimited(input);
          change.label.readDelimited(input);
        }
        change.getNeighbor().readDelimited(input);
        change.key.readDelimited(input);
        change.timestampMs = input.readVarint();
      }
      if (change.isPut()) {
        change.sequence = input.readVarint();
        change.edgeVersion = change.sequence;
        change.after.readDelimited(input);
      }
      consumer.accept(change);
    }
  }

  private void writeChange(
      IndexLayout layout, ChangeView source, boolean continuesList, WireWriter output) {
    IndexedLabel label =
        source.isVertex()
            ? layout.findVertexLabel(VertexIds.getLabel(source.source, vertexLabel))
            : findEdgeLabel(layout, source.label, source.getDirection());
    if (label == null) {
      return;
    }
    output.writeByte(
        source.operation.getNumber()
            | (source.hasBefore ? MAY_EXIST : 0)
            | (continuesList ? CONTINUES_LIST : 0));
    if (source.isVertex()) {
      source.source.writeDelimited(output);
    } else {
      if (!continuesList) {
        source.getOwner().writeDelimited(output);
        source.label.writeDelimited(output);
      }
      source.getNeighbor().writeDelimited(output);
      source.key.writeDelimited(output);
      output.writeVarint(source.timestampMs);
    }
    if (!source.isPut()) {
      return;
    }
    output.writeVarint(source.isVertex() ? source.getVertexVersion() : source.edgeVersion);
    if (label.isWhole()) {
      source.after.writeDelimited(output);
      return;
    }
    int start = output.beginDelimited();
    for (properties.wrap(source.after); properties.next(); ) {
      if (label.findProperty(properties.name()) >= 0) {
        properties.encoded().writeField(output, PropertyMap.PROPERTIES_FIELD_NUMBER);
      }
    }
    output.endDelimited(start);
  }
}
