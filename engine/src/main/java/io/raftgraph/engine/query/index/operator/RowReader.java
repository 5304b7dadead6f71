package io.raftgraph.engine.query.index.operator;

import static java.util.Objects.requireNonNull;

import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.PropertySource;
import io.raftgraph.index.IndexReader;
import io.raftgraph.index.IndexedVertexCursor;
import io.raftgraph.index.result.CompactWriter;
import org.jspecify.annotations.Nullable;

/** Reads the rows of vertices. As on the shards, one that does not exist has no properties. */
public final class RowReader {
  public static final PropertySource NO_PROPERTIES = (_, _) -> false;

  private final IndexLayout layout;
  private final IndexedVertexCursor cursor;
  private final CoveredVertices vertices;
  private final WorkBudget budget;

  RowReader(IndexReader reader, IndexLayout layout, CoveredVertices vertices, WorkBudget budget) {
    this.layout = layout;
    this.cursor = new IndexedVertexCursor(reader);
    this.vertices = vertices;
    this.budget = budget;
  }

  /** Returns whether {@code vertex} exists, and then makes its row the current one. */
  public boolean findRow(int vertex, @Nullable RowSelection selection) {
    budget.addCost(WorkBudget.LOOKUP_COST);
    vertices.requireCoverage(vertex);
    if (vertex < 0 || !cursor.find(vertex)) {
      FallbackException.requireCovered(layout.findVertexLabel(vertices.getLabel(vertex)) != null);
      return false;
    }
    budget.addCost(cursor.getSearchCost());
    FallbackException.requireCovered(selection == null || selection.isCovered(getLabel()));
    return true;
  }

  /** Returns the selected properties of {@code vertex}, which are valid until the next lookup. */
  public PropertySource getProperties(int vertex, RowSelection selection) {
    return findRow(vertex, selection) ? cursor : NO_PROPERTIES;
  }

  public boolean acceptsVertex(int vertex, RowSelection selection) {
    budget.addCost(selection.getFilterCost());
    return findRow(vertex, selection)
        ? selection.acceptsRow(cursor, getLabel())
        : selection.acceptsRow(NO_PROPERTIES);
  }

  /** Returns the version of the current row. */
  public long getVersion() {
    return cursor.version();
  }

  /** Appends each selected property of the current row as field {@code fieldNumber}. */
  public void writeProperties(RowSelection selection, int fieldNumber, CompactWriter output) {
    selection.getProjection().writeProperties(cursor, getLabel(), fieldNumber, output);
  }

  /** Returns a cursor that has selected the properties of {@code vertex}, if that has a row. */
  public @Nullable IndexedVertexCursor selectRow(int vertex, RowSelection selection) {
    if (!findRow(vertex, selection)) {
      return null;
    }
    selection.getProjection().selectProperties(cursor, getLabel());
    return cursor;
  }

  private IndexedLabel getLabel() {
    return requireNonNull(cursor.getIndexedLabel());
  }
}
