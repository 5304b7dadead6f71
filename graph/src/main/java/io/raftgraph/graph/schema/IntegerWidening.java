package io.raftgraph.graph.schema;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.PropertyType;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.Value;

/**
 * Converts the integers of properties that are declared as doubles, because JSON encoders such as
 * JavaScript's write 100.0 as 100.
 */
public final class IntegerWidening {
  /** A double represents every integer up to this magnitude exactly. */
  private static final long MAX_EXACT_INTEGER = 1L << 53;

  private IntegerWidening() {}

  /** Returns the encoded {@code properties} with doubles where {@code label} declares them. */
  static Slice widenIntegers(LabelSchema label, Slice properties) {
    PropertyMap.Builder map = properties.parseMessage(PropertyMap.parser()).toBuilder();
    for (Property.Builder property : map.getPropertiesBuilderList()) {
      PropertyType type = label.findType(Slice.of(property.getName()));
      if (type == PropertyType.DOUBLE
          && property.hasIntegerValue()
          && isExact(property.getIntegerValue())) {
        property.setDoubleValue((double) property.getIntegerValue());
      } else if (type == PropertyType.DOUBLE_LIST && property.hasListValue()) {
        for (Value.Builder element : property.getListValueBuilder().getValuesBuilderList()) {
          if (element.hasIntegerValue() && isExact(element.getIntegerValue())) {
            element.setDoubleValue((double) element.getIntegerValue());
          }
        }
      }
    }
    return Slice.of(map.build().toByteArray());
  }

  /** Returns whether {@code value} is converted. */
  public static boolean isExact(long value) {
    return -MAX_EXACT_INTEGER <= value && value <= MAX_EXACT_INTEGER;
  }
}
