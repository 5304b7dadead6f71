package io.raftgraph.testing.server;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Generates requests of any type from its descriptor. It learns which are valid: most requests are
 * mutations of accepted ones, and reuse the values of accepted requests and of their responses.
 */
final class RequestGenerator {
  private static final int MAX_DEPTH = 6;
  private static final int MAX_ELEMENT_COUNT = 300;
  private static final int MAX_SAMPLE_COUNT = 200;
  private static final int MAX_SAMPLE_BYTES = 512;
  private static final List<String> COMMON_STRINGS = List.of("a", "b", "c");
  private static final List<String> RARE_STRINGS =
      List.of(
          "",
          " ",
          "\0",
          "é",
          "😀",
          "0",
          "edges.target.key",
          "vertices",
          "%s",
          "\"\\",
          "123e4567-e89b-12d3-a456-426614174000",
          "0123456789abcdef",
          "x".repeat(127),
          "x".repeat(128),
          "x".repeat(255),
          "f".repeat(1024),
          "x".repeat(70_000));
  private static final List<Long> RARE_INTEGERS =
      List.of(
          -1L,
          5L,
          64L,
          127L,
          128L,
          1000L,
          65_535L,
          65_536L,
          86_400_000L,
          1_700_000_000_000L,
          (long) Integer.MAX_VALUE,
          (long) Integer.MIN_VALUE,
          1L << 31,
          1L << 32,
          1L << 53,
          Long.MAX_VALUE - 1,
          Long.MAX_VALUE,
          Long.MIN_VALUE);
  private static final List<Double> DOUBLES =
      List.of(
          0.0,
          -0.0,
          0.1,
          1.0,
          -2.5,
          1e19,
          Double.MIN_VALUE,
          Double.MAX_VALUE,
          -Double.MAX_VALUE,
          Double.NaN,
          Double.POSITIVE_INFINITY);

  private final SplittableRandom random;
  private final String address;

  /** By message type, or by the last word of a scalar field's name and its type. */
  private final Map<Object, List<Object>> samples = new HashMap<>();

  /**
   * By request type: the fields of its responses. {@link #samples} has the requests that returned
   * each.
   */
  private final Map<Descriptor, Set<FieldDescriptor>> responseFields = new HashMap<>();

  /**
   * Creates a generator that sets every address field to {@code address}, because nodes dial them.
   */
  RequestGenerator(SplittableRandom random, String address) {
    this.random = random;
    this.address = address;
  }

  Message generateRequest(Message prototype) {
    Message.Builder request = prototype.newBuilderForType();
    // Requests with a rare response field, such as a page token, stay as frequent as the others.
    List<FieldDescriptor> fields =
        List.copyOf(responseFields.getOrDefault(prototype.getDescriptorForType(), Set.of()));
    if (!fields.isEmpty() && random.nextInt(4) > 0) {
      request.mergeFrom(
          (Message) choose(samples.get(List.of(prototype.getDescriptorForType(), choose(fields)))));
    } else {
      fillMessage(request, 0);
    }
    for (int count = random.nextInt(4); count > 0; count--) {
      mutateMessage(request, 0);
    }
    return request.build();
  }

  /**
   * Records an accepted request, also with the tokens of its {@code response}, as for a next page.
   */
  void recordSuccess(Message request, Message response) {

    Message.Builder continuation = request.toBuilder();
    response
        .getAllFields()
        .forEach(
            (field, value) -> {
              FieldDescriptor target =
                  request
                      .getDescriptorForType()
                      .findFieldByName(field.getName().replace("next_", ""));
              if (target != null
                  && !target.isRepeated()
                  && !field.isRepeated()
                  && getSampleKey(target).equals(getSampleKey(field))) {
                continuation.setField(target, value);
              }
            });
    for (FieldDescriptor field : response.getAllFields().keySet()) {
      responseFields
          .computeIfAbsent(request.getDescriptorForType(), _ -> new LinkedHashSet<>())
          .add(field);
      Object key = List.of(request.getDescriptorForType(), field);
      if (request.getSerializedSize() <= MAX_SAMPLE_BYTES || !samples.containsKey(key)) {
        addSample(key, continuation.build());
      }
    }
    recordMessage(continuation.build());
    recordMessage(response);
  }

  void recordMessage(Message message) {
    if (message.getSerializedSize() <= MAX_SAMPLE_BYTES) {
      addSample(message.getDescriptorForType(), message);
    }
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              Object element = value instanceof List<?> elements ? choose(elements) : value;
              if (element instanceof Message nested) {
                recordMessage(nested);
              } else {
                addSample(getSampleKey(field), element);
              }
            });
  }

  private void addSample(Object key, Object sample) {
    List<Object> values = samples.computeIfAbsent(key, _ -> new ArrayList<>());
    if (values.size() < MAX_SAMPLE_COUNT) {
      values.add(sample);
    } else {
      values.set(random.nextInt(MAX_SAMPLE_COUNT), sample);
    }
  }

  private void fillMessage(Message.Builder message, int depth) {
    List<Object> accepted = samples.get(message.getDescriptorForType());
    if (accepted != null && random.nextInt(5) > 0) {
      message.mergeFrom((Message) choose(accepted));
      return;
    }
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      // Required fields tend to be declared first.
      if (depth < MAX_DEPTH && random.nextDouble() < 1.8 / (2 + field.getIndex())) {
        setField(
            message,
            field.getRealContainingOneof() == null
                ? field
                : choose(field.getRealContainingOneof().getFields()),
            depth);
      }
    }
  }

  private void mutateMessage(Message.Builder message, int depth) {
    List<FieldDescriptor> fields = message.getDescriptorForType().getFields();
    List<FieldDescriptor> nestedFields =
        message.getAllFields().keySet().stream()
            .filter(field -> field.getType() == FieldDescriptor.Type.MESSAGE && !field.isMapField())
            .toList();
    if (!nestedFields.isEmpty() && random.nextBoolean()) {
      FieldDescriptor field = choose(nestedFields);
      mutateMessage(
          field.isRepeated()
              ? message.getRepeatedFieldBuilder(
                  field, random.nextInt(message.getRepeatedFieldCount(field)))
              : message.getFieldBuilder(field),
          depth + 1);
    } else if (!message.getAllFields().isEmpty() && random.nextInt(3) == 0) {
      // Without this, requests would only grow, and few would have one start or one step.
      FieldDescriptor field = choose(List.copyOf(message.getAllFields().keySet()));
      if (message.getField(field) instanceof List<?> elements && elements.size() > 1) {
        message.setField(field, List.of(choose(elements)));
      } else {
        message.clearField(field);
      }
    } else if (!fields.isEmpty()) {
      setField(message, choose(fields), depth);
    }
  }

  private void setField(Message.Builder message, FieldDescriptor field, int depth) {
    if (!field.isRepeated()) {
      message.setField(field, generateValue(message, field, depth));
      return;
    }
    int count = depth == 0 && random.nextInt(20) == 0 ? random.nextInt(MAX_ELEMENT_COUNT) : 1;
    for (; count > 0 || random.nextInt(5) == 0; count--) {
      message.addRepeatedField(field, generateValue(message, field, depth));
    }
  }

  private Object generateValue(Message.Builder parent, FieldDescriptor field, int depth) {
    if (field.getName().contains("address")) {
      return address;
    }
    List<Object> accepted = samples.get(getSampleKey(field));
    if (accepted != null && random.nextInt(3) == 0) {
      return choose(accepted);
    }
    boolean isRare = random.nextInt(4) == 0;
    long integer = isRare ? choose(RARE_INTEGERS) : random.nextLong(5);
    String text = choose(isRare ? RARE_STRINGS : COMMON_STRINGS);
    return switch (field.getJavaType()) {
      case INT -> Integer.valueOf((int) integer);
      case LONG -> integer;
      case FLOAT -> choose(DOUBLES).floatValue();
      case DOUBLE -> choose(DOUBLES);
      case BOOLEAN -> !isRare;
      case STRING -> text;
      case BYTE_STRING -> ByteString.copyFromUtf8(text);
      case ENUM ->
          random.nextInt(10) == 0
              ? field.getEnumType().findValueByNumberCreatingIfUnknown(Integer.MAX_VALUE)
              : choose(field.getEnumType().getValues());
      case MESSAGE -> {
        Message.Builder nested = parent.newBuilderForField(field);
        fillMessage(nested, depth + 1);
        yield nested.build();
      }
    };
  }

  private static Object getSampleKey(FieldDescriptor field) {
    return field.getType() == FieldDescriptor.Type.MESSAGE
        ? field.getMessageType()
        : List.of(
            field.getName().substring(field.getName().lastIndexOf('_') + 1),
            field.getType() == FieldDescriptor.Type.ENUM
                ? field.getEnumType()
                : field.getJavaType());
  }

  private <T> T choose(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
