package io.raftgraph.graph.store;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;

/** A reusable cursor over an encoded {@code PropertyMap} that is sorted by name. */
public final class PropertyReader {
  private final WireReader entries = new WireReader();
  private final WireReader fields = new WireReader();
  private final Slice map = new Slice();
  private final Slice encoded = new Slice();
  private final Slice name = new Slice();
  private final Slice bytesValue = new Slice();
  private int valueFieldNumber;
  private long numericValue;

  /** Positions this reader before the first property of {@code properties}. */
  public PropertyReader wrap(Slice properties) {
    map.wrap(properties);
    entries.wrap(map.array(), map.offset(), map.length());
    return this;
  }

  public boolean next() {
    if (!entries.hasRemaining()) {
      return false;
    }
    entries.readByte();
    encoded.readDelimited(entries);
    fields.wrap(encoded.array(), encoded.offset(), encoded.length());
    name.wrap(encoded.array(), encoded.offset(), 0);
    valueFieldNumber = 0;
    while (fields.hasRemaining()) {
      readField(fields.readVarint32());
    }
    return true;
  }

  /** Moves to the property named {@code propertyName}, searching from the first property. */
  public boolean find(Slice propertyName) {
    wrap(map);
    while (next()) {
      if (name.equals(propertyName)) {
        return true;
      }
    }
    return false;
  }

  public Slice name() {
    return name;
  }

  public Property.KindCase kind() {
    return Property.KindCase.forNumber(valueFieldNumber);
  }

  public long integerValue() {
    return CodedInputStream.decodeZigZag64(numericValue);
  }

  public double doubleValue() {
    return Double.longBitsToDouble(numericValue);
  }

  public boolean booleanValue() {
    return numericValue != 0;
  }

  /** Returns the UTF-8 bytes of a string, or the encoded {@code ValueList} of a list. */
  public Slice bytesValue() {
    return bytesValue;
  }

  /** Returns the current {@code Property} message, without a tag or length. */
  public Slice encoded() {
    return encoded;
  }

  private void readField(int tag) {
    int fieldNumber = WireFormat.getTagFieldNumber(tag);
    if (fieldNumber == Property.NAME_FIELD_NUMBER) {
      name.readDelimited(fields);
      return;
    }
    switch (fieldNumber) {
      case Property.INTEGER_VALUE_FIELD_NUMBER, Property.BOOLEAN_VALUE_FIELD_NUMBER ->
          numericValue = fields.readVarint();
      case Property.DOUBLE_VALUE_FIELD_NUMBER -> numericValue = fields.readLong();
      case Property.STRING_VALUE_FIELD_NUMBER, Property.LIST_VALUE_FIELD_NUMBER ->
          bytesValue.readDelimited(fields);
      default -> throw new MalformedDataException("Property has no field " + fieldNumber);
    }
    valueFieldNumber = fieldNumber;
  }
}
