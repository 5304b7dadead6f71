package io.raftgraph.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raftgraph.bulk.column.DateParser;
import io.raftgraph.bulk.column.TimestampParser;
import io.raftgraph.bulk.layout.ColumnMapping;
import io.raftgraph.bulk.table.CsvDialect;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.VertexId;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how columns become vertices and edges. */
final class MappingOptions {
  @Option(
      names = "--edges",
      paramLabel = "FILE",
      arity = "1..*",
      description = "CSV or JSON Lines files with one edge per row.")
  List<Path> edgeFiles = new ArrayList<>();

  @Option(
      names = "--vertices",
      paramLabel = "FILE",
      arity = "1..*",
      description = "CSV or JSON Lines files with one vertex per row.")
  List<Path> vertexFiles = new ArrayList<>();

  @Option(
      names = "--label",
      paramLabel = "LABEL",
      description = "The label of the edges or vertices. With FILE: of edges that have none.")
  @Nullable String label;

  @Option(
      names = "--source",
      paramLabel = "LABEL:COLUMN",
      description = "The label and the key column of source vertices.")
  @Nullable VertexId source;

  @Option(
      names = "--target",
      paramLabel = "LABEL:COLUMN",
      description = "The label and the key column of target vertices.")
  @Nullable VertexId target;

  @Option(
      names = "--key",
      paramLabel = "COLUMN",
      description = "The key column. Default for edges: derived from the row's values.")
  @Nullable String keyColumn;

  @Option(
      names = "--empty-key",
      description =
          "Gives edges without a key column the empty key, as a put without a key does, so there is one per source, label and target.")
  boolean usesEmptyKey;

  @Option(
      names = "--timestamp",
      paramLabel = "COLUMN",
      description =
          "The timestamp column of edges. Default: 0 for a new edge, unchanged for a stored one.")
  @Nullable String timestampColumn;

  @Option(
      names = "--timestamp-unit",
      paramLabel = "s|ms|us|ns",
      description = "The unit of numeric timestamps.")
  TimestampParser.@Nullable EpochUnit epochUnit;

  @Option(
      names = "--allow-small-timestamps",
      description =
          "Accepts numeric timestamps that fall into 1970 or spell a date, which usually have the wrong unit.")
  boolean allowsSmallTimestamps;

  @Option(
      names = "--type",
      paramLabel = "COLUMN:TYPE",
      description =
          "The type of a column: string, integer, double, boolean, timestamp, TYPE[] (values separated by ';') or list (a JSON array).")
  List<String> types = new ArrayList<>();

  @Option(names = "--ignore", paramLabel = "COLUMN", description = "A column to leave out.")
  List<String> ignoredColumns = new ArrayList<>();

  @Option(
      names = "--decimal-separator",
      paramLabel = ".|,",
      description = "The decimal separator. Also allows digit grouping.")
  @Nullable Character decimalSeparator;

  @Option(
      names = "--vertex-label",
      paramLabel = "LABEL",
      description =
          "With FILE: the label of vertices that have none or that are in no vertex file.")
  @Nullable String vertexLabel;

  @Option(
      names = "--prefix-id-spaces",
      description = "With Neo4j files: an id of :ID(Space) becomes the key Space:id.")
  boolean prefixesIdSpaces;

  @Option(
      names = "--columns",
      paramLabel = "NAME",
      split = ",",
      description = "The column names of CSV files that have no header row.")
  List<String> columnNames = new ArrayList<>();

  @Option(
      names = "--delimiter",
      paramLabel = "comma|semicolon|tab|pipe",
      description = "The field delimiter of CSV files. Default: detected.")
  CsvDialect.@Nullable Delimiter delimiter;

  @Option(
      names = "--quoting",
      paramLabel = "doubled|backslash|none|escaped",
      description =
          "How a quoted CSV field escapes a quote; with none, quotes are text, and escaped is the text format of PostgreSQL and MySQL. Default: detected.")
  CsvDialect.@Nullable Quoting quoting;

  @Option(
      names = "--null",
      paramLabel = "TEXT",
      description = "A field that sets no property. Default: \\N, and NULL outside string columns.")
  List<String> nullMarkers = new ArrayList<>();

  @Option(
      names = "--date-order",
      paramLabel = "dmy|mdy",
      description = "The order of dates such as 01/02/2024.")
  DateParser.@Nullable DateOrder dateOrder;

  @Option(
      names = "--batch",
      paramLabel = "NAME",
      description =
          "For edges without a key: a new name adds every row, and the name of an earlier import stores equal rows once. A label's first import needs none.")
  @Nullable String batch;

  @Option(
      names = "--match-copied-rows",
      description =
          "In a cluster that an export or a full backup has filled: a row with the values of a copied edge of its batch is that edge.")
  boolean matchesCopiedRows;

  @Option(
      names = "--verbatim",
      paramLabel = "COLUMN",
      description =
          "A key or label column whose values are real even if they look damaged, as NA and 4.1E+15 do.")
  List<String> verbatimColumns = new ArrayList<>();

  @Option(
      names = "--primary-label",
      paramLabel = "LABEL",
      split = ",",
      description =
          "With FILE: a vertex with several labels gets the first of these that it has. The property labels keeps all.")
  List<String> primaryLabels = new ArrayList<>();

  /** Returns why the options are invalid, or null. */
  @Nullable String findUsageError(boolean hasPositionalFiles) {
    if ((!edgeFiles.isEmpty() ? 1 : 0)
            + (!vertexFiles.isEmpty() ? 1 : 0)
            + (hasPositionalFiles ? 1 : 0)
        != 1) {
      return "give exactly one of --edges FILE, --vertices FILE and FILE...";
    } else if (!edgeFiles.isEmpty() && (label == null || source == null || target == null)) {
      return "--edges needs --label, --source and --target";
    } else if (edgeFiles.isEmpty() && (source != null || target != null)) {
      return "--source and --target need --edges";
    } else if (!vertexFiles.isEmpty() && (label == null || keyColumn == null)) {
      return "--vertices needs --label and --key";
    } else if (!vertexFiles.isEmpty() && timestampColumn != null) {
      return "--timestamp applies only to edges; use --type COLUMN:timestamp for a property";
    } else if (hasPositionalFiles ? keyColumn != null : vertexLabel != null) {
      return "--key needs --edges or --vertices, and --vertex-label needs FILE...";
    } else if (decimalSeparator != null && decimalSeparator != '.' && decimalSeparator != ',') {
      return "--decimal-separator must be '.' or ','";
    } else if (usesEmptyKey && (keyColumn != null || batch != null)) {
      return "--empty-key excludes --key and --batch";
    } else if (batch != null && keyColumn != null) {
      return "--batch applies only to edges without --key";
    } else if (batch != null
        && (batch.isBlank() || batch.getBytes(UTF_8).length > Limits.MAX_LABEL_BYTES)) {
      return "--batch must have a name of 1 to " + Limits.MAX_LABEL_BYTES + " bytes";
    } else if (!hasPositionalFiles && !primaryLabels.isEmpty()) {
      return "--primary-label needs FILE...";
    }
    return types.stream()
        .filter(option -> option.lastIndexOf(':') < 1 || ColumnMapping.parseType(option) == null)
        .map(
            option ->
                "--type "
                    + option
                    + ": expected COLUMN:string|integer|double|boolean|timestamp|list")
        .findFirst()
        .orElse(null);
  }

  ColumnMapping toMapping() {
    return new ColumnMapping(
        edgeFiles,
        vertexFiles,
        label,
        source,
        target,
        keyColumn,
        timestampColumn,
        epochUnit,
        allowsSmallTimestamps,
        types,
        ignoredColumns,
        decimalSeparator,
        vertexLabel,
        prefixesIdSpaces,
        columnNames,
        delimiter,
        quoting,
        nullMarkers,
        dateOrder,
        batch,
        matchesCopiedRows,
        verbatimColumns,
        primaryLabels,
        usesEmptyKey);
  }
}
