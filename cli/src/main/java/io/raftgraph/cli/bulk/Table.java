package io.raftgraph.cli.bulk;

import java.util.List;

/** A file whose rows have named columns. */
sealed interface Table extends RowFormat permits CsvTable, JsonLinesTable {
  List<String> headers();
}
