package io.raftgraph.cli.cypher;

import static io.raftgraph.server.json.ControlCharacters.escapeControls;

import com.fasterxml.jackson.databind.JsonNode;
import io.raftgraph.server.cypher.json.JsonResultWriter;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Prints responses. Any client chooses keys and properties, so no stored text may act as a
 * terminal's control sequence or as a spreadsheet's formula.
 */
record ResultPrinter(PrintWriter output, PrintWriter errorOutput, boolean isTerminal) {
  enum Format {
    TABLE,
    CSV,
    JSON
  }

  /** Includes the apostrophe that marks text, so that removing one restores any value. */
  private static final Pattern FORMULA_START = Pattern.compile("^(?:['\\t\\r\\n]|\\s*[-+=@])");

  /** A longer cell does not widen its column. */
  private static final int MAX_PADDED_WIDTH = 120;

  /** Returns false if {@code response} is an error. */
  boolean printResponse(JsonNode response, Format format) {
    if (format == Format.JSON) {
      output.println(escapeControls(response.toString()));
    }
    if (response.has("error")) {
      printError(response.at("/error/message").asText());
      return false;
    }
    if (format != Format.JSON) {
      if (response.has("plan")) {
        response.get("plan").forEach(line -> output.println(escapeControls(line.asText())));
      } else if (!response.get("columns").isEmpty()) {
        List<JsonNode> rows =
            Stream.concat(Stream.of(response.get("columns")), response.get("rows").valueStream())
                .toList();
        (format == Format.CSV ? formatCsv(rows) : formatTable(rows)).forEach(output::println);
      }
      printSummary(response, format == Format.CSV ? errorOutput : output);
    }
    output.flush();
    errorOutput.flush();
    return true;
  }

  void printError(String message) {
    errorOutput.println("error: " + escapeControls(message));
    errorOutput.flush();
  }

  private void printSummary(JsonNode response, PrintWriter counterOutput) {
    if (response.has("counters") && !response.has("plan")) {
      String counters =
          response
              .get("counters")
              .propertyStream()
              .filter(counter -> counter.getValue().asLong() != 0)
              .map(counter -> counter.getKey().replace('_', ' ') + ": " + counter.getValue())
              .collect(Collectors.joining(", "));
      counterOutput.println(counters.isEmpty() ? "no changes" : counters);
    }
    for (JsonNode notification : response.get("notifications")) {
      errorOutput.println("note: " + notification.get("description").asText());
    }
  }

  private static Stream<String> formatTable(List<JsonNode> rows) {
    List<List<String>> cells = new ArrayList<>();
    int[] widths = new int[rows.getFirst().size()];
    for (JsonNode row : rows) {
      List<String> texts =
          row.valueStream()
              .map(value -> escapeControls(cells.isEmpty() ? value.asText() : formatValue(value)))
              .toList();
      cells.add(texts);
      for (int i = 0; i < widths.length; i++) {
        widths[i] = Math.max(widths[i], Math.min(texts.get(i).length(), MAX_PADDED_WIDTH));
      }
    }
    cells.add(1, IntStream.of(widths).mapToObj("-"::repeat).toList());
    int rowCount = rows.size() - 1;
    return Stream.concat(
        cells.stream().map(row -> padCells(row, widths)),
        Stream.of(rowCount + (rowCount == 1 ? " row" : " rows")));
  }

  private static String padCells(List<String> row, int[] widths) {
    return IntStream.range(0, widths.length)
        .mapToObj(i -> row.get(i) + " ".repeat(Math.max(0, widths[i] - row.get(i).length())))
        .collect(Collectors.joining("  "))
        .stripTrailing();
  }

  private Stream<String> formatCsv(List<JsonNode> rows) {
    return rows.stream()
        .map(row -> row.valueStream().map(this::formatCsvField).collect(Collectors.joining(",")));
  }

  /** Text is always quoted, so that an empty string differs from null. */
  private String formatCsvField(JsonNode value) {
    if (value.isNull() || value.isNumber() || value.isBoolean()) {
      return value.isNull() ? "" : value.toString();
    }
    String text = value.isTextual() ? value.asText() : formatValue(value);
    String marked = FORMULA_START.matcher(text).find() ? "'" + text : text;
    return '"' + (isTerminal ? escapeControls(marked) : marked).replace("\"", "\"\"") + '"';
  }

  /** Formats {@code value} like a Cypher literal or pattern. */
  private static String formatValue(JsonNode value) {
    if (value.isArray()) {
      return value
          .valueStream()
          .map(ResultPrinter::formatValue)
          .collect(Collectors.joining(", ", "[", "]"));
    }
    if (!value.isObject()) {
      return value.toString();
    }
    return switch (value.path(JsonResultWriter.TYPE_FIELD).asText()) {
      case "" -> formatMap(value);
      case "Map" -> formatMap(value.get("value"));
      case "Node" -> "(" + formatElement(value) + ")";
      case "Relationship" -> "[" + formatElement(value) + "]";
      case "Path" -> formatPath(value);
      default -> value.get("value").asText();
    };
  }

  private static String formatMap(JsonNode map) {
    return map.propertyStream()
        .map(entry -> entry.getKey() + ": " + formatValue(entry.getValue()))
        .collect(Collectors.joining(", ", "{", "}"));
  }

  private static String formatElement(JsonNode element) {
    String label = element.get("label").isNull() ? "" : ":" + element.get("label").asText();
    JsonNode properties = element.get("properties");
    return properties.isEmpty() ? label : (label + " " + formatMap(properties)).stripLeading();
  }

  private static String formatPath(JsonNode path) {
    JsonNode vertices = path.get("vertices");
    StringBuilder text = new StringBuilder(formatValue(vertices.get(0)));
    for (int i = 1; i < vertices.size(); i++) {
      JsonNode edge = path.get("edges").get(i - 1);
      boolean isForward = edge.at("/target/element_id").equals(vertices.get(i).get("element_id"));
      text.append(isForward ? "-" : "<-").append(formatValue(edge)).append(isForward ? "->" : "-");
      text.append(formatValue(vertices.get(i)));
    }
    return text.toString();
  }
}
