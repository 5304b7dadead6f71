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
 * change = operation + 8 * mayExist:u8 owner (label neighbor key timestampMs)? (version properties)?
 * </pre>
 */
public final class ProjectedChanges {
  private static final int MAY_EXIST = 8;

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
        writeChange(layout, decoder.completeChange(), output);
      }
    }
  }

  /** Appends the current row of {@code rows} as a put, if {@code layout} stores it. */
  public void writeRow(IndexLayout layout, RowCursor rows, WireWriter output) {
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
    writeChange(layout, change, output);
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
      change.operation = OPERATIONS[flags & ~MAY_EXIST];
      change.hasBefore = (flags & MAY_EXIST) != 0;
      change.getOwner().readDelimited(input);
      if (!change.isVertex()) {
        change.label.readDelimited(input);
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

  private void writeChange(IndexLayout layout, ChangeView source, WireWriter output) {
    IndexedLabel label =
        source.isVertex()
            ? layout.findVertexLabel(VertexIds.getLabel(source.source, vertexLabel))
            : findEdgeLabel(layout, source.label, source.getDirection());
    if (label == null) {
      return;
    }
    output.writeByte(source.operation.getNumber() | (source.hasBefore ? MAY_EXIST : 0));
    source.getOwner().writeDelimited(output);
    if (!source.isVertex()) {
      source.label.writeDelimited(output);
      source.getNeighbor().writeDelimited(output);
      source.key.writeDelimited(output);
      output.writeVarint(source.timestampMs);
    }
    if (!source.isPut()) {
      return;
    }
    output.writeVarint(source.isVertex() ? source.getVertexVersion() : source.edgeVersion);
    int start = output.beginDelimited();
    for (properties.wrap(source.after); properties.next(); ) {
      if (label.isWhole() || label.findProperty(properties.name()) >= 0) {
        properties.encoded().writeField(output, PropertyMap.PROPERTIES_FIELD_NUMBER);
      }
    }
    output.endDelimited(start);
  }
}
