package io.raftgraph.engine.query.index.operator;

import static java.util.Objects.requireNonNull;

import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.PropertySource;
import io.raftgraph.graph.traversal.IntegerRange;
import io.raftgraph.index.IndexReader;
import io.raftgraph.index.IndexedVertexCursor;
import io.raftgraph.index.record.StoredRows;
import io.raftgraph.index.result.CompactWriter;
import org.jspecify.annotations.Nullable;

/** Reads the rows of vertices. As on the shards, one that does not exist has no properties. */
public final class RowReader {
  public static final PropertySource NO_PROPERTIES = (_, _) -> false;

  private final IndexReader reader;
  private final long[] values = new long[Long.SIZE];
  private final IndexLayout layout;
  private final IndexedVertexCursor cursor;
  private final CoveredVertices vertices;
  private final WorkBudget budget;

  RowReader(IndexReader reader, IndexLayout layout, CoveredVertices vertices, WorkBudget budget) {
    this.reader = reader;
    this.layout = layout;
    this.cursor = new IndexedVertexCursor(reader);
    this.vertices = vertices;
    this.budget = budget;
  }

  /** Returns whether {@code vertex} exists, and then makes its row the current one. */
  public boolean findRow(int vertex, @Nullable RowSelection selection) {
    budget.addCost(WorkBudget.LOOKUP_COST);
    vertices.requireRowCoverage(vertex);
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
    return selection.acceptsRow(getProperties(vertex, selection));
  }

  /**
   * Tests at most 64 {@code candidates} from {@code start} on until {@code maxCount} have passed,
   * and returns a bit for each of those.
   */
  long selectVertices(
      int[] candidates, int start, int count, int maxCount, RowSelection selection) {
    IntegerRange range = selection.range;
    long[] batch = values;
    long accepted = 0;
    long undecided = 0;
    if (range == null) {
      reader.prefetchVertices(candidates, start, start + count);
      undecided = getLowBits(count);
    } else {
      reader.readIntegers(candidates, start, count, selection.rangeProperties, batch);
      long min = range.min();
      long signedSpan = range.max() - min + Long.MIN_VALUE;
      long matchBit = min <= range.max() ? 1 : 0;
      for (int item = 0; item < count; item++) {
        // One comparison and no branch, because a filter's outcome is unpredictable.
        long value = batch[item];
        accepted |= (value - min + Long.MIN_VALUE <= signedSpan ? matchBit : 0) << item;
        undecided |= (value == StoredRows.NO_INTEGER ? 1L : 0) << item;
      }
    }
    accepted &= ~undecided;
    for (; undecided != 0; undecided &= undecided - 1) {
      int item = Long.numberOfTrailingZeros(undecided);
      if (Long.bitCount(accepted & getLowBits(item)) >= maxCount) {
        break;
      }
      accepted |= (acceptsVertex(candidates[start + item], selection) ? 1L : 0) << item;
    }
    accepted = Long.expand(getLowBits(maxCount), accepted);
    if (range != null) {
      boolean isFull = Long.bitCount(accepted) == maxCount;
      requireRows(
          candidates, start, isFull ? Long.SIZE - Long.numberOfLeadingZeros(accepted) : count);
    }
    return accepted;
  }

  /** Must precede the use of rows that were read in a batch. */
  public void requireRows(int[] batch, int start, int count) {
    budget.addCost((long) count * WorkBudget.LOOKUP_COST);
    vertices.requireRowCoverage(batch, start, count);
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

  private static long getLowBits(int count) {
    return count >= Long.SIZE ? -1 : (1L << count) - 1;
  }

  private IndexedLabel getLabel() {
    return requireNonNull(cursor.getIndexedLabel());
  }
}
