package io.raftgraph.cli.bulk;

import static io.raftgraph.cli.bulk.InvalidRowException.quoteText;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The first pass over a table: applies the options to its columns, counts rows and infers types.
 */
final class TableAnalysis {
  private final TableLayout layout;
  private final InputFile file;
  private final ImportIndexes indexes;
  private final long firstRowId;
  private final ValueParser parser;
  private final ToLongFunction<Row> rowHasher;
  private final List<Column> properties;

  /** The columns whose type an option sets. */
  private final Set<Column> overriddenColumns = new HashSet<>();

  private final RowSample sample = new RowSample(List.of(), 0);
  private final TableStatistics statistics;
  private @Nullable Column timestamp;
  private long rowCount;
  private final boolean hasIgnoredColumns;
  private final boolean mayHaveSeveralLabels;

  /** {@code indexRows} adds the chunk's rows to the indexes, and must run in file order. */
  private record AnalyzedChunk(TableStatistics statistics, RowSample sample, Runnable indexRows) {}

  /** A row's id is {@code firstRowId} plus its index, and must be unique within the import. */
  TableAnalysis(
      TableLayout layout, MappingOptions options, ImportIndexes indexes, long firstRowId) {
    this.layout = layout;

    this.indexes = indexes;
    this.firstRowId = firstRowId;
    file = layout.table().file();
    parser = new ValueParser(options, layout.table());
    rowHasher = DerivedKeys.createRowHasher(layout.table());
    List<Column> columns = new ArrayList<>(layout.properties());
    if (options.timestampColumn != null && layout.element() instanceof TableLayout.EdgeMapping) {
      timestamp = requireColumn(file, columns, options.timestampColumn);
      columns.remove(timestamp);
    }
    mayHaveSeveralLabels = options.getMappedFiles().isEmpty();
    hasIgnoredColumns =
        !options.ignoredColumns.isEmpty()
            || layout.table().headers().stream()
                .anyMatch(header -> header.toLowerCase(Locale.ROOT).contains(":ignore"));
    options.ignoredColumns.forEach(
        name -> Column.findByName(columns, name).ifPresent(columns::remove));
    options
        .getTypesByColumn()
        .forEach(
            (name, type) ->
                Column.findByName(columns, name)
                    .ifPresent(
                        column -> {
                          Column typed =
                              new Column(
                                  column.index(), name, type, column.isSet() && type.isArray());
                          columns.set(columns.indexOf(column), typed);
                          overriddenColumns.add(typed);
                        }));
    checkDistinctNames(file, columns);
    properties = columns;
    statistics = createStatistics();
  }

  static Column requireColumn(InputFile file, List<Column> columns, String name) {
    return Column.findByName(columns, name)
        .orElseThrow(
            () ->
                file.createError(
                    "column "
                        + quoteText(name)
                        + " is not among "
                        + columns.stream().map(column -> quoteText(column.name())).toList()));
  }

  static void checkDistinctNames(InputFile file, List<Column> columns) {
    Set<String> names = new HashSet<>();
    for (Column column : columns) {
      if (!names.add(column.name())) {
        throw file.createError(
            "two columns are called " + quoteText(column.name()) + "; rename one");
      }
    }
  }

  void analyzeRows(Consumer<String> warnings) {
    if (layout.table() instanceof CsvTable table && table.skippedLineCount() > 0) {
      warnings.accept(
          file.path()
              + ":"
              + (table.skippedLineCount() + 1)
              + ": the lines above this "
              + (table.hasHeader() ? "header" : "row")
              + " are skipped");
    }

    rowCount =
        ParallelPass.mapFile(
            layout.table(),
            this::analyzeChunk,
            chunk -> {
              statistics.addLaterRows(chunk.statistics);
              sample.addLaterRows(chunk.sample);
              chunk.indexRows.run();
            });
    statistics.requireValidTimestamp();
    new KeyWarnings(layout).reportWarnings(sample, warnings);
  }

  List<String> getPropertyNames() {
    return properties.stream().map(Column::name).toList();
  }

  /**
   * Chooses the types, and adds them to {@code knownTypes}. The label index must be complete.
   *
   * @param exportTypes separate from {@code knownTypes}, so that an export cannot hide a conflict
   *     with the cluster
   */
  TableSource createSource(
      KnownTypes knownTypes, KnownTypes exportTypes, Consumer<String> warnings) {
    ColumnLabels labels =
        new ColumnLabels(layout.element(), properties, mayHaveSeveralLabels, sample, parser);
    if (mayHaveSeveralLabels
        && !properties.isEmpty()
        && sample.getRowsByIndex().size() < rowCount) {
      labels.addAllPairs(layout.table());
    }
    labels.loadStoredTypes(
        properties.stream()
            .filter(
                column -> !overriddenColumns.contains(column) && statistics.mayHaveValues(column))
            .toList(),
        knownTypes);
    List<Column> typedColumns = new ArrayList<>();
    for (Column column : properties) {
      List<Set<FieldType>> typesByLabel =
          statistics.mayHaveValues(column) ? labels.getKnownTypes(column, knownTypes) : List.of();
      ColumnType type =
          statistics.chooseType(
              column,
              typesByLabel.stream().flatMap(Set::stream).collect(Collectors.toSet()),
              warnings);
      if (type == null) {
        continue;
      }
      for (Set<FieldType> types : labels.getKnownTypes(column, exportTypes)) {
        checkConflict(column, type, types, "an export of this command");
      }
      for (Set<FieldType> types : typesByLabel) {
        checkConflict(column, type, types, "the cluster or an earlier file");
        types.add(type.getStoredType());
      }
      typedColumns.add(new Column(column.index(), column.name(), type, column.isSet()));
    }
    return new TableSource(
        new TableLayout(layout.table(), layout.element(), layout.keyColumns(), typedColumns),
        timestamp,
        parser,
        indexes,
        new TableSource.Rows(
            firstRowId, rowCount, sample, new KeyWarnings(layout), hasIgnoredColumns));
  }

  private void checkConflict(
      Column column, ColumnType type, Set<FieldType> knownTypes, String origin) {
    if (!overriddenColumns.contains(column)
        && !knownTypes.isEmpty()
        && knownTypes.stream().noneMatch(type.getStoredType()::isComparableWith)) {
      throw file.createError(
          ("column %1$s has the type %3$s, but the property is %4$s in %5$s, and no filter would match both;"
                  + " add --type %2$s:%4$s, or import this file and the earlier data with --type %2$s:%3$s")
              .formatted(
                  quoteText(column.name()),
                  column.name(),
                  type,
                  new ColumnType(knownTypes.iterator().next(), false),
                  origin));
    }
  }

  private TableStatistics createStatistics() {
    return new TableStatistics(
        file,
        parser,
        properties.stream()
            .filter(
                column ->
                    column.type() == null
                        || (overriddenColumns.contains(column)
                            && column.type().element().isNumeric()))
            .toList(),
        timestamp);
  }

  private AnalyzedChunk analyzeChunk(List<Row> rows, long firstRowIndex) {
    List<Row> wellFormedRows = rows.stream().filter(row -> row.syntaxError() == null).toList();
    TableStatistics chunkStatistics = createStatistics();
    wellFormedRows.forEach(chunkStatistics::addRow);
    Runnable indexRows =
        switch (layout.element()) {
          case TableLayout.VertexMapping vertices ->
              () -> wellFormedRows.forEach(vertices.observer());
          case TableLayout.EdgeMapping edges ->
              edges.key() == null ? hashRows(edges, rows, firstRowIndex) : () -> {};
        };
    return new AnalyzedChunk(chunkStatistics, new RowSample(rows, firstRowIndex), indexRows);
  }

  /** Returns a task that counts {@code rows} without retaining them. */
  private Runnable hashRows(TableLayout.EdgeMapping edges, List<Row> rows, long firstRowIndex) {
    long[] groups =
        rows.stream()
            .mapToLong(
                row ->
                    row.syntaxError() != null
                        ? 0
                        : DerivedKeys.getGroup(
                            rowHasher.applyAsLong(row), edges.label().apply(row)))
            .toArray();
    return () -> {
      for (int index = 0; index < groups.length; index++) {
        indexes.keys().addRow(groups[index], firstRowId + firstRowIndex + index);
      }
    };
  }
}
