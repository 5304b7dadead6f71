package io.raftgraph.engine.query.page;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Encodes a query as release 0.1.0 did for the checksum of a {@link PageToken}. There {@code in}
 * and {@code or} were repeated fields of {@link Filter}, with other numbers.
 */
final class LegacyQueryEncoding {
  private static final int IN_FIELD_NUMBER = 8;
  private static final int OR_FIELD_NUMBER = 11;

  private LegacyQueryEncoding() {}

  static byte[] encodeMessage(Message message) {
    SortedMap<Integer, byte[]> fieldsByNumber = new TreeMap<>();
    Message remainder = message;
    if (message instanceof Filter filter) {
      fieldsByNumber.put(
          IN_FIELD_NUMBER, encodeElements(IN_FIELD_NUMBER, filter.getIn().getValuesList()));
      fieldsByNumber.put(
          OR_FIELD_NUMBER, encodeElements(OR_FIELD_NUMBER, filter.getOr().getFiltersList()));
      remainder = filter.toBuilder().clearIn().clearOr().build();
    }
    for (Map.Entry<FieldDescriptor, Object> entry : remainder.getAllFields().entrySet()) {
      FieldDescriptor field = entry.getKey();
      Object value = entry.getValue();
      fieldsByNumber.put(
          field.getNumber(),
          field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
              ? encodeElements(
                  field.getNumber(), value instanceof List<?> list ? list : List.of(value))
              : message.newBuilderForType().setField(field, value).build().toByteArray());
    }
    WireWriter output = new WireWriter();
    fieldsByNumber.values().forEach(output::writeRaw);
    return output.toByteArray();
  }

  private static byte[] encodeElements(int fieldNumber, List<?> elements) {
    WireWriter output = new WireWriter();
    for (Object element : elements) {
      output.writeDelimitedTag(fieldNumber).writeBytes(encodeMessage((Message) element));
    }
    return output.toByteArray();
  }
}
