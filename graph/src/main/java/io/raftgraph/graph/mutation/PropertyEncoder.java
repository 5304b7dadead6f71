package io.raftgraph.graph.mutation;

import static io.raftgraph.graph.mutation.FieldChecks.createInvalidError;

import com.google.protobuf.WireFormat;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.v1.ValueList;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Validates the properties of one mutation field, and encodes them as a canonical {@code
 * PropertyMap} that is sorted by name. Reusable.
 */
final class PropertyEncoder {
  private static final int NO_VALUE = 0;

  private final String field;
  private final boolean requiresNumbers;
  private final FieldCursor propertyFields = new FieldCursor(Property.getDescriptor());
  private final FieldCursor listFields = new FieldCursor(ValueList.getDescriptor());
  private final FieldCursor valueFields = new FieldCursor(Value.getDescriptor());
  private final WireWriter output = new WireWriter();
  private final WireWriter list = new WireWriter(0);
  private final Slice name = new Slice();
  private final Slice previousName = new Slice();
  private final Slice text = new Slice();
  private boolean isSorted;

  PropertyEncoder(String field, boolean requiresNumbers) {
    this.field = field;
    this.requiresNumbers = requiresNumbers;
  }

  void clear() {
    output.clear();
    isSorted = true;
  }

  /** Adds an encoded {@link Property}, whose bytes must not change before the next call. */
  void addProperty(Slice property) {
    int valueTag = readFields(property);
    FieldChecks.checkRequiredText("a property name", name, Limits.MAX_PROPERTY_NAME_BYTES);
    int kind = WireFormat.getTagFieldNumber(valueTag);
    if (requiresNumbers
        && kind != Property.INTEGER_VALUE_FIELD_NUMBER
        && kind != Property.DOUBLE_VALUE_FIELD_NUMBER) {
      throw createInvalidError(field, "must hold only integers and doubles");
    }
    isSorted &= output.size() == 0 || previousName.compareTo(name) < 0;
    previousName.wrap(name);

    int start = output.beginDelimitedField(PropertyMap.PROPERTIES_FIELD_NUMBER);
    name.writeField(output, Property.NAME_FIELD_NUMBER);
    if (kind == Property.LIST_VALUE_FIELD_NUMBER) {
      text.wrap(list).writeField(output, kind);
    } else if (kind != NO_VALUE) {
      writeScalar(valueTag, text, propertyFields.number(), output);
    }
    output.endDelimited(start);
  }

  /** Points {@code result} at the map of the properties added since {@link #clear}. */
  void finishMap(Slice result) {
    FieldChecks.checkSize(field, output.size(), Limits.MAX_PROPERTIES_BYTES);
    if (!isSorted) {
      sortProperties();
    }
    result.wrap(output);
  }

  /** Returns the tag of the value. As in protobuf, the last field wins and adjacent lists merge. */
  private int readFields(Slice property) {
    int valueTag = NO_VALUE;
    name.wrap(property.array(), 0, 0);
    propertyFields.wrap(property);
    while (propertyFields.next()) {
      if (propertyFields.fieldNumber() == Property.NAME_FIELD_NUMBER) {
        name.wrap(propertyFields.bytes());
        continue;
      }
      if (propertyFields.fieldNumber() == Property.LIST_VALUE_FIELD_NUMBER) {
        if (valueTag != propertyFields.tag()) {
          list.clear();
        }
        appendListElements(propertyFields.bytes());
      }
      valueTag = propertyFields.tag();
      text.wrap(propertyFields.bytes());
    }
    return valueTag;
  }

  private void appendListElements(Slice valueList) {
    listFields.wrap(valueList);
    while (listFields.next()) {
      int tag = NO_VALUE;
      valueFields.wrap(listFields.bytes());
      while (valueFields.next()) {
        tag = valueFields.tag();
      }
      if (tag == NO_VALUE || valueFields.fieldNumber() == Value.LIST_VALUE_FIELD_NUMBER) {
        throw createInvalidError(
            field, "has a list that holds a list or null; use strings, numbers or booleans");
      }
      int start = list.beginDelimitedField(ValueList.VALUES_FIELD_NUMBER);
      writeScalar(tag, valueFields.bytes(), valueFields.number(), list);
      list.endDelimited(start);
    }
  }

  private void writeScalar(int tag, Slice string, long number, WireWriter target) {
    target.writeByte(tag);
    switch (WireFormat.getTagWireType(tag)) {
      case WireFormat.WIRETYPE_LENGTH_DELIMITED -> string.writeDelimited(target);
      case WireFormat.WIRETYPE_FIXED64 -> {
        if (!Double.isFinite(Double.longBitsToDouble(number))) {
          throw createInvalidError(field, "has a NaN or infinite double; use a finite number");
        }
        target.writeLong(number);
      }
      default -> {
        boolean isBoolean = WireFormat.getTagFieldNumber(tag) == Value.BOOLEAN_VALUE_FIELD_NUMBER;
        target.writeVarint(isBoolean && number != 0 ? 1 : number);
      }
    }
  }

  private void sortProperties() {
    SortedMap<Slice, Slice> propertiesByName = new TreeMap<>();
    PropertyReader reader = new PropertyReader().wrap(Slice.of(output.toByteArray()));
    while (reader.next()) {
      if (propertiesByName.put(new Slice().wrap(reader.name()), new Slice().wrap(reader.encoded()))
          != null) {
        throw createInvalidError(field, "has two properties with the same name");
      }
    }
    output.clear();
    for (Slice property : propertiesByName.values()) {
      property.writeField(output, PropertyMap.PROPERTIES_FIELD_NUMBER);
    }
  }
}
