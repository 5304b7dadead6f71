package io.raftgraph.engine.query.index.operator;

import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.Projection;
import io.raftgraph.index.IndexReader;
import io.raftgraph.index.IndexedEdgeCursor;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;

/**
 * The edges that one read has selected, numbered in that order. It holds what operators compare,
 * and the position in the index at which the other fields are.
 */
public final class EdgeColumns {
  private static final int INITIAL_CAPACITY = 1024;

  // The longs of one edge. The first has the owner in its upper half, and the list in its lower.
  private static final int OWNER_AND_LIST = 0;
  private static final int TIMESTAMP = 1;
  private static final int POSITION = 2;
  private static final int FIELD_COUNT = 3;

  private final IndexReader reader;
  private final IndexedLabel[] labels;
  private final IndexedEdgeCursor cursor;
  private final CoveredVertices vertices;

  private int[] neighbors = new int[INITIAL_CAPACITY];
  private long[] fields = new long[FIELD_COUNT * INITIAL_CAPACITY];
  private int size;

  EdgeColumns(IndexReader reader, IndexLayout layout, CoveredVertices vertices) {
    this.reader = reader;
    this.labels = layout.getEdgeLabels().toArray(IndexedLabel[]::new);
    this.cursor = new IndexedEdgeCursor(reader);
    this.vertices = vertices;
  }

  /** Returns the number by which {@link #addEdge} names a list. */
  static int getListNumber(IndexedLabel label, EdgeDirection direction) {
    return 2 * label.getOrdinal() + (direction == EdgeDirection.IN ? 1 : 0);
  }

  public int size() {
    return size;
  }

  /** Returns the vertex that was expanded to select {@code edge}. */
  public int getOwner(int edge) {
    return (int) (fields[FIELD_COUNT * edge + OWNER_AND_LIST] >> Integer.SIZE);
  }

  public int getNeighbor(int edge) {
    return neighbors[edge];
  }

  public long getTimestampMs(int edge) {
    return fields[FIELD_COUNT * edge + TIMESTAMP];
  }

  /** Returns a cursor at {@code edge}, which is valid until the next call for any edge. */
  public IndexedEdgeCursor getDetails(int edge) {
    cursor.moveTo(getLabel(edge), fields[FIELD_COUNT * edge + POSITION]);
    return cursor;
  }

  /** Appends bytes that are equal exactly for the two halves of one edge. */
  public void writeIdentity(int edge, WireWriter output) {
    output.writeInt(getSource(edge)).writeInt(getTarget(edge)).writeInt(getList(edge) / 2);
    getDetails(edge).key().writeTo(output);
  }

  /** Appends the fields of an {@link Edge}. Its label must have whole edges. */
  public void writeEdge(int edge, Projection projection, WireWriter output) {
    vertices.writeIdField(getSource(edge), Edge.SOURCE_FIELD_NUMBER, output);
    getLabel(edge).getName().writeField(output, Edge.LABEL_FIELD_NUMBER);
    vertices.writeIdField(getTarget(edge), Edge.TARGET_FIELD_NUMBER, output);
    Slice key = getDetails(edge).key();
    if (!key.isEmpty()) {
      key.writeField(output, Edge.KEY_FIELD_NUMBER);
    }
    output.writeVarintField(Edge.TIMESTAMP_MS_FIELD_NUMBER, getTimestampMs(edge));
    writeProperties(cursor, projection, Edge.PROPERTIES_FIELD_NUMBER, output);
    output.writeVarintField(Edge.VERSION_FIELD_NUMBER, cursor.version());
  }

  public void writeEdgeField(int edge, Projection projection, int fieldNumber, WireWriter output) {
    int start = output.beginDelimitedField(fieldNumber);
    writeEdge(edge, projection, output);
    output.endDelimited(start);
  }

  /** Appends each selected property of the edge at {@code details} as field {@code fieldNumber}. */
  public static void writeProperties(
      IndexedEdgeCursor details, Projection projection, int fieldNumber, WireWriter output) {
    int start = output.size();
    details.writeProperties(projection.getNameFilter(), output);
    Projection.setFieldNumber(output.array(), start, output.size(), fieldNumber);
  }

  /** Starts to load the keys of the neighbors of the edges from {@code firstEdge} on. */
  public void prefetchNeighborKeys(int firstEdge, int endEdge) {
    reader.prefetchKeys(neighbors, firstEdge, endEdge);
  }

  void prefetchNeighborRows(int firstEdge) {
    reader.prefetchVertices(neighbors, firstEdge, size);
  }

  /** Adds the edge at which {@code list} is. */
  void addEdge(int owner, int listNumber, IndexedEdgeCursor list) {
    if (size == neighbors.length) {
      neighbors = Arrays.copyOf(neighbors, 2 * size);
      fields = Arrays.copyOf(fields, FIELD_COUNT * neighbors.length);
    }
    int offset = FIELD_COUNT * size;
    fields[offset + OWNER_AND_LIST] = ((long) owner << Integer.SIZE) | listNumber;
    fields[offset + TIMESTAMP] = list.timestampMs();
    fields[offset + POSITION] = list.getPosition();
    neighbors[size++] = list.neighbor();
  }

  void copyEdge(int edge, int targetEdge) {
    neighbors[targetEdge] = neighbors[edge];
    for (int field = 0; field < FIELD_COUNT; field++) {
      fields[FIELD_COUNT * targetEdge + field] = fields[FIELD_COUNT * edge + field];
    }
  }

  /** Discards the edges from {@code newSize} on. */
  void truncate(int newSize) {
    size = newSize;
  }

  private int getList(int edge) {
    return (int) fields[FIELD_COUNT * edge + OWNER_AND_LIST];
  }

  private IndexedLabel getLabel(int edge) {
    return labels[getList(edge) / 2];
  }

  private int getSource(int edge) {
    return getList(edge) % 2 == 0 ? getOwner(edge) : neighbors[edge];
  }

  private int getTarget(int edge) {
    return getList(edge) % 2 == 0 ? neighbors[edge] : getOwner(edge);
  }
}
