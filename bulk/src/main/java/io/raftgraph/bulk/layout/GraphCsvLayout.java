package io.raftgraph.bulk.layout;

import static io.raftgraph.bulk.input.InvalidRowException.quoteText;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.raftgraph.bulk.column.Column;
import io.raftgraph.bulk.column.ColumnType;
import io.raftgraph.bulk.input.FieldType;
import io.raftgraph.bulk.input.InputFile;
import io.raftgraph.bulk.input.Row;
import io.raftgraph.bulk.lookup.VertexLabelIndex;
import io.raftgraph.bulk.table.CsvTable;
import io.raftgraph.client.Elements;
import io.raftgraph.protocol.v1.VertexId;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Creates the layout of a file with an Amazon Neptune or Neo4j header. */
public final class GraphCsvLayout {
  /** Matches {@code ~from}, {@code :START_ID(Person)} and {@code personId:ID}. */
  private static final Pattern SYSTEM_HEADER =
      Pattern.compile(
          "~(?<neptune>id|label|from|to)|(?<name>[^:]*):(?<neo4j>id|label|type|start_id|end_id|ignore)(\\((?<space>[^()]*)\\))?\\s*(\\{.*})?",
          Pattern.CASE_INSENSITIVE);

  private static final Pattern CARDINALITY =
      Pattern.compile("\\((single|set)\\)", Pattern.CASE_INSENSITIVE);

  /** Matches Neo4j's {@code created:datetime{timezone:Europe/Berlin}}. */
  private static final Pattern HEADER_WITH_OPTIONS =
      Pattern.compile("(?<column>[^{]*:[^{]*?)\\s*\\{(?<options>.*)}");

  /** A point is stored as its text, so {@code crs} changes nothing. */
  private static final List<String> HEADER_OPTIONS = List.of("label", "id-type", "timezone", "crs");

  /** Keeps all labels of a vertex whose label {@code --primary-label} may select. */
  private static final String LABELS_PROPERTY = "labels";

  private enum Role {
    ID,
    LABEL,
    SOURCE,
    TARGET,
    IGNORED
  }

  private record SystemColumn(Column column, String idSpace) {}

  private final InputFile file;
  private final ColumnMapping options;
  private final VertexLabelIndex labelIndex;
  private final Map<Role, SystemColumn> systemColumns = new EnumMap<>(Role.class);
  private final List<Column> identityColumns = new ArrayList<>();
  private final List<Column> properties = new ArrayList<>();

  private boolean isNeptuneVertexFile;

  private GraphCsvLayout(InputFile file, ColumnMapping options, VertexLabelIndex labelIndex) {
    this.file = file;
    this.options = options;
    this.labelIndex = labelIndex;
  }

  public static TableLayout readLayout(
      CsvHeaderSearch search, ColumnMapping options, VertexLabelIndex labelIndex) {
    CsvTable table =
        search.findTable(
            fields -> fields.stream().anyMatch(SYSTEM_HEADER.asMatchPredicate()),
            "Neptune (~id, ~from) or Neo4j (:ID, :START_ID) columns; other files need --edges or --vertices");
    GraphCsvLayout layout = new GraphCsvLayout(search.file(), options, labelIndex);
    layout.isNeptuneVertexFile =
        table.headers().stream().anyMatch("~id"::equalsIgnoreCase)
            && table.headers().stream().noneMatch("~from"::equalsIgnoreCase);
    // Neptune's own columns are lower case, so capitals in them mean that a tool changed the case.
    boolean lowerCasesNames =
        table.headers().stream().anyMatch(header -> header.matches("~.*[A-Z].*"));
    for (int index = 0; index < table.headers().size(); index++) {
      String header = table.headers().get(index);
      layout.addColumn(index, lowerCasesNames ? header.toLowerCase(Locale.ROOT) : header);
    }
    boolean hasEdges =
        layout.systemColumns.containsKey(Role.SOURCE)
            || layout.systemColumns.containsKey(Role.TARGET);
    TableLayout.ElementMapping element = hasEdges ? layout.mapEdges() : layout.mapVertices();
    SystemColumn label = layout.systemColumns.get(Role.LABEL);
    if (label != null && !hasEdges && !options.primaryLabels().isEmpty()) {
      layout.properties.add(
          new Column(
              label.column.index(),
              LABELS_PROPERTY,
              new ColumnType(FieldType.STRING, true),
              layout.isNeptuneVertexFile));
    }
    return new TableLayout(
        table,
        element,
        layout.identityColumns,
        label == null ? null : label.column,
        layout.properties);
  }

  private void addColumn(int index, String header) {
    checkHeaderOptions(header);
    Matcher system = SYSTEM_HEADER.matcher(header);
    if (!system.matches()) {
      properties.add(parsePropertyHeader(index, header));
      return;
    }
    Role role =
        switch (Objects.requireNonNullElseGet(system.group("neptune"), () -> system.group("neo4j"))
            .toLowerCase(Locale.ROOT)) {
          case "id" -> Role.ID;
          case "label", "type" -> Role.LABEL;
          case "from", "start_id" -> Role.SOURCE;
          case "to", "end_id" -> Role.TARGET;
          default -> Role.IGNORED;
        };
    SystemColumn column =
        new SystemColumn(
            new Column(index, header, null), Objects.requireNonNullElse(system.group("space"), ""));
    if (systemColumns.put(role, column) != null && role != Role.IGNORED) {
      throw file.createError(
          "column " + quoteText(header) + " repeats the role of an earlier column");
    }
    if (role != Role.IGNORED) {
      identityColumns.add(column.column);
    }
    String name = system.group("name");
    if (role == Role.ID && name != null && !name.isEmpty()) {
      properties.add(new Column(index, name, readIdType(header)));
    }
  }

  private ColumnType readIdType(String header) {
    String name = Objects.requireNonNullElse(findHeaderOption(header, "id-type"), "string");
    ColumnType type = ColumnType.parseName(name);
    if (type == null || type.isArray()) {
      throw file.createError(
          "column %s has the unsupported id-type %s".formatted(quoteText(header), quoteText(name)));
    }
    return type;
  }

  private void checkHeaderOptions(String header) {
    for (String name : parseHeaderOptions(header).keySet()) {
      if (!HEADER_OPTIONS.contains(name)) {
        throw file.createError(
            "column %s has the option %s, which is not among %s"
                .formatted(quoteText(header), quoteText(name), HEADER_OPTIONS));
      }
    }
  }

  private Column parsePropertyHeader(int index, String fullHeader) {
    Matcher withOptions = HEADER_WITH_OPTIONS.matcher(fullHeader);
    String header = withOptions.matches() ? withOptions.group("column") : fullHeader;
    boolean isSet = isNeptuneVertexFile && !header.toLowerCase(Locale.ROOT).contains("(single)");
    int separator = header.lastIndexOf(':');
    if (separator < 0 || header.startsWith("\\", separator - 1)) {
      return new Column(index, header.replace("\\:", ":"), ColumnType.STRING, isSet);
    }
    ColumnType type =
        ColumnType.parseName(CARDINALITY.matcher(header.substring(separator + 1)).replaceAll(""));
    if (type == null) {
      throw file.createError("column " + quoteText(header) + " has an unsupported type");
    }
    String zone = findHeaderOption(fullHeader, "timezone");
    if (zone != null && type.element() == FieldType.TIMESTAMP) {
      try {
        type = new ColumnType(type.element(), type.isArray(), ZoneId.of(zone));
      } catch (DateTimeException _) {
        throw file.createError(
            "column " + quoteText(header) + " has the unknown timezone " + quoteText(zone));
      }
    }
    return new Column(index, header.substring(0, separator).replace("\\:", ":"), type, isSet);
  }

  private static @Nullable String findHeaderOption(String header, String name) {
    return parseHeaderOptions(header).get(name);
  }

  /** The names are in lower case. */
  private static Map<String, String> parseHeaderOptions(String header) {
    Map<String, String> valuesByName = new LinkedHashMap<>();
    Matcher withOptions = HEADER_WITH_OPTIONS.matcher(header);
    if (withOptions.matches()) {
      for (String option : Splitter.on(',').split(withOptions.group("options"))) {
        List<String> parts =
            Splitter.on(':').limit(2).trimResults(CharMatcher.anyOf(" '\"")).splitToList(option);
        if (parts.size() == 2) {
          valuesByName.put(parts.getFirst().toLowerCase(Locale.ROOT), parts.getLast());
        }
      }
    }
    return valuesByName;
  }

  private String toKey(SystemColumn column, String id) {
    return options.prefixesIdSpaces() && !column.idSpace.isEmpty() ? column.idSpace + ':' + id : id;
  }

  private TableLayout.VertexMapping mapVertices() {
    SystemColumn id = requireColumn(Role.ID, "~id or :ID");
    String defaultLabel =
        Objects.requireNonNullElse(
            options.vertexLabel(), id.idSpace.isEmpty() ? "vertex" : id.idSpace);
    String headerLabel = findHeaderOption(id.column.name(), "label");
    Function<Row, String> allLabels =
        headerLabel == null
            ? mapLabel(defaultLabel)
            : mapLabel(headerLabel)
                .andThen(
                    labels ->
                        Splitter.on(';').splitToList(labels).contains(headerLabel)
                            ? labels
                            : headerLabel + ';' + labels);
    Function<Row, String> label = allLabels.andThen(this::selectPrimaryLabel);
    return new TableLayout.VertexMapping(
        label,
        row -> {
          VertexId vertex =
              Elements.createVertexId(label.apply(row), toKey(id, id.column.readRequiredText(row)));
          if (!vertex.getLabel().equals(labelIndex.findLabel(id.idSpace, vertex.getKey()))) {
            throw id.column.createRejection(row, "has another label in an earlier row");
          }
          return vertex;
        },
        row ->
            labelIndex.addVertex(id.idSpace, toKey(id, id.column.readText(row)), label.apply(row)));
  }

  /** Returns {@code labels} unchanged if it has no primary label. */
  private String selectPrimaryLabel(String labels) {
    if (!labels.contains(";")) {
      return labels;
    }
    List<String> names = Splitter.on(';').trimResults().splitToList(labels);
    return options.primaryLabels().stream().filter(names::contains).findFirst().orElse(labels);
  }

  private TableLayout.EdgeMapping mapEdges() {
    SystemColumn id = systemColumns.get(Role.ID);
    SystemColumn source = requireColumn(Role.SOURCE, "~from or :START_ID");
    SystemColumn target = requireColumn(Role.TARGET, "~to or :END_ID");
    return new TableLayout.EdgeMapping(
        mapEndpoint(source),
        mapLabel(Objects.requireNonNullElse(options.label(), "edge")),
        source.idSpace.equals(target.idSpace)
            ? mapEndpoint(target)
            : mapDistinctTarget(source, target),
        id == null ? null : id.column);
  }

  /** Without vertex files, only an edge can show that two id spaces share a label and an id. */
  private Function<Row, VertexId> mapDistinctTarget(SystemColumn source, SystemColumn target) {
    Function<Row, VertexId> readSource = mapEndpoint(source);
    Function<Row, VertexId> readTarget = mapEndpoint(target);
    return row -> {
      VertexId vertex = readTarget.apply(row);
      if (source.column.readText(row).equals(vertex.getKey())
          && vertex.equals(readSource.apply(row))) {
        throw target.column.createRejection(
            row,
            "is in another id space than the source, but names the same vertex; import all files with --prefix-id-spaces");
      }
      return vertex;
    };
  }

  private Function<Row, String> mapLabel(String defaultLabel) {
    SystemColumn label = systemColumns.get(Role.LABEL);
    return row ->
        label == null || label.column.readText(row).isEmpty()
            ? defaultLabel
            : label.column.readText(row);
  }

  private Function<Row, VertexId> mapEndpoint(SystemColumn endpoint) {
    return row -> {
      String key = toKey(endpoint, endpoint.column.readRequiredText(row));
      String label =
          labelIndex.hasStoredVertices()
              ? findStoredLabel(endpoint, row, key)
              : labelIndex.findLabel(endpoint.idSpace, key);
      if (label != null) {
        return Elements.createVertexId(label, key);
      } else if (options.vertexLabel() == null) {
        throw endpoint.column.createRejection(
            row, "is in no vertex file; add that file, or --vertex-label");
      } else if (!endpoint.idSpace.isEmpty()
          && labelIndex.isInNamedSpace(key, options.vertexLabel())) {
        throw endpoint.column.createRejection(
            row,
            "is in no vertex file of its id space, and --vertex-label would make it a vertex of another one; add its vertex file");
      }
      return Elements.createVertexId(options.vertexLabel(), key);
    };
  }

  private String findStoredLabel(SystemColumn endpoint, Row row, String key) {
    // A prefixed key names its id space.
    String idSpace = options.prefixesIdSpaces() ? "" : endpoint.idSpace;
    String label = labelIndex.findStoredLabel(idSpace, key);
    if (label == null) {
      throw endpoint.column.createRejection(
          row,
          idSpace.isEmpty()
              ? "is not the key of exactly one stored vertex; add its vertex file, or --vertex-label"
              : "is not the key of a stored vertex with the label %s; add the vertex files of that id space"
                  .formatted(quoteText(idSpace)));
    }
    return label;
  }

  private SystemColumn requireColumn(Role role, String headers) {
    SystemColumn column = systemColumns.get(role);
    if (column == null) {
      throw file.createError("the header has no column " + headers);
    }
    return column;
  }
}
