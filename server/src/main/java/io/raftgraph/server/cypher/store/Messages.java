package io.raftgraph.server.cypher.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.raftgraph.cypher.graph.Condition;
import io.raftgraph.cypher.transaction.StorableValues;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.v1.ValueList;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Converts between Cypher's values and the messages of the native API. */
final class Messages {
  private static final int MAX_UTF8_BYTES_PER_CHAR = 3;

  private Messages() {}

  static <T> T parseResponse(byte[] response, Parser<T> parser) {
    try {
      return parser.parseFrom(response);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether a stored element can have {@code label}. */
  static boolean isStorableLabel(String label) {
    return !label.isEmpty() && isStorable(label, Limits.MAX_LABEL_BYTES);
  }

  static boolean isStorable(VertexId id) {
    return isStorableLabel(id.label())
        && !id.key().isEmpty()
        && isStorable(id.key(), Limits.MAX_KEY_BYTES);
  }

  static boolean isStorable(EdgeId id) {
    return isStorable(id.source())
        && isStorable(id.target())
        && isStorableLabel(id.label())
        && isStorable(id.key(), Limits.MAX_KEY_BYTES);
  }

  private static boolean isStorable(String text, int maxBytes) {
    return StorableValues.isScalar(text)
        && (text.length() <= maxBytes / MAX_UTF8_BYTES_PER_CHAR
            || text.getBytes(UTF_8).length <= maxBytes);
  }

  static io.raftgraph.protocol.v1.VertexId toMessage(VertexId id) {
    return io.raftgraph.protocol.v1.VertexId.newBuilder()
        .setLabel(id.label())
        .setKey(id.key())
        .build();
  }

  /** Returns the conjunction of {@code conditions}, which are not empty. */
  static Filter toFilter(List<Condition> conditions) {
    List<Filter> filters = conditions.stream().map(Messages::toFilter).toList();
    return filters.size() == 1
        ? filters.getFirst()
        : Filter.newBuilder().addAllAnd(filters).build();
  }

  private static Filter toFilter(Condition condition) {
    Filter.Builder filter = Filter.newBuilder().setProperty(condition.property());
    Value value = toValue(condition.value());
    switch (condition.relation()) {
      case EQ -> filter.setEq(value);
      case NE -> filter.setNe(value);
      case LT -> filter.setLt(value);
      case LTE -> filter.setLte(value);
      case GT -> filter.setGt(value);
      case GTE -> filter.setGte(value);
      case STARTS_WITH -> filter.setStartsWith(value);
      case IN -> filter.setIn(value.getListValue());
      case EXISTS -> filter.setExists(value.getBooleanValue());
    }
    return filter.build();
  }

  static List<Property> toProperties(Map<String, Object> properties) {
    // The fields of a Value are those of a Property without its name.
    return properties.entrySet().stream()
        .map(
            entry ->
                parseResponse(toValue(entry.getValue()).toByteArray(), Property.parser())
                    .toBuilder()
                    .setName(entry.getKey())
                    .build())
        .toList();
  }

  private static Value toValue(Object value) {
    Value.Builder message = Value.newBuilder();
    switch (value) {
      case String text -> message.setStringValue(text);
      case Long number -> message.setIntegerValue(number);
      case Double number -> message.setDoubleValue(number);
      case Boolean flag -> message.setBooleanValue(flag);
      case List<?> list ->
          message.setListValue(
              ValueList.newBuilder().addAllValues(list.stream().map(Messages::toValue).toList()));
      default -> throw new IllegalArgumentException(value.getClass() + " cannot be stored");
    }
    return message.build();
  }

  static Map<String, Object> fromProperties(List<Property> properties) {
    Map<String, Object> values = HashMap.newHashMap(properties.size());
    properties.forEach(property -> values.put(property.getName(), fromProperty(property)));
    return values;
  }

  static Object fromProperty(Property property) {
    return switch (property.getKindCase()) {
      case STRING_VALUE -> property.getStringValue();
      case INTEGER_VALUE -> property.getIntegerValue();
      case DOUBLE_VALUE -> property.getDoubleValue();
      case BOOLEAN_VALUE -> property.getBooleanValue();
      case LIST_VALUE ->
          property.getListValue().getValuesList().stream().map(Messages::fromScalar).toList();
      case KIND_NOT_SET -> throw new IllegalArgumentException("a stored property has no value");
    };
  }

  private static Object fromScalar(Value value) {
    return switch (value.getKindCase()) {
      case STRING_VALUE -> value.getStringValue();
      case INTEGER_VALUE -> value.getIntegerValue();
      case DOUBLE_VALUE -> value.getDoubleValue();
      case BOOLEAN_VALUE -> value.getBooleanValue();
      case LIST_VALUE, KIND_NOT_SET ->
          throw new IllegalArgumentException("a stored list has an element that is not a scalar");
    };
  }
}
