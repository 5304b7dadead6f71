package io.raftgraph.server.cypher.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.session.TransactionOptions;
import io.raftgraph.cypher.value.Null;
import io.raftgraph.cypher.value.Values;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.server.json.ProtoJson;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** A request. */
public record JsonStatement(
    String text, Map<String, Object> parameters, TransactionOptions options) {
  private static final List<String> FIELDS =
      List.of(
          "statement",
          "parameters",
          "consistency",
          "max_lag_ms",
          "bookmark",
          "timeout_ms",
          "allow_partial",
          "read_only",
          "request_id");

  /** The heap size of a value and its entry in a list or map, without its text. */
  private static final int VALUE_BYTES = 80;

  /** {@code chargeMemory} receives the size of each value, and may throw. */
  public static JsonStatement parse(byte[] json, LongConsumer chargeMemory) {
    Map<String, Object> fields;
    try {
      fields = ProtoJson.readDocument(json, parser -> readDocument(parser, chargeMemory));
    } catch (RaftGraphException e) {
      throw createError(e.getDetail().getMessage());
    }
    for (String name : fields.keySet()) {
      if (!FIELDS.contains(name)) {
        throw createError(
            "The field " + CypherException.quote(name) + " is unknown; the fields are " + FIELDS);
      }
    }
    fields.values().removeIf(value -> value == Null.NULL);
    if (!(fields.get("statement") instanceof String text)) {
      throw createError("statement is required, and must be a string");
    }
    Object parameters = fields.getOrDefault("parameters", Map.of());
    if (!(parameters instanceof Map<?, ?>)) {
      throw createError("parameters must be an object");
    }
    if (!(fields.getOrDefault("timeout_ms", 0L) instanceof Long timeoutMs)
        || !(fields.getOrDefault("bookmark", "") instanceof String bookmark)
        || !(fields.getOrDefault("read_only", false) instanceof Boolean isReadOnly)) {
      throw createError(
          "timeout_ms must be an integer, bookmark a string, and read_only a boolean");
    }
    if (!(fields.getOrDefault("request_id", "") instanceof String requestId)) {
      throw createError("request_id must be a string");
    }
    fields.put(TransactionOptions.REQUEST_ID_ENTRY, requestId);
    return new JsonStatement(
        text,
        Values.asMap(parameters),
        TransactionOptions.parseMetadata(
            fields,
            timeoutMs == 0 ? null : Duration.ofMillis(timeoutMs),
            List.of(bookmark),
            isReadOnly));
  }

  private static Map<String, Object> readDocument(JsonParser parser, LongConsumer chargeMemory)
      throws IOException {
    if (parser.nextToken() == JsonToken.START_OBJECT) {
      Object fields = readValue(parser, chargeMemory);
      if (parser.nextToken() == null) {
        return Values.asMap(fields);
      }
    }
    throw createError("The body must be one JSON object");
  }

  private static Object readValue(JsonParser parser, LongConsumer chargeMemory) throws IOException {
    chargeMemory.accept(VALUE_BYTES + 2L * parser.getTextLength());
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        Map<String, Object> entries = new LinkedHashMap<>();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
          chargeMemory.accept(VALUE_BYTES + 2L * name.length());
          parser.nextToken();
          entries.put(name, readValue(parser, chargeMemory));
        }
        yield entries;
      }
      case START_ARRAY -> {
        List<Object> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elements.add(readValue(parser, chargeMemory));
        }
        yield elements;
      }
      default -> readScalar(parser);
    };
  }

  private static Object readScalar(JsonParser parser) throws IOException {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.VALUE_NUMBER_INT
        ? parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
        : token == JsonToken.VALUE_NUMBER_FLOAT && !Double.isFinite(parser.getDoubleValue())) {
      throw createError("A number exceeds the range of a 64-bit integer or float");
    }
    return switch (token) {
      case VALUE_STRING -> parser.getText();
      case VALUE_NUMBER_INT -> parser.getLongValue();
      case VALUE_NUMBER_FLOAT -> parser.getDoubleValue();
      case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
      default -> Null.NULL;
    };
  }

  private static CypherException createError(String message) {
    return new CypherException(ErrorKind.INVALID_REQUEST, message);
  }
}
