package io.raftgraph.cli.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.raftgraph.cli.common.OutputOptions;
import java.io.PrintWriter;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.ParameterException;

/** Prints a benchmark's progress and report. */
public final class ReportOptions {
  private static final Set<String> JSON_ONLY_FIELDS = Set.of("timeline", "node_counters");

  @Mixin OutputOptions output = new OutputOptions();

  public void printProgress(String line) {
    output.getErrorWriter().println(line);
  }

  /** Prints the record {@code report} as one line of JSON, or as indented text. */
  public void printReport(Object report) {
    JsonNode tree =
        new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .valueToTree(report);
    if (output.isJson()) {
      output.getWriter().println(tree);
    } else {
      tree.forEachEntry((name, value) -> printField("", name, value));
    }
  }

  /** Prints {@code report} as one line of JSON, or otherwise {@code text}. */
  public void printReport(Object report, Supplier<String> text) {
    if (output.isJson()) {
      printReport(report);
    } else {
      output.getWriter().println(text.get());
    }
  }

  /** Exits with a usage error unless {@code condition} holds. */
  public void requireUsage(boolean condition, String message) {
    if (!condition) {
      throw output.createUsageError(message);
    }
  }

  ParameterException createUsageError(String message) {
    return output.createUsageError(message);
  }

  private void printField(String indentation, String name, JsonNode value) {
    PrintWriter writer = output.getWriter();
    if (value.isNull()
        || (value.isContainerNode() && value.isEmpty())
        || JSON_ONLY_FIELDS.contains(name)) {
      return;
    }
    if (value.isValueNode()) {
      writer.println(indentation + name + ": " + value.asText());
    } else if (value.valueStream().allMatch(JsonNode::isValueNode)) {
      Stream<String> parts =
          value.isArray()
              ? value.valueStream().map(JsonNode::asText)
              : value
                  .propertyStream()
                  .map(field -> field.getKey() + "=" + field.getValue().asText());
      writer.println(indentation + name + ": " + parts.collect(Collectors.joining(", ")));
    } else if (value.isArray()) {
      value.forEach(element -> printField(indentation, name, element));
    } else {
      writer.println(indentation + name + ":");
      value.forEachEntry((childName, child) -> printField(indentation + "  ", childName, child));
    }
  }
}
