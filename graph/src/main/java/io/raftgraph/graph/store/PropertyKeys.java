package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;

/**
 * Encodes property values as the keys of a property index. Values that a filter finds equal have
 * equal keys, and the unsigned byte order of keys follows that of numbers and of strings. Unequal
 * values may share a key, so a lookup must check each row.
 */
public final class PropertyKeys {
  /** A longer string is represented by this many bytes and its hash. */
  private static final int MAX_STRING_BYTES = 128;

  /** From this magnitude on, several integers round to one double. */
  private static final double MIN_INEXACT_MAGNITUDE = 0x1p53;

  // The first byte of a key.
  private static final byte NUMBER = 1;
  private static final byte STRING = 2;
  private static final byte BOOLEAN = 3;
  private static final byte LIST = 4;

  private PropertyKeys() {}

  /** Returns the key of the current value of {@code value}. */
  public static Slice createKey(PropertyReader value) {
    return Slice.of(writeKey(value, new WireWriter(32)).toByteArray());
  }

  /** Returns the smallest key that is greater than {@code key}. */
  public static Slice createSuccessor(Slice key) {
    return Slice.of(Arrays.copyOf(key.toByteArray(), key.length() + 1));
  }

  /** Returns an inclusive bound of the keys of the values above a number or a string. */
  public static Slice createLowerBound(PropertyReader value, boolean includesValue) {
    Slice key = createKey(value);
    if (isLongString(value)) {
      return key.wrap(key.array(), 0, 1 + MAX_STRING_BYTES);
    }
    return includesValue || isInexactNumber(value) ? key : createSuccessor(key);
  }

  /** Returns an exclusive bound of the keys of the values below a number or a string. */
  public static Slice createUpperBound(PropertyReader value, boolean includesValue) {
    Slice key = createKey(value);
    if (isLongString(value)) {
      Arrays.fill(key.array(), 1 + MAX_STRING_BYTES, key.length(), (byte) 0xFF);
      return createSuccessor(key);
    }
    return includesValue || isInexactNumber(value) ? createSuccessor(key) : key;
  }

  /** Returns an inclusive lower bound of the keys of all values comparable with {@code value}. */
  public static Slice createKindStart(PropertyReader value) {
    return Slice.of(new byte[] {getKind(value)});
  }

  /** Returns an exclusive upper bound of the keys of all values comparable with {@code value}. */
  public static Slice createKindEnd(PropertyReader value) {
    return Slice.of(new byte[] {(byte) (getKind(value) + 1)});
  }

  static WireWriter writeKey(PropertyReader value, WireWriter output) {
    byte kind = getKind(value);
    output.writeByte(kind);
    switch (kind) {
      case NUMBER -> {
        // Adding 0.0 turns -0.0 into 0.0.
        long bits = Double.doubleToRawLongBits(toDouble(value) + 0.0);
        writeBigEndian(bits < 0 ? ~bits : bits | Long.MIN_VALUE, output);
      }
      case STRING -> {
        Slice text = value.bytesValue();
        output.writeRaw(text.array(), text.offset(), Math.min(text.length(), MAX_STRING_BYTES));
        if (isLongString(value)) {
          writeBigEndian(text.hash64(), output);
        }
      }
      case BOOLEAN -> output.writeBoolean(value.booleanValue());
      default -> writeBigEndian(value.bytesValue().hash64(), output);
    }
    return output;
  }

  private static byte getKind(PropertyReader value) {
    return switch (value.kind()) {
      case INTEGER_VALUE, DOUBLE_VALUE -> NUMBER;
      case STRING_VALUE -> STRING;
      case BOOLEAN_VALUE -> BOOLEAN;
      default -> LIST;
    };
  }

  private static boolean isLongString(PropertyReader value) {
    return getKind(value) == STRING && value.bytesValue().length() > MAX_STRING_BYTES;
  }

  private static boolean isInexactNumber(PropertyReader value) {
    return getKind(value) == NUMBER && Math.abs(toDouble(value)) >= MIN_INEXACT_MAGNITUDE;
  }

  private static double toDouble(PropertyReader number) {
    return number.isInteger() ? (double) number.integerValue() : number.doubleValue();
  }

  private static void writeBigEndian(long value, WireWriter output) {
    for (int shift = Long.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      output.writeByte((byte) (value >>> shift));
    }
  }
}
