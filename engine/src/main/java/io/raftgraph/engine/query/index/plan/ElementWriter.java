package io.raftgraph.engine.query.index.plan;

import io.raftgraph.engine.query.index.operator.IndexSession;
import io.raftgraph.engine.query.index.operator.LongTable;
import io.raftgraph.engine.query.index.operator.RowSelection;
import io.raftgraph.engine.query.result.ElementSelector;
import io.raftgraph.engine.query.result.ResultSelection;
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
  private final int fieldNumber;
  private final @Nullable ElementSelector selector;
  private int fieldOffset;
  private int elementOffset;

  ElementWriter(IndexSession session, int fieldNumber, @Nullable ResultSelection selection) {
    this.session = session;
    this.response = session.getResponse();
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
    session.prefetchKeys(vertices);
    for (int index = 0; index < vertices.size(); index++) {
      WireWriter element = writer.beginElement();
      session.getVertices().writeId(vertices.getVertex(index), element);
      if (properties != null) {
        session.getRows().writeDetails(vertices.getVertex(index), properties, element);
      }
      if (hasHopCounts) {
        element.writeVarintField(Vertex.HOPS_FIELD_NUMBER, vertices.getValue(index));
      }
      writer.endElement();
    }
    writer.finish();
  }

  /** Starts an element, and returns the writer of its fields. */
  WireWriter beginElement() {
    fieldOffset = response.size();
    elementOffset = response.beginDelimitedField(fieldNumber);
    return response;
  }

  void endElement() {
    response.endDelimited(elementOffset);
    session.getBudget().addBytes(response.size() - fieldOffset);
    if (selector != null) {
      session.getBudget().addCost(SELECTION_COST);
      selector.takeElement(response, fieldOffset);
    }
  }

  void finish() {
    if (selector != null) {
      selector.writeResultCount(response);
      while (selector.getHeldCount() > 0) {
        selector.writeFirstElement(response);
      }
    }
  }
}
