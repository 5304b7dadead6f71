package io.raftgraph.bulk.analysis;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.column.Column;
import io.raftgraph.bulk.column.ColumnType;
import io.raftgraph.bulk.conversion.ImportSource;
import io.raftgraph.bulk.conversion.TableSource;
import io.raftgraph.bulk.export.ExportSource;
import io.raftgraph.bulk.inference.DeclaredTypes;
import io.raftgraph.bulk.inference.KnownTypes;
import io.raftgraph.bulk.inference.TypeChooser;
import io.raftgraph.bulk.input.InputFile;
import io.raftgraph.bulk.input.InvalidRowException;
import io.raftgraph.bulk.layout.ColumnMapping;
import io.raftgraph.bulk.layout.CsvHeaderSearch;
import io.raftgraph.bulk.layout.GraphCsvLayout;
import io.raftgraph.bulk.layout.MappedLayout;
import io.raftgraph.bulk.layout.TableLayout;
import io.raftgraph.bulk.lookup.ImportIndexes;
import io.raftgraph.bulk.stored.StoredGraph;
import io.raftgraph.bulk.table.BackslashCheck;
import io.raftgraph.bulk.table.CsvDialect;
import io.raftgraph.bulk.table.CsvTable;
import io.raftgraph.bulk.table.JsonLinesTable;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Analyzes all files of an import, and compares them with the cluster's data. It writes nothing.
 */
public final class ImportAnalysis implements Closeable {
  private static final int ROW_INDEX_BITS = 40;

  private final ColumnMapping options;
  private final @Nullable StoredGraph graph;
  private final PolicyImport policies;
  private final Set<InputFile> filesWithBackslashes = new HashSet<>();
  private ImportIndexes indexes = new ImportIndexes();

  /** {@code graph} is null in a dry run. */
  public ImportAnalysis(ColumnMapping options, @Nullable StoredGraph graph, PolicyImport policies)
      throws IOException {
    this.policies = policies;
    this.options = options;
    this.graph = graph;
  }

  /**
   * Returns the sources in import order: vertex files first, so that each vertex is written once.
   * No file moves past an export, which has both vertices and edges. They are valid until {@link
   * #close}.
   */
  public List<ImportSource> analyzeFiles(List<Path> paths, Consumer<String> warnings)
      throws IOException, InterruptedException {
    List<ImportSource> sources = readSources(paths.stream().map(InputFile::new).toList(), warnings);
    List<TableSource> tables =
        sources.stream()
            .filter(TableSource.class::isInstance)
            .map(TableSource.class::cast)
            .toList();
    tables.forEach(TableSource::collectSetMembers);
    indexes.sets().buildTable();
    if (graph != null) {
      new StoredKeyMatcher(
              tables.stream().filter(TableSource::hasDerivedKeys).toList(),
              indexes.keys(),
              graph,
              options.batch(),
              options.matchesCopiedRows())
          .resolveKeys(getFingerprintsByLabel().keySet());
      for (TableSource table : tables) {
        policies.createExpiryCheck(table).checkMissingTimestamps(table, graph);
      }
    }
    int start = 0;
    for (int end = 0; end <= sources.size(); end++) {
      if (end == sources.size() || sources.get(end) instanceof ExportSource) {
        sources.subList(start, end).sort(Comparator.comparing(source -> !source.hasOnlyVertices()));
        start = end + 1;
      }
    }
    return sources;
  }

  /**
   * Returns the fingerprint of each valid label that has keyless rows. Call it after {@link
   * #analyzeFiles}.
   */
  public Map<String, Long> getFingerprintsByLabel() {
    return Maps.filterKeys(indexes.keys().getFingerprintsByLabel(), StoredGraph::isValidLabel);
  }

  /** Call it after {@link #analyzeFiles}. */
  public boolean usesSecret() {
    return indexes.keys().hasSecret();
  }

  @Override
  public void close() throws IOException {
    indexes.close();
  }

  /** Restarts whenever a file turns out to escape its quotes with backslashes. */
  private List<ImportSource> readSources(List<InputFile> files, Consumer<String> warnings)
      throws IOException, InterruptedException {
    while (true) {
      List<String> attemptWarnings = new ArrayList<>();
      try {
        return createSources(files, readLayouts(files), attemptWarnings::add);
      } catch (CsvTable.BackslashQuoteException e) {
        attemptWarnings.clear();
        filesWithBackslashes.add(e.getFile());
        indexes.close();
        indexes = new ImportIndexes();
      } finally {
        attemptWarnings.forEach(warnings);
      }
    }
  }

  private List<ImportSource> createSources(
      List<InputFile> files, List<TableLayout> layouts, Consumer<String> warnings)
      throws IOException {
    Map<InputFile, TableAnalysis> tables = new HashMap<>();
    for (TableLayout layout : layouts) {
      TableAnalysis table =
          new TableAnalysis(
              layout,
              options,
              indexes,
              (long) tables.size() << ROW_INDEX_BITS,
              new DeclaredTypes(policies.getSchema()));
      table.analyzeRows(warnings);
      if (options.quoting() == null && layout.table() instanceof CsvTable csv) {
        BackslashCheck.requireUnambiguousQuoting(csv);
      }
      tables.put(layout.table().file(), table);
    }
    indexes.labels().buildTable();
    if (graph != null) {
      layouts.forEach(
          layout -> requireNonNull(tables.get(layout.table().file())).checkStoredKeys(graph));
    }
    Set<String> propertyNames = new HashSet<>();
    tables.values().forEach(table -> propertyNames.addAll(table.getPropertyNames()));
    Map<InputFile, ExportSource> exports = new HashMap<>();
    KnownTypes exportTypes = new KnownTypes(null);
    for (InputFile file : files) {
      if (!tables.containsKey(file)) {
        ExportSource export = exports.computeIfAbsent(file, ExportSource::new);
        policies.addExport(export);
        export.collectTypes(propertyNames, exportTypes);
      }
    }
    TypeChooser.Origins origins =
        new TypeChooser.Origins(
            new DeclaredTypes(policies.getSchema()), new KnownTypes(graph), exportTypes);
    List<ImportSource> sources = new ArrayList<>();
    for (InputFile file : files) {
      TableAnalysis table = tables.get(file);
      sources.add(
          table == null
              ? requireNonNull(exports.get(file))
              : table.createSource(origins, warnings));
    }
    return sources;
  }

  /** An export has no layout. */
  private List<TableLayout> readLayouts(List<InputFile> files) throws InterruptedException {
    List<TableLayout> layouts = new ArrayList<>();
    boolean isMapped = !options.getMappedFiles().isEmpty();
    for (InputFile file : files) {
      CsvHeaderSearch search =
          new CsvHeaderSearch(
              file,
              filesWithBackslashes.contains(file)
                  ? CsvDialect.Quoting.BACKSLASH
                  : options.quoting(),
              options);
      if (isMapped) {
        layouts.add(MappedLayout.readLayout(search, options));
      } else if (!JsonLinesTable.isJsonLines(file)) {
        layouts.add(GraphCsvLayout.readLayout(search, options, indexes.labels()));
      }
    }
    checkOptionColumns(
        options, layouts.stream().flatMap(layout -> layout.properties().stream()).toList());
    checkColumnNames(
        options.verbatimColumns(),
        layouts.stream().flatMap(layout -> layout.identityColumns().stream()).toList(),
        "--verbatim names %s, which is not among the key and label columns %s");
    long edgeTableCount =
        layouts.stream()
            .filter(layout -> layout.element() instanceof TableLayout.EdgeMapping)
            .count();
    if (edgeTableCount == files.size() && !isMapped && options.vertexLabel() == null) {
      readStoredLabels(files.getFirst());
    }
    return layouts;
  }

  private void readStoredLabels(InputFile edgeFile) throws InterruptedException {
    if (graph != null) {
      graph.readVertexIds(indexes.labels()::addStoredVertex);
    }
    if (!indexes.labels().hasStoredVertices()) {
      throw edgeFile.createError(
          "the labels of the endpoints are unknown, because "
              + (graph == null
                  ? "--dry-run reads no stored vertices"
                  : "the cluster has no vertices")
              + "; add the vertex files, or --vertex-label");
    }
  }

  private static void checkOptionColumns(ColumnMapping options, List<Column> properties) {
    List<String> names = new ArrayList<>(options.ignoredColumns());
    options
        .getTypesByColumn()
        .forEach(
            (name, type) -> {
              // Keys are strings anyway.
              if (!type.equals(ColumnType.STRING) || !options.getMappedColumns().contains(name)) {
                names.add(name);
              }
            });
    checkColumnNames(
        names,
        properties,
        "--type or --ignore names %s, which is not among the property columns %s");
  }

  /** {@code problem} is a format for an unknown name and the list of valid ones. */
  private static void checkColumnNames(List<String> names, List<Column> columns, String problem) {
    for (String name : names) {
      if (Column.findByName(columns, name).isEmpty()) {
        throw new BulkException(
            problem.formatted(
                name,
                columns.stream()
                    .map(column -> InvalidRowException.quoteText(column.name()))
                    .distinct()
                    .toList()));
      }
    }
  }
}
