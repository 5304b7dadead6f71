package io.raftgraph.server.json;

import com.fasterxml.jackson.core.io.SerializedString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.FilterList;
import io.raftgraph.protocol.v1.NameList;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.v1.ValueList;
import io.raftgraph.protocol.v1.VertexIdList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a message descriptor that conversions need for every field, in a form that is fast
 * to read. Thread-safe.
 */
final class MessageLayout {
  /** The JSON form of a message type. */
  enum Form {
    /** An object with one member per field. */
    OBJECT,
    /** One member of the object that represents a repeated field. */
    PROPERTY,
    /** The value of the field that is set. */
    VALUE,
    /** The value of the only field. */
    WRAPPER
  }

  static final class Field {
    final FieldDescriptor descriptor;
    final SerializedString name;
    final FieldDescriptor.Type type;
    final int number;
    final int wireType;
    final boolean isRepeated;
    final boolean isPacked;
    final boolean hasPresence;

    /**
     * Whether JSON has an object for this map. A status has its counters as an array of entries.
     */
    final boolean isObjectMap;

    /** Whether JSON has the default value for the absent field. */
    final boolean printsDefault;

    /** Set at its first use, because types can be recursive. */
    private @Nullable MessageLayout layout;

    private Field(FieldDescriptor descriptor) {
      this.descriptor = descriptor;
      name = new SerializedString(descriptor.getName());
      type = descriptor.getType();
      number = descriptor.getNumber();
      wireType = descriptor.getLiteType().getWireType();
      isRepeated = descriptor.isRepeated();
      isPacked = descriptor.isPacked();
      hasPresence = descriptor.hasPresence();
      isObjectMap = descriptor.isMapField() && !descriptor.getName().equals("counters");
      // Most fields of an error apply to a single code.
      printsDefault =
          !hasPresence && !descriptor.getContainingType().equals(ErrorDetail.getDescriptor());
    }

    /** Returns the layout of this field's message type. */
    MessageLayout getLayout() {
      MessageLayout result = layout;
      if (result == null) {
        result = of(descriptor.getMessageType());
        layout = result;
      }
      return result;
    }

    boolean isPropertyList() {
      return isRepeated
          && type == FieldDescriptor.Type.MESSAGE
          && getLayout().form == Form.PROPERTY;
    }
  }

  private static final Map<Descriptor, Form> SPECIAL_FORMS =
      Map.of(
          Property.getDescriptor(),
          Form.PROPERTY,
          Value.getDescriptor(),
          Form.VALUE,
          PropertyMap.getDescriptor(),
          Form.WRAPPER,
          ValueList.getDescriptor(),
          Form.WRAPPER,
          FilterList.getDescriptor(),
          Form.WRAPPER,
          NameList.getDescriptor(),
          Form.WRAPPER,
          VertexIdList.getDescriptor(),
          Form.WRAPPER);
  private static final Map<Descriptor, MessageLayout> LAYOUTS = new ConcurrentHashMap<>();

  final Form form;

  /** In the order of their declaration. */
  final Field[] fields;

  private final @Nullable Field[] fieldsByNumber;
  private final Map<String, Field> fieldsByName = new HashMap<>();

  private MessageLayout(Descriptor type) {
    form = SPECIAL_FORMS.getOrDefault(type, Form.OBJECT);
    fields = type.getFields().stream().map(Field::new).toArray(Field[]::new);
    fieldsByNumber =
        new Field[1 + Stream.of(fields).mapToInt(field -> field.number).max().orElse(0)];
    for (Field field : fields) {
      fieldsByNumber[field.number] = field;
      fieldsByName.put(field.name.getValue(), field);
    }
  }

  static MessageLayout of(Descriptor type) {
    MessageLayout layout = LAYOUTS.get(type);
    return layout != null ? layout : LAYOUTS.computeIfAbsent(type, MessageLayout::new);
  }

  int getMaxFieldNumber() {
    return fieldsByNumber.length - 1;
  }

  @Nullable Field findField(int number) {
    return number < fieldsByNumber.length ? fieldsByNumber[number] : null;
  }

  @Nullable Field findField(String name) {
    return fieldsByName.get(name);
  }

  List<String> listFieldNames() {
    return Stream.of(fields).map(field -> field.name.getValue()).toList();
  }
}
