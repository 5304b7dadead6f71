package io.raftgraph.bulk.table;

import io.raftgraph.bulk.input.RowFormat;
import java.util.List;

/** A file whose rows have named columns. */
public sealed interface Table extends RowFormat permits CsvTable, JsonLinesTable {
  List<String> headers();
}
