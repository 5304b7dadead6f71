package io.raftgraph.graph.store;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.wire.WireReader;

/** A reusable cursor over an encoded {@code PropertyMap} that has no unknown fields. */
public final class PropertyReader {
  private final WireReader entries = new WireReader();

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

  /** Drops all references to the arrays that this reader has read. */
  public void release() {
    map.release();
    encoded.release();
    name.release();
    bytesValue.release();
    entries.wrap(map.array(), 0, 0);
  }

  public boolean next() {
    if (!entries.hasRemaining()) {
      return false;
    }
    entries.readByte();
    moveToMessage(encoded.readDelimited(entries));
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

  public boolean isInteger() {
    return valueFieldNumber == Property.INTEGER_VALUE_FIELD_NUMBER;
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

  /** Moves to an encoded {@code Property}, or to a {@code Value}, which is one without a name. */
  public PropertyReader moveToMessage(Slice message) {
    byte[] array = encoded.wrap(message).array();

    name.wrap(array, message.offset(), 0);
    valueFieldNumber = 0;
    for (int offset = message.offset(); offset < message.end(); ) {
      int tag = array[offset++];
      if (WireFormat.getTagFieldNumber(tag) == Property.NAME_FIELD_NUMBER) {
        Varints.wrapDelimited(array, offset, name);
      } else {
        readValue(tag, array, offset);
      }
      offset = PropertyCodec.skipValue(tag, array, offset);
    }
    return this;
  }

  /**
   * Sets only the value, to a number or boolean in its wire form: a zigzag integer, the bits of a
   * double, or 0 or 1.
   */
  public void setWireValue(int fieldNumber, long wireValue) {
    valueFieldNumber = fieldNumber;
    numericValue = wireValue;
  }

  /** Returns the current number or boolean in the form that {@link #setWireValue} takes. */
  public long wireValue() {
    return numericValue;
  }

  /** Returns the number of the current value's field in a {@code Property}. */
  public int valueFieldNumber() {
    return valueFieldNumber;
  }

  /** Sets only the value, to the field at {@code offset}. */
  public void readValueField(byte[] array, int offset) {
    readValue(array[offset], array, offset + 1);
  }

  /** Returns the offset after the value field of a {@code Property} at {@code offset}. */
  public static int skipValueField(byte[] array, int offset) {
    return PropertyCodec.skipValue(array[offset], array, offset + 1);
  }

  /** Sets only the value, so that {@link #name} and {@link #encoded} may be of another property. */
  void readValue(int tag, byte[] array, int offset) {
    valueFieldNumber = WireFormat.getTagFieldNumber(tag);
    switch (WireFormat.getTagWireType(tag)) {
      case WireFormat.WIRETYPE_VARINT -> numericValue = Varints.readLong(array, offset);
      case WireFormat.WIRETYPE_FIXED64 -> numericValue = ShortRanges.getLong(array, offset);
      default -> Varints.wrapDelimited(array, offset, bytesValue);
    }
  }
}
