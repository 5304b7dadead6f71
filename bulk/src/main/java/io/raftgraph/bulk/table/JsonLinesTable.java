package io.raftgraph.bulk.table;

import static io.raftgraph.bulk.input.InvalidRowException.quoteText;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import io.raftgraph.bulk.column.NumberSyntax;
import io.raftgraph.bulk.input.FieldType;
import io.raftgraph.bulk.input.InputFile;
import io.raftgraph.bulk.input.ParallelPass;
import io.raftgraph.bulk.input.Row;
import io.raftgraph.bulk.input.TextChunk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A file with one flat JSON object per line. Its columns are the field names of all objects. */
public record JsonLinesTable(InputFile file, List<String> headers) implements Table {
  public static final ObjectMapper MAPPER =
      JsonMapper.builder(
              // Similar field names would overflow the table that all lines share.
              JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .build();

  /** Finds every number that a double may be unable to hold. */
  private static final Pattern LONG_NUMBER = Pattern.compile("[\\d.]{17}|\\d[eE]-\\d{3}");

  private static final int MAX_COLUMN_COUNT = 4096;
  private static final Pattern JSON_FILE_NAME = Pattern.compile("(?i)\\.(jsonl?|ndjson)(\\.gz)?$");

  /** Decides by the first character or the file name, and refuses a JSON array. */
  public static boolean isJsonLines(InputFile file) {
    int firstCharacter = file.readFirstCharacter();
    boolean hasJsonName = JSON_FILE_NAME.matcher(file.path().toString()).find();
    if (hasJsonName && firstCharacter == '[') {
      throw file.createError(
          "is a JSON array; expected one object per line, as jq -c '.[]' writes");
    }
    return hasJsonName || firstCharacter == '{';
  }

  public static JsonLinesTable findColumns(InputFile file) {
    Set<String> names = new LinkedHashSet<>();
    ParallelPass.mapFile(
        () -> file,
        (lines, _) -> findFirstLinesByName(lines),
        linesByName ->
            linesByName.forEach(
                (name, line) -> {
                  if (names.add(name) && names.size() > MAX_COLUMN_COUNT) {
                    throw file.createError(
                        line, "the file has more than " + MAX_COLUMN_COUNT + " field names");
                  }
                }));
    return new JsonLinesTable(file, List.copyOf(names));
  }

  private static Map<String, Long> findFirstLinesByName(List<Row> lines) {
    Map<String, Long> linesByName = new LinkedHashMap<>();
    for (Row line : lines) {
      parseLine(line)
          .fieldNames()
          .forEachRemaining(name -> linesByName.putIfAbsent(name, line.line()));
    }
    return linesByName;
  }

  /**
   * Returns the value of a row of {@link TextChunk#splitLines}, or a missing node if it is invalid.
   */
  public static JsonNode parseLine(Row line) {
    try {
      return MAPPER.readTree(line.values().getFirst());
    } catch (JsonProcessingException _) {
      return MAPPER.missingNode();
    }
  }

  @Override
  public List<Row> parseRows(TextChunk chunk) {
    return chunk.splitLines().stream().map(this::splitObject).toList();
  }

  private static boolean hasInexactNumber(JsonNode value) {
    return value.isBigDecimal()
        ? !NumberSyntax.fitsDouble(value.asText())
        : Iterables.any(value, JsonLinesTable::hasInexactNumber);
  }

  /** Returns the source text of each decimal field of {@code json}, which is valid. */
  private static Map<String, String> readDecimals(String json) {
    Map<String, String> decimalsByName = new HashMap<>();
    try (JsonParser parser = MAPPER.createParser(json)) {
      parser.nextToken();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        if (parser.nextToken() == JsonToken.VALUE_NUMBER_FLOAT) {
          decimalsByName.put(name, parser.getText());
        }
        parser.skipChildren();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return decimalsByName;
  }

  private static Row rejectLine(Row line, String detail) {
    return new Row(
        line.line(), line.values(), List.of(), "the line is not one valid JSON object" + detail);
  }

  private Row splitObject(Row line) {
    String json = line.values().getFirst();
    JsonNode object;
    JsonNode exactObject;
    Map<String, String> decimalsByName;
    try {
      object = MAPPER.readTree(json);
      decimalsByName =
          Iterables.any(object, JsonNode::isFloatingPointNumber) ? readDecimals(json) : Map.of();
      exactObject =
          LONG_NUMBER.matcher(json).find()
              ? MAPPER.reader(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).readTree(json)
              : MAPPER.missingNode();
    } catch (JsonProcessingException e) {
      // The rest of Jackson's message names its own options and internals.
      String cause = e.getOriginalMessage().split(": ", 2)[0];
      return rejectLine(line, ": " + CharMatcher.javaIsoControl().removeFrom(cause));
    }
    if (!object.isObject()) {
      return rejectLine(line, "");
    }
    List<String> values = new ArrayList<>(headers.size());
    List<@Nullable FieldType> types = new ArrayList<>(headers.size());
    for (String header : headers) {
      JsonNode value = object.get(header);
      if (value == null) {
        values.add("");
        types.add(null);
        continue;
      }
      String text =
          value.isContainerNode()
              ? value.toString()
              : decimalsByName.getOrDefault(header, value.asText(""));
      if (value.isContainerNode() && hasInexactNumber(exactObject.path(header))) {
        return new Row(
            line.line(),
            line.values(),
            List.of(),
            "field "
                + quoteText(header)
                + " contains a number that a double cannot hold; write it as a string");
      }
      // Encoding would replace an unpaired surrogate, and so make different keys equal.
      if (text.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
        return new Row(
            line.line(), line.values(), List.of(), "a string has an unpaired UTF-16 surrogate");
      }
      values.add(text);
      types.add(
          switch (value.getNodeType()) {
            case NUMBER -> value.isIntegralNumber() ? FieldType.INTEGER : FieldType.DOUBLE;
            case BOOLEAN -> FieldType.BOOLEAN;
            case ARRAY -> FieldType.LIST;
            case NULL, MISSING -> null;
            default -> FieldType.STRING;
          });
    }
    return new Row(line.line(), values, types, null);
  }
}
