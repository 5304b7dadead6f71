package io.raftgraph.engine.query.index.plan;

import io.raftgraph.engine.query.index.operator.IndexProjection;
import io.raftgraph.engine.query.index.operator.IndexSession;
import io.raftgraph.engine.query.index.operator.LongTable;
import io.raftgraph.engine.query.index.operator.RowSelection;
import io.raftgraph.engine.query.result.ElementSelector;
import io.raftgraph.engine.query.result.ResultSelection;
import io.raftgraph.index.ElementEncoder;
import io.raftgraph.index.IndexedVertexCursor;
import io.raftgraph.index.VertexRepeater;
import io.raftgraph.index.result.CompactWriter;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Adds the vertices, edges, paths or groups of a result to the response of an index read. */
final class ElementWriter {
  /** Sorting an element costs about as much as reading this many edges. */
  private static final int SELECTION_COST = 16;

  private final IndexSession session;
  private final WireWriter response;
  private final CompactWriter compactResponse;
  private final int fieldNumber;
  private final @Nullable ElementSelector selector;
  private int fieldOffset;
  private int decodedOffset;
  private int elementOffset;

  ElementWriter(IndexSession session, int fieldNumber, @Nullable ResultSelection selection) {
    this.session = session;
    this.response = session.getResponse();
    this.compactResponse = session.getCompactResponse();
    this.fieldNumber = fieldNumber;
    this.selector = selection == null ? null : new ElementSelector(selection);
  }

  /**
   * Writes the {@code vertices} of a response.
   *
   * @param properties null if the response has none
   * @param hasHopCounts whether the values of {@code vertices} are their {@code hops}
   */
  static void writeVertices(
      IndexSession session,
      LongTable vertices,
      @Nullable RowSelection properties,
      boolean hasHopCounts,
      @Nullable ResultSelection selection) {
    ElementWriter writer =
        new ElementWriter(session, TraverseResponse.VERTICES_FIELD_NUMBER, selection);
    if (selection == null && !hasHopCounts) {
      int[] ids = session.collectVertices(vertices);
      for (int start = 0; start < vertices.size(); start += VertexRepeater.BATCH_SIZE) {
        int count = Math.min(vertices.size() - start, VertexRepeater.BATCH_SIZE);
        writer.writeBatch(ids, start, count, properties);
      }
      return;
    }
    session.prefetchKeys(vertices);
    for (int index = 0; index < vertices.size(); index++) {
      writer.writeVertex(
          vertices.getVertex(index),
          properties,
          hasHopCounts ? vertices.getValue(index) : ElementEncoder.NO_HOPS);
    }
    writer.finish();
  }

  void writeEdge(int edge, IndexProjection projection) {
    beginField(selector == null);
    session.getEdges().writeEdgeField(edge, projection, fieldNumber);
    endField();
  }

  /** Starts an element, and returns the writer of its plain fields. */
  WireWriter beginElement() {
    beginField(false);
    elementOffset = response.beginDelimitedField(fieldNumber);
    return response;
  }

  void endElement() {
    response.endDelimited(elementOffset);
    endField();
  }

  void finish() {
    if (selector != null) {
      selector.writeResultCount(response);
      while (selector.getHeldCount() > 0) {
        selector.writeFirstElement(response);
      }
    }
  }

  private void writeBatch(int[] ids, int start, int count, @Nullable RowSelection properties) {
    VertexRepeater repeater = session.getVertexRepeater();
    int[] listedMasks = properties == null ? null : properties.getListedMasks();
    repeater.loadBatch(ids, start, count, properties != null);
    if (properties != null) {
      session.getRows().requireRows(ids, start, count);
    }
    for (int item = 0; item < count; item++) {
      beginField(true);
      int end = repeater.writeVertices(fieldNumber, item, count, listedMasks);
      endField();
      session.getBudget().addCost(end - item);
      item = end;
      if (item < count) {
        writeVertex(ids[start + item], properties, ElementEncoder.NO_HOPS);
      }
    }
  }

  private void writeVertex(int vertex, @Nullable RowSelection properties, long hopCount) {
    IndexedVertexCursor row =
        properties == null ? null : session.getRows().selectRow(vertex, properties);
    if (vertex >= 0) {
      beginField(selector == null);
      session.getEncoder().writeVertex(fieldNumber, vertex, row, hopCount);
      endField();
      return;
    }
    // Only the request names this vertex.
    session.getVertices().writeId(vertex, beginElement());
    if (hopCount != ElementEncoder.NO_HOPS) {
      response.writeVarintField(Vertex.HOPS_FIELD_NUMBER, hopCount);
    }
    endElement();
  }

  /** A selector reads the element back, and so needs its plain form. */
  private void beginField(boolean isCompact) {
    fieldOffset = response.size();
    decodedOffset = compactResponse.getDecodedLength();
    compactResponse.setEnabled(isCompact);
  }

  private void endField() {
    compactResponse.setEnabled(false);
    session.getBudget().addBytes(compactResponse.getDecodedLength() - decodedOffset);
    if (selector != null) {
      session.getBudget().addCost(SELECTION_COST);
      selector.takeElement(response, fieldOffset);
    }
  }
}
