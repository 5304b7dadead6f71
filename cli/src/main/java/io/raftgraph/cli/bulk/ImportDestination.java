package io.raftgraph.cli.bulk;

import java.io.IOException;

/** Receives the valid rows of an import, in file order. */
@FunctionalInterface
interface ImportDestination {
  void addRow(ConvertedRow.Accepted row);

  /** Runs after the last row, and returns once every row is counted in the totals. */
  default void finishImport() throws IOException {}
}
