package io.raftgraph.bulk.analysis;

import io.raftgraph.bulk.input.Row;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The first and last well-formed row of a table, and fewer than 256 evenly spaced ones. */
final class RowSample {
  private static final int MIN_SAMPLE_SIZE = 128;

  private final NavigableMap<Long, Row> rowsByIndex = new TreeMap<>();

  /** Samples consecutive {@code rows}, of which the first has {@code firstRowIndex}. */
  RowSample(List<Row> rows, long firstRowIndex) {
    long stride = getStride(firstRowIndex);
    int lastIndex = -1;
    for (int index = 0; index < rows.size(); index++) {
      if (rows.get(index).syntaxError() == null) {
        if (lastIndex < 0 || (firstRowIndex + index) % stride == 0) {
          rowsByIndex.put(firstRowIndex + index, copyRow(rows.get(index)));
        }
        lastIndex = index;
      }
    }
    if (lastIndex >= 0) {
      rowsByIndex.put(firstRowIndex + lastIndex, copyRow(rows.get(lastIndex)));
    }
  }

  void addLaterRows(RowSample later) {
    rowsByIndex.putAll(later.rowsByIndex);
    if (rowsByIndex.size() >= 2 * MIN_SAMPLE_SIZE) {
      long stride = getStride(rowsByIndex.lastKey());
      rowsByIndex
          .subMap(rowsByIndex.firstKey(), false, rowsByIndex.lastKey(), false)
          .keySet()
          .removeIf(index -> index % stride != 0);
    }
  }

  NavigableMap<Long, Row> getRowsByIndex() {
    return rowsByIndex;
  }

  private static long getStride(long rowCount) {
    return Math.max(1, Long.highestOneBit(rowCount / MIN_SAMPLE_SIZE));
  }

  /** The fields of {@code row} may refer to the text of its whole chunk. */
  private static Row copyRow(Row row) {
    return new Row(row.line(), List.copyOf(row.values()), row.types(), null);
  }
}
