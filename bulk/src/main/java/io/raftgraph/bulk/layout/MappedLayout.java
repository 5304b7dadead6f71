package io.raftgraph.bulk.layout;

import static java.util.Objects.requireNonNull;

import io.raftgraph.bulk.column.Column;
import io.raftgraph.bulk.input.Row;
import io.raftgraph.bulk.table.JsonLinesTable;
import io.raftgraph.bulk.table.Table;
import io.raftgraph.client.Elements;
import io.raftgraph.protocol.v1.VertexId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** Creates the layout of a file whose columns the options name. */
public final class MappedLayout {
  private final Table table;
  private final List<Column> columns = new ArrayList<>();
  private final List<Column> keyColumns = new ArrayList<>();
  private final List<Column> properties;

  private MappedLayout(Table table, List<String> mappedColumns) {
    this.table = table;
    boolean lowerCasesNames =
        !table.headers().containsAll(mappedColumns)
            && mappedColumns.stream().allMatch(name -> name.equals(name.toLowerCase(Locale.ROOT)));
    for (String header : table.headers()) {
      String name = lowerCasesNames ? header.toLowerCase(Locale.ROOT) : header;
      columns.add(
          new Column(
              columns.size(), name.isEmpty() ? "column_" + (columns.size() + 1) : name, null));
    }
    Column.checkDistinctNames(table.file(), columns);
    properties = new ArrayList<>(columns);
  }

  public static TableLayout readLayout(CsvHeaderSearch search, ColumnMapping options) {
    MappedLayout layout =
        new MappedLayout(openTable(search, options.getMappedColumns()), options.getMappedColumns());
    String label = requireNonNull(options.label());
    TableLayout.ElementMapping element =
        options.source() == null || options.target() == null
            ? new TableLayout.VertexMapping(
                _ -> label, layout.mapVertex(label, requireNonNull(options.keyColumn())), _ -> {})
            : new TableLayout.EdgeMapping(
                layout.mapVertex(options.source().getLabel(), options.source().getKey()),
                _ -> label,
                layout.mapVertex(options.target().getLabel(), options.target().getKey()),
                options.keyColumn() == null ? null : layout.claimColumn(options.keyColumn()));
    return new TableLayout(layout.table, element, layout.keyColumns, null, layout.properties);
  }

  private static Table openTable(CsvHeaderSearch search, List<String> mappedColumns) {
    if (JsonLinesTable.isJsonLines(search.file())) {
      return JsonLinesTable.findColumns(search.file());
    }
    return search.findTable(
        fields ->
            mappedColumns.stream()
                .allMatch(name -> fields.stream().anyMatch(name::equalsIgnoreCase)),
        "the columns " + mappedColumns);
  }

  private Function<Row, VertexId> mapVertex(String label, String keyColumn) {
    Column column = claimColumn(keyColumn);
    return row -> Elements.createVertexId(label, column.readRequiredText(row));
  }

  private Column claimColumn(String name) {
    Column column = Column.requireColumn(table.file(), columns, name);
    properties.remove(column);
    keyColumns.add(column);
    return column;
  }
}
