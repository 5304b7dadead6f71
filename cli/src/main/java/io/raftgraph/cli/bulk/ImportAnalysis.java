package io.raftgraph.cli.bulk;

import io.raftgraph.cli.CommandException;
import io.raftgraph.client.RaftGraphClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Analyzes all files of an import. */
final class ImportAnalysis {
  private ImportAnalysis() {}

  /**
   * Returns the sources in import order: vertex files first, so that each vertex is written once.
   *
   * @param client null in a dry run
   */
  static List<ImportSource> analyzeFiles(
      List<Path> paths,
      MappingOptions options,
      VertexLabelIndex labelIndex,
      @Nullable RaftGraphClient client,
      Consumer<String> warnings)
      throws IOException, InterruptedException {
    // An empty layout stands for an export.
    List<Optional<TableLayout>> layouts = new ArrayList<>();
    for (Path path : paths) {
      layouts.add(readLayout(new InputFile(path), options, labelIndex));
    }
    checkOptionColumns(
        options,
        layouts.stream()
            .flatMap(Optional::stream)
            .flatMap(layout -> layout.properties().stream())
            .toList());
    boolean hasOnlyEdgeTables =
        layouts.stream()
            .allMatch(
                layout ->
                    layout.isPresent()
                        && layout.get().element() instanceof TableLayout.EdgeMapping);
    if (hasOnlyEdgeTables && options.edgesFile == null && options.vertexLabel == null) {
      if (client != null) {
        StoredVertexReader.readVertices(client, labelIndex);
      }
      if (!labelIndex.hasStoredVertices()) {
        throw new InputFile(paths.getFirst())
            .createError(
                "the labels of the endpoints are unknown, because "
                    + (client == null
                        ? "--dry-run reads no stored vertices"
                        : "the cluster has no vertices")
                    + "; add the vertex files, or --vertex-label");
      }
    }
    List<ImportSource> sources = new ArrayList<>();
    for (Optional<TableLayout> layout : layouts) {
      sources.add(
          layout.isPresent()
              ? new TableAnalysis(layout.get(), options).analyzeRows(warnings)
              : new ExportSource(new InputFile(paths.get(sources.size()))));
    }
    labelIndex.buildTable();
    sources.sort(Comparator.comparing(source -> !source.hasOnlyVertices()));
    return sources;
  }

  private static Optional<TableLayout> readLayout(
      InputFile file, MappingOptions options, VertexLabelIndex labelIndex) {
    if (options.edgesFile != null || options.verticesFile != null) {
      return Optional.of(MappedLayout.readLayout(file, options));
    }
    return JsonLinesTable.isJsonLines(file)
        ? Optional.empty()
        : Optional.of(GraphCsvLayout.readLayout(file, options, labelIndex));
  }

  private static void checkOptionColumns(MappingOptions options, List<Column> properties) {
    List<String> names = new ArrayList<>(options.ignoredColumns);
    options
        .getTypesByColumn()
        .forEach(
            (name, type) -> {
              // Keys are strings anyway.
              if (!type.equals(ColumnType.STRING) || !options.getMappedColumns().contains(name)) {
                names.add(name);
              }
            });
    for (String name : names) {
      if (Column.findByName(properties, name).isEmpty()) {
        throw new CommandException(
            "--type or --ignore names %s, which is not among the property columns %s"
                .formatted(
                    name,
                    properties.stream()
                        .map(column -> InvalidRowException.quoteText(column.name()))
                        .distinct()
                        .toList()));
      }
    }
  }
}
