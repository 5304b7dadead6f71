package io.raftgraph.graph.store;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/** A reusable cursor over an encoded {@code PropertyMap} that has no unknown fields. */
public final class PropertyReader {
  private final WireReader entries = new WireReader();

  private final Slice map = new Slice();
  private final Slice encoded = new Slice();
  private final Slice name = new Slice();
  private final Slice bytesValue = new Slice();
  private final Slice storedValue = new Slice();
  private final WireWriter messageBuffer = new WireWriter(0);
  private boolean hasMessage;
  private int storedTag;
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
    if (!hasMessage) {
      name.writeField(messageBuffer.clear(), Property.NAME_FIELD_NUMBER);
      storedValue.writeTo(messageBuffer.writeByte(storedTag));
      encoded.wrap(messageBuffer);
    }
    return encoded;
  }

  void moveToMessage(Slice message) {
    byte[] array = encoded.wrap(message).array();
    hasMessage = true;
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
  }

  /**
   * Moves to the value of a stored property. The caller sets {@link #name}, which is not adjacent.
   */
  void moveToValue(int tag, byte[] array, int offset, int length) {
    hasMessage = false;
    storedTag = tag;
    storedValue.wrap(array, offset, length);
    readValue(tag, array, offset);
  }

  private void readValue(int tag, byte[] array, int offset) {
    valueFieldNumber = WireFormat.getTagFieldNumber(tag);
    switch (WireFormat.getTagWireType(tag)) {
      case WireFormat.WIRETYPE_VARINT -> numericValue = Varints.readLong(array, offset);
      case WireFormat.WIRETYPE_FIXED64 -> numericValue = ShortRanges.getLong(array, offset);
      default -> Varints.wrapDelimited(array, offset, bytesValue);
    }
  }
}
