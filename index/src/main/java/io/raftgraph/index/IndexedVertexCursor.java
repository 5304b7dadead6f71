package io.raftgraph.index;

import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.index.memory.NativeBytes;
import io.raftgraph.index.record.VertexRecords;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** A reusable cursor that looks up the rows of vertices. Slices are valid until it moves. */
public final class IndexedVertexCursor extends IndexedElement {
  private final IndexReader reader;
  private final IndexedLabel[] labels;
  private final WireWriter row = new WireWriter();
  private final Slice bytes = new Slice();
  private int vertex = IndexReader.NO_VERTEX;

  /** Null unless the row exists. */
  private @Nullable IndexedLabel label;

  public IndexedVertexCursor(IndexReader reader) {
    this.reader = reader;
    labels = reader.getLayout().getVertexLabels().toArray(IndexedLabel[]::new);
  }

  /**
   * Moves to {@code vertexId}, which may be NO_VERTEX, and returns whether the index has its row.
   */
  public boolean find(int vertexId) {
    vertex = vertexId;
    long record = reader.findRecord(vertexId);
    int length = VertexRecords.getRowLength(record);
    row.clear();
    if (length == 0) {
      label = null;
      return false;
    }
    NativeBytes.appendRange(VertexRecords.getSectionAddress(record, 0), length, row);
    label = labels[row.array()[0]];
    return true;
  }

  /**
   * Returns the layout of the vertex's label. If it is null, the index does not know whether the
   * vertex exists. It is null for NO_VERTEX, whose label only the caller knows.
   */
  public @Nullable IndexedLabel getIndexedLabel() {
    return label != null || vertex == IndexReader.NO_VERTEX
        ? label
        : reader.getLayout().findVertexLabel(reader.getLabel(vertex));
  }

  /** Returns 0 if the index has no row of the vertex. */
  public long version() {
    return label == null ? 0 : Varints.readLong(row.array(), 1);
  }

  @Override
  public int getStoredPropertyBytes() {
    return row.size();
  }

  @Override
  @Nullable IndexedLabel getStoredLabel() {
    return label;
  }

  @Override
  Slice readEntries() {
    int offset = label == null ? 0 : Varints.skip(row.array(), 1);
    return bytes.wrap(row.array(), offset, row.size() - offset);
  }

  @Override
  byte[] getEntryArray() {
    return row.array();
  }

  @Override
  int writeColumnField(int propertyIndex, byte[] array, int offset) {
    throw new IllegalStateException("a row has no columns");
  }

  @Override
  int getFilledColumnMask() {
    return 0;
  }

  @Override
  boolean readColumn(int propertyIndex, PropertyReader result) {
    return false;
  }
}
