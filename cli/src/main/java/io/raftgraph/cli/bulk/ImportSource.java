package io.raftgraph.cli.bulk;

import io.raftgraph.protocol.v1.Mutation;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.Map;

/** An input file that has been analyzed. */
interface ImportSource {
  InputFile getFile();

  long getRowCount();

  boolean hasOnlyVertices();

  /** Returns the type of each property that is read from a column. */
  Map<String, String> getPropertyTypes();

  RowReader openRows(BufferedReader text) throws IOException;

  /**
   * Converts one row. Thread-safe.
   *
   * @param rowIndex the index of {@code row} among the data rows of its file
   * @throws InvalidRowException if the row is rejected
   */
  Mutation convertRow(Row row, long rowIndex);
}
