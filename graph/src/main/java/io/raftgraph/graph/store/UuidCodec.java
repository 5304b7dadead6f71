package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.ShortRanges.ARRAY_BASE;

import org.agrona.UnsafeApi;

/**
 * Converts between the 36 characters of a UUID, whose letters have one case, and its 16 bytes. The
 * bytes are in the order of the digits, so UUIDs of one case sort alike in both forms.
 */
final class UuidCodec {
  static final int TEXT_LENGTH = 36;
  static final int STORED_BYTES = 16;

  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long DIGIT_MASK = 0xF * LOW_BITS;

  /** The bit set of the indexes of the hyphens. */
  private static final long HYPHENS = (1L << 8) | (1L << 13) | (1L << 18) | (1L << 23);

  private UuidCodec() {}

  /**
   * Returns false unless the text at {@code offset} is a UUID whose digit 10 is {@code letterA}.
   */
  static boolean tryPack(byte[] text, int offset, char letterA, byte[] target, int targetOffset) {
    for (long hyphens = HYPHENS; hyphens != 0; hyphens &= hyphens - 1) {
      if (text[offset + Long.numberOfTrailingZeros(hyphens)] != '-') {
        return false;
      }
    }
    return tryPackDigits(ShortRanges.getLong(text, offset), letterA, target, targetOffset)
        && tryPackDigits(readTwoGroups(text, offset + 9), letterA, target, targetOffset + 4)
        && tryPackDigits(readTwoGroups(text, offset + 19), letterA, target, targetOffset + 8)
        && tryPackDigits(
            ShortRanges.getLong(text, offset + 28), letterA, target, targetOffset + 12);
  }

  /** Writes the text of the UUID at {@code offset}. Does not check the bounds of the arrays. */
  static void unpack(byte[] array, int offset, char letterA, byte[] target, int targetOffset) {
    long start = ARRAY_BASE + targetOffset;
    UnsafeApi.putLong(target, start, unpackDigits(array, offset, letterA));
    writeTwoGroups(unpackDigits(array, offset + 4, letterA), target, start + 8);
    writeTwoGroups(unpackDigits(array, offset + 8, letterA), target, start + 18);
    UnsafeApi.putLong(target, start + 28, unpackDigits(array, offset + 12, letterA));
  }

  /** Returns the character {@code index} of the text of the UUID at {@code offset}. */
  static int getCharacter(byte[] array, int offset, char letterA, int index) {
    if ((HYPHENS & (1L << index)) != 0) {
      return '-';
    }
    int digitIndex = index - Long.bitCount(HYPHENS & ((1L << index) - 1));
    int digit = (array[offset + digitIndex / 2] >> (digitIndex % 2 == 0 ? 4 : 0)) & 0xF;
    return (int) toCharacters(digit, letterA) & 0xFF;
  }

  /** Maps each byte of {@code digits} from 0-15 to its hexadecimal character. */
  static long toCharacters(long digits, char letterA) {
    long isLetter = ((digits + 6 * LOW_BITS) >>> 4) & LOW_BITS;
    return digits + '0' * LOW_BITS + (letterA - '9' - 1) * isLetter;
  }

  /** The inverse of {@link #toCharacters}. The result is arbitrary for other characters. */
  static long toDigits(long characters) {
    return (characters + 9 * ((characters >>> 6) & LOW_BITS)) & DIGIT_MASK;
  }

  private static boolean tryPackDigits(long characters, char letterA, byte[] target, int offset) {
    long digits = toDigits(characters);
    int packed = (int) Long.compress(Long.reverseBytes(digits), DIGIT_MASK);
    ShortRanges.setInt(target, offset, Integer.reverseBytes(packed));
    return toCharacters(digits, letterA) == characters;
  }

  private static long unpackDigits(byte[] array, int offset, char letterA) {
    int packed = Integer.reverseBytes(UnsafeApi.getInt(array, ARRAY_BASE + offset));
    return toCharacters(Long.reverseBytes(Long.expand(packed, DIGIT_MASK)), letterA);
  }

  /** Returns the four digits at {@code offset}, and the four after the next hyphen. */
  private static long readTwoGroups(byte[] text, int offset) {
    return Integer.toUnsignedLong(ShortRanges.getInt(text, offset))
        | ((long) ShortRanges.getInt(text, offset + 5) << Integer.SIZE);
  }

  /** Writes two groups of a hyphen and four digits, and overwrites three further bytes. */
  private static void writeTwoGroups(long characters, byte[] target, long start) {
    UnsafeApi.putLong(target, start, '-' | (characters << Byte.SIZE));
    UnsafeApi.putLong(target, start + 5, '-' | ((characters >>> Integer.SIZE) << Byte.SIZE));
  }
}
