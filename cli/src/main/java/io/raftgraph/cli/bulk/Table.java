package io.raftgraph.cli.bulk;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;

/** A file whose rows have named columns. */
sealed interface Table permits CsvTable, JsonLinesTable {
  InputFile file();

  List<String> headers();

  RowReader openRows(BufferedReader text) throws IOException;
}
