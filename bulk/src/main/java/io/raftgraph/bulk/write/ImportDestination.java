package io.raftgraph.bulk.write;

import io.raftgraph.bulk.conversion.ConvertedRow;
import java.io.IOException;

/** Receives the valid rows of an import, in file order. */
@FunctionalInterface
public interface ImportDestination {
  void addRow(ConvertedRow.Accepted row);

  /** Runs after each file, and returns once its rows are counted in the totals. */
  default void finishFile() {}

  /** Runs after the last file. */
  default void finishImport() throws IOException {}
}
