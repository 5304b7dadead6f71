package io.raftgraph.bulk.analysis;

import io.raftgraph.bulk.column.Column;
import io.raftgraph.bulk.column.ColumnType;
import io.raftgraph.bulk.conversion.IdentityCheck;
import io.raftgraph.bulk.conversion.LongKeys;
import io.raftgraph.bulk.conversion.TableSource;
import io.raftgraph.bulk.conversion.ValueParser;
import io.raftgraph.bulk.inference.DeclaredTypes;
import io.raftgraph.bulk.inference.TableStatistics;
import io.raftgraph.bulk.inference.TypeChooser;
import io.raftgraph.bulk.input.FieldType;
import io.raftgraph.bulk.input.InputFile;
import io.raftgraph.bulk.input.InvalidRowException;
import io.raftgraph.bulk.input.ParallelPass;
import io.raftgraph.bulk.input.Row;
import io.raftgraph.bulk.layout.ColumnMapping;
import io.raftgraph.bulk.layout.TableLayout;
import io.raftgraph.bulk.lookup.DerivedKeys;
import io.raftgraph.bulk.lookup.ImportIndexes;
import io.raftgraph.bulk.stored.StoredGraph;
import io.raftgraph.bulk.table.CsvTable;
import io.raftgraph.protocol.v1.VertexId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The first pass over a table: applies the options to its columns, counts rows and infers types.
 */
final class TableAnalysis {
  private final TableLayout layout;
  private final ColumnMapping options;
  private final InputFile file;
  private final long pathHash;
  private final ImportIndexes indexes;
  private final long firstRowId;
  private final ValueParser parser;
  private final ToLongFunction<Row> rowHasher;
  private final List<Column> properties;

  /** The columns whose type an option sets. */
  private final Set<Column> overriddenColumns = new HashSet<>();

  /** The columns whose values can decide their type, or refuse the file. */
  private final List<Column> observedColumns;

  private final RowSample sample = new RowSample(List.of(), 0);
  private final TableStatistics statistics;
  private @Nullable Column timestamp;
  private long rowCount;
  private final IdentityCheck identities;
  private final Map<Column, LongKeys> longKeys = new HashMap<>();

  /** The indexes of the columns in which a row with the label has a value. */
  private final Map<String, BitSet> columnsByLabel = new LinkedHashMap<>();

  /** {@code indexRows} adds the chunk's rows to the indexes, and must run in file order. */
  private record AnalyzedChunk(
      TableStatistics statistics,
      RowSample sample,
      Map<Column, LongKeys> longKeys,
      Map<String, BitSet> columnsByLabel,
      Runnable indexRows) {}

  /** A row's id is {@code firstRowId} plus its index, and must be unique within the import. */
  TableAnalysis(
      TableLayout layout,
      ColumnMapping options,
      ImportIndexes indexes,
      long firstRowId,
      DeclaredTypes declared)
      throws IOException {
    this.options = options;
    this.layout = layout;
    this.indexes = indexes;
    this.firstRowId = firstRowId;
    file = layout.table().file();
    pathHash = DerivedKeys.hashPath(file);
    parser = new ValueParser(options, layout.table());
    rowHasher = DerivedKeys.createRowHasher(layout.table(), options.batch());
    identities = new IdentityCheck(layout, parser, options.verbatimColumns());
    List<Column> columns = new ArrayList<>(layout.properties());
    if (options.timestampColumn() != null && layout.element() instanceof TableLayout.EdgeMapping) {
      timestamp = Column.requireColumn(file, columns, options.timestampColumn());
      columns.remove(timestamp);
    }
    options
        .ignoredColumns()
        .forEach(name -> Column.findByName(columns, name).ifPresent(columns::remove));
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
    Column.checkDistinctNames(file, columns);
    properties = columns;
    observedColumns = columns.stream().filter(column -> isObserved(column, declared)).toList();
    statistics = createStatistics();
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
              chunk.longKeys.forEach(
                  (column, keys) -> longKeys.merge(column, keys, LongKeys::addLaterRows));
              chunk.columnsByLabel.forEach(
                  (label, columns) ->
                      columnsByLabel.computeIfAbsent(label, _ -> new BitSet()).or(columns));
              chunk.indexRows.run();
            });
    statistics.requireValidTimestamp();
    identities.checkLongKeys(longKeys);
    Collection<Row> sampledRows = sample.getRowsByIndex().values();
    identities.checkShortMasks(sampledRows);
    BuiltInFieldCheck fieldCheck = new BuiltInFieldCheck(layout, options, parser);
    properties.stream()
        .filter(column -> !overriddenColumns.contains(column))
        .forEach(column -> fieldCheck.checkColumn(column, sampledRows, warnings));
    if (layout.element() instanceof TableLayout.EdgeMapping && sample.getRowsByIndex().size() > 1) {
      identities.reportTotalsEdge(sample.getRowsByIndex().lastEntry().getValue(), warnings);
    }
  }

  /** The label index must be complete. */
  void checkStoredKeys(StoredGraph graph) {
    identities.checkLeadingZeros(sample.getRowsByIndex().values(), graph);
  }

  List<String> getPropertyNames() {
    return properties.stream().map(Column::name).toList();
  }

  /** Chooses the types, and adds them to {@code origins}. The label index must be complete. */
  TableSource createSource(TypeChooser.Origins origins, Consumer<String> warnings) {
    List<Column> typedColumns =
        new TypeChooser(
                layout.withProperties(properties),
                statistics,
                columnsByLabel,
                overriddenColumns,
                origins)
            .chooseTypes(readSampledEndpoints(), warnings);
    long lastIndex = sample.getRowsByIndex().isEmpty() ? -1 : sample.getRowsByIndex().lastKey();
    return new TableSource(
        layout.withProperties(typedColumns),
        timestamp,
        parser,
        indexes,
        new TableSource.Rows(
            firstRowId,
            rowCount,
            lastIndex,
            options.usesEmptyKey() ? null : rowHasher,
            hasIgnoredColumns(),
            identities));
  }

  private boolean hasIgnoredColumns() {
    BitSet storedColumns = new BitSet();
    layout.identityColumns().forEach(column -> storedColumns.set(column.index()));
    properties.forEach(column -> storedColumns.set(column.index()));
    if (timestamp != null) {
      storedColumns.set(timestamp.index());
    }
    return storedColumns.cardinality() < layout.table().headers().size();
  }

  private List<VertexId> readSampledEndpoints() {
    Set<VertexId> endpoints = new LinkedHashSet<>();
    if (layout.element() instanceof TableLayout.EdgeMapping edge) {
      for (Row row : sample.getRowsByIndex().values()) {
        try {
          endpoints.addAll(List.of(edge.source().apply(row), edge.target().apply(row)));
        } catch (InvalidRowException _) {
          // The conversion rejects and reports this row.
        }
      }
    }
    return List.copyOf(endpoints);
  }

  private TableStatistics createStatistics() {
    return new TableStatistics(file, parser, observedColumns, timestamp);
  }

  private boolean isObserved(Column column, DeclaredTypes declared) {
    ColumnType type = column.type();
    if (type == null) {
      return true;
    } else if (overriddenColumns.contains(column)) {
      return type.element().isNumeric();
    }
    return type.element() == FieldType.STRING
        && (type.isArray() || declared.hasNonStringType(column.name()));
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
              edges.key() == null && !options.usesEmptyKey()
                  ? hashRows(edges, rows, firstRowIndex)
                  : () -> {};
        };
    return new AnalyzedChunk(
        chunkStatistics,
        new RowSample(rows, firstRowIndex),
        identities.checkRows(wellFormedRows),
        findColumnsByLabel(wellFormedRows),
        indexRows);
  }

  private Map<String, BitSet> findColumnsByLabel(List<Row> rows) {
    Map<String, BitSet> result = new LinkedHashMap<>();
    for (Row row : rows) {
      BitSet columns =
          result.computeIfAbsent(layout.element().label().apply(row), _ -> new BitSet());
      for (Column column : properties) {
        if (!columns.get(column.index()) && parser.hasValue(row, column)) {
          columns.set(column.index());
        }
      }
    }
    return result;
  }

  /** Returns a task that counts {@code rows} without retaining them. */
  private Runnable hashRows(TableLayout.EdgeMapping edges, List<Row> rows, long firstRowIndex) {
    long[] groups = new long[rows.size()];
    Map<String, Long> fingerprintsByLabel = new HashMap<>();
    for (int index = 0; index < groups.length; index++) {
      Row row = rows.get(index);
      if (row.syntaxError() == null) {
        long rowHash = rowHasher.applyAsLong(row);
        String label = edges.label().apply(row);
        groups[index] = DerivedKeys.getGroup(rowHash, label);
        fingerprintsByLabel.merge(label, DerivedKeys.hashFileRow(pathHash, rowHash), Long::sum);
      }
    }
    return () -> {
      for (int index = 0; index < groups.length; index++) {
        indexes.keys().addRow(groups[index], firstRowId + firstRowIndex + index);
      }
      fingerprintsByLabel.forEach(indexes.keys()::addToFingerprint);
    };
  }
}
