package io.raftgraph.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.UUID;

/**
 * The text of a 64-bit key. Texts sort as the unsigned values do. A format that has room for more
 * than 64 bits fills it with a hash of the value, which parsing verifies.
 */
public enum KeyFormat {
  HEXADECIMAL(Keys.LENGTH),
  /** A UUID of version 4. */
  UUID(36),
  /** {@code pi_} and 24 letters or digits. */
  PAYMENT_ID(27);

  private static final VarHandle BIG_ENDIAN_INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle BIG_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final SeededHash FILLERS = new SeededHash(0, "key filler");
  private static final byte[] PAYMENT_PREFIX = "pi_".getBytes(UTF_8);
  private static final byte[] BASE62_DIGITS =
      "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz".getBytes(UTF_8);
  private static final byte[] BASE62_VALUES = new byte[256];
  private static final int PAYMENT_FILLER_OFFSET = 14;
  private static final long LOW_NIBBLES = 0x0f0f0f0f0f0f0f0fL;

  static {
    for (byte value = 0; value < BASE62_DIGITS.length; value++) {
      BASE62_VALUES[BASE62_DIGITS[value]] = value;
    }
  }

  private final int length;

  KeyFormat(int length) {
    this.length = length;
  }

  public int getLength() {
    return length;
  }

  public String formatKey(long key) {
    byte[] text = new byte[length];
    writeKey(key, text, 0);
    return new String(text, UTF_8);
  }

  public void writeKey(long key, byte[] target, int offset) {
    switch (this) {
      case HEXADECIMAL -> Keys.writeKey(key, target, offset);
      case UUID -> writeUuid(key, target, offset);
      case PAYMENT_ID -> writePaymentId(key, target, offset);
    }
  }

  /** Returns the value of a key in any format, or 0 for a text that no format writes. */
  public static long parseKey(byte[] source, int offset, int length) {
    if (length == HEXADECIMAL.length) {
      return Keys.parseKey(source, offset);
    } else if (length == UUID.length) {
      return parseUuid(source, offset);
    }
    return length == PAYMENT_ID.length ? parsePaymentId(source, offset) : 0;
  }

  private static long getUuidHighBits(long key) {
    return (key & ~0xffffL) | 0x4000 | ((key >>> 4) & 0xfff);
  }

  private static long getUuidLowBits(long key) {
    return Long.MIN_VALUE | ((key & 15) << 58) | (FILLERS.getLong(key) >>> 6);
  }

  private static void writeUuid(long key, byte[] target, int offset) {
    long high = getUuidHighBits(key);
    long low = getUuidLowBits(key);
    BIG_ENDIAN_LONG.set(target, offset, formatEightDigits(high >>> 32));
    writeGroups(formatEightDigits(high), target, offset + 8);
    writeGroups(formatEightDigits(low >>> 32), target, offset + 18);
    BIG_ENDIAN_LONG.set(target, offset + 28, formatEightDigits(low));
  }

  /** A risk check's answer has about 120 of these, so it works on eight digits at a time. */
  private static long parseUuid(byte[] source, int offset) {
    long first = (long) BIG_ENDIAN_LONG.get(source, offset);
    long second = readGroups(source, offset + 8);
    long third = readGroups(source, offset + 18);
    long fourth = (long) BIG_ENDIAN_LONG.get(source, offset + 28);
    long high = packDigits(first) << 32 | packDigits(second);
    long low = packDigits(third) << 32 | packDigits(fourth);
    long key = (high & ~0xffffL) | ((high & 0xfff) << 4) | ((low >>> 58) & 15);
    long difference =
        (high ^ getUuidHighBits(key))
            | (low ^ getUuidLowBits(key))
            | (first ^ formatNibbles(parseNibbles(first)))
            | (second ^ formatNibbles(parseNibbles(second)))
            | (third ^ formatNibbles(parseNibbles(third)))
            | (fourth ^ formatNibbles(parseNibbles(fourth)));
    return difference == 0 ? key : 0;
  }

  private static long packDigits(long digits) {
    return Long.compress(parseNibbles(digits), LOW_NIBBLES);
  }

  /** Replaces each digit by its value, and any other byte by an arbitrary value below 16. */
  private static long parseNibbles(long digits) {
    return ((digits & LOW_NIBBLES) + 9 * ((digits >>> 6) & 0x0101010101010101L)) & LOW_NIBBLES;
  }

  /** Writes eight {@code digits} as {@code -0123-4567}. */
  private static void writeGroups(long digits, byte[] target, int offset) {
    target[offset] = '-';
    BIG_ENDIAN_INT.set(target, offset + 1, (int) (digits >>> 32));
    target[offset + 5] = '-';
    BIG_ENDIAN_INT.set(target, offset + 6, (int) digits);
  }

  /** Inverts {@link #writeGroups}. Returns 0, which has no digit, if a dash is missing. */
  private static long readGroups(byte[] source, int offset) {
    return source[offset] == '-' && source[offset + 5] == '-'
        ? ((long) (int) BIG_ENDIAN_INT.get(source, offset + 1) << 32)
            | Integer.toUnsignedLong((int) BIG_ENDIAN_INT.get(source, offset + 6))
        : 0;
  }

  /** Returns the hexadecimal digits of the lower half of {@code bits}, one in each byte. */
  private static long formatEightDigits(long bits) {
    return formatNibbles(Long.expand(bits, LOW_NIBBLES));
  }

  private static long formatNibbles(long value) {
    return value
        + 0x3030303030303030L
        + ('a' - '9' - 1) * (((value + 0x0606060606060606L) >>> 4) & 0x0101010101010101L);
  }

  private static void writePaymentId(long key, byte[] target, int offset) {
    System.arraycopy(PAYMENT_PREFIX, 0, target, offset, PAYMENT_PREFIX.length);
    long value = key;
    for (int index = PAYMENT_FILLER_OFFSET - 1; index >= PAYMENT_PREFIX.length; index--) {
      target[offset + index] = BASE62_DIGITS[(int) Long.remainderUnsigned(value, 62)];
      value = Long.divideUnsigned(value, 62);
    }
    long filler = FILLERS.getLong(key);
    for (int index = PAYMENT_FILLER_OFFSET; index < PAYMENT_ID.length; index++, filler *= 62) {
      target[offset + index] = getLeadingDigit(filler);
    }
  }

  private static long parsePaymentId(byte[] source, int offset) {
    long key = 0;
    for (int index = PAYMENT_PREFIX.length; index < PAYMENT_FILLER_OFFSET; index++) {
      key = 62 * key + BASE62_VALUES[source[offset + index] & 0xff];
    }
    boolean isValid =
        source[offset] == PAYMENT_PREFIX[0]
            && source[offset + 1] == PAYMENT_PREFIX[1]
            && source[offset + 2] == PAYMENT_PREFIX[2];
    long filler = FILLERS.getLong(key);
    for (int index = PAYMENT_FILLER_OFFSET; index < PAYMENT_ID.length; index++, filler *= 62) {
      isValid &= source[offset + index] == getLeadingDigit(filler);
    }
    return isValid ? key : 0;
  }

  /** Reads {@code fraction} as a number from 0 to 1. */
  private static byte getLeadingDigit(long fraction) {
    return BASE62_DIGITS[(int) Math.unsignedMultiplyHigh(fraction, 62)];
  }
}
