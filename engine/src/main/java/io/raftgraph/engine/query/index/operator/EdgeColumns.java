package io.raftgraph.engine.query.index.operator;

import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.index.ElementEncoder;
import io.raftgraph.index.IndexReader;
import io.raftgraph.index.IndexedEdgeCursor;
import io.raftgraph.index.list.SelectedEdges;
import io.raftgraph.index.result.CompactWriter;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * The edges that one read has selected, numbered in that order. It holds what operators compare,
 * and the position in the index at which the other fields are.
 */
public final class EdgeColumns {
  /** The tag of an edge is the result of {@link #createTag}. */
  final SelectedEdges selected = new SelectedEdges();

  private final IndexReader reader;
  private final IndexedLabel[] labels;
  private final IndexedEdgeCursor cursor;

  private final ElementEncoder encoder;

  EdgeColumns(IndexReader reader, IndexLayout layout, ElementEncoder encoder) {
    this.reader = reader;
    this.labels = layout.getEdgeLabels().toArray(IndexedLabel[]::new);
    this.cursor = new IndexedEdgeCursor(reader);
    this.encoder = encoder;
  }

  /** Names one list of {@code owner}. */
  static long createTag(int owner, IndexedLabel label, EdgeDirection direction) {
    int list = (label.getOrdinal() << 1) | (direction == EdgeDirection.IN ? 1 : 0);
    return ((long) owner << Integer.SIZE) | list;
  }

  void clear() {
    selected.truncate(0);
  }

  /** Returns the vertex that was expanded to select {@code edge}. */
  public int getOwner(int edge) {
    return (int) (selected.getTag(edge) >> Integer.SIZE);
  }

  public int getNeighbor(int edge) {
    return selected.getNeighbors()[edge];
  }

  public long getTimestampMs(int edge) {
    return selected.getTimestampMs(edge);
  }

  /** Returns a cursor at {@code edge}, which is valid until the next call for any edge. */
  public IndexedEdgeCursor getDetails(int edge) {
    cursor.moveTo(getLabel(edge), selected.getPosition(edge));
    return cursor;
  }

  /** Appends bytes that are equal exactly for the two halves of one edge. */
  public void writeIdentity(int edge, WireWriter output) {
    boolean isIncoming = isIncoming(edge);
    output
        .writeInt(isIncoming ? getNeighbor(edge) : getOwner(edge))
        .writeInt(isIncoming ? getOwner(edge) : getNeighbor(edge))
        .writeInt(getLabel(edge).getOrdinal());
    getDetails(edge).key().writeTo(output);
  }

  /**
   * Appends an {@link Edge} to the response. It has a version and all properties only if its label
   * has whole edges.
   */
  public void writeEdgeField(int edge, IndexProjection projection, int fieldNumber) {
    projection.selectProperties(getDetails(edge), getLabel(edge));
    encoder.writeEdge(fieldNumber, getOwner(edge), isIncoming(edge), cursor);
  }

  /** Appends each selected property of {@code edge} as field {@code fieldNumber}. */
  public void writeProperties(
      int edge, IndexProjection projection, int fieldNumber, CompactWriter output) {
    projection.writeProperties(getDetails(edge), getLabel(edge), fieldNumber, output);
  }

  /** Loads the keys of the neighbors of the edges from {@code firstEdge} on. */
  public void prefetchNeighborKeys(int firstEdge, int endEdge) {
    reader.prefetchKeys(selected.getNeighbors(), firstEdge, endEdge);
  }

  void prefetchNeighborRows(int firstEdge) {
    reader.prefetchVertices(selected.getNeighbors(), firstEdge, selected.size());
  }

  private IndexedLabel getLabel(int edge) {
    return labels[(int) selected.getTag(edge) >> 1];
  }

  private boolean isIncoming(int edge) {
    return (selected.getTag(edge) & 1) != 0;
  }
}
