package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.ShortRanges.ARRAY_BASE;

import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import org.agrona.UnsafeApi;

/**
 * Converts between a key and its stored form, which has only the bits that its alphabet needs:
 *
 * <pre>
 * header   content
 * 0-30     that many bytes
 * 31       delimited bytes
 * 32-47    a prefix of 0 to 15 bytes, and a lower-case UUID in 16 bytes
 * 48-63    the same with an upper-case UUID
 * 64-127   1 to 64 characters of [0-9a-f], with 4 bits each
 * 128-191  1 to 64 characters of [-0-9A-Z_a-z], with 6 bits each
 * 192-255  1 to 64 ASCII characters, with 7 bits each
 * </pre>
 *
 * A key that ends with a UUID takes that form, and any other the smallest alphabet that has its
 * characters, so equal keys have equal stored forms. Conversions work on words of eight characters,
 * with the first in the low bits.
 */
public final class KeyCodec {
  // The high two bits of a header are its alphabet. Alphabet 0 has all bytes.
  private static final int HEXADECIMAL = 1;
  private static final int BASE64 = 2;
  private static final int ASCII = 3;

  private static final int LENGTH_BITS = 6;
  private static final int MAX_PACKED_LENGTH = 1 << LENGTH_BITS;
  private static final int DELIMITED_HEADER = 31;
  private static final int LOWER_CASE_UUID = 32;
  private static final int UPPER_CASE_UUID = 48;
  private static final int MAX_PREFIX_LENGTH = 15;
  private static final long LOW_BITS = 0x0101010101010101L;

  /** The header of a lower-case UUID without a prefix. Each byte has its earlier digit on top. */
  public static final int UUID_HEADER = LOWER_CASE_UUID;

  /** The header of 16 hexadecimal digits. The earlier digits are in the lower bits. */
  public static final int HEXADECIMAL_WORD_HEADER = (HEXADECIMAL << LENGTH_BITS) + 16 - 1;

  /** By header: the size of the stored form. */
  private static final byte[] STORED_SIZES = new byte[1 << Byte.SIZE];

  /** By header: the length of the key. */
  private static final byte[] KEY_LENGTHS = new byte[1 << Byte.SIZE];

  static {
    for (int header = 0; header < STORED_SIZES.length; header++) {
      if (isUuid(header)) {
        KEY_LENGTHS[header] = (byte) (getPrefixLength(header) + UuidCodec.TEXT_LENGTH);
        STORED_SIZES[header] = (byte) (1 + getPrefixLength(header) + UuidCodec.STORED_BYTES);
      } else {
        int length = header < MAX_PACKED_LENGTH ? header : header % MAX_PACKED_LENGTH + 1;
        int bitCount = length * getCodeBits(header >>> LENGTH_BITS);
        KEY_LENGTHS[header] = (byte) length;
        STORED_SIZES[header] = (byte) (1 + Math.ceilDiv(bitCount, Byte.SIZE));
      }
    }
  }

  private KeyCodec() {}

  /** Appends the stored form of {@code key}. */
  public static void encodeKey(Slice key, WireWriter output) {
    int length = key.length();
    if (length > 0 && length <= MAX_PACKED_LENGTH) {
      int start = output.reserve(1 + length + Long.BYTES);
      int header = packKey(key, output.array(), start + 1);
      if (header != DELIMITED_HEADER) {
        output.array()[start] = (byte) header;
        output.truncate(start + STORED_SIZES[header]);
        return;
      }
      output.truncate(start);
    }
    key.writeDelimited(length < DELIMITED_HEADER ? output : output.writeByte(DELIMITED_HEADER));
  }

  /**
   * Writes the key that is stored at {@code offset} to {@code target}, and returns the offset after
   * it. Both arrays must have {@link ShortRanges#MAX_BYTES} after the key; that is not checked.
   */
  static int decodeKey(byte[] array, int offset, byte[] target, int targetOffset) {
    int header = array[offset] & 0xFF;
    int alphabet = header >>> LENGTH_BITS;
    int length = KEY_LENGTHS[header];
    if (length > ShortRanges.MAX_BYTES) {
      return isUuid(header)
          ? decodeUuid(array, offset, target, targetOffset)
          : decodeLongKey(array, offset, target, targetOffset);
    }
    unpackTwoWords(array, offset + 1, alphabet, target, targetOffset);
    return targetOffset + length;
  }

  /**
   * Points {@code result} at a copy in {@code buffer} of the key that is stored at {@code offset}.
   */
  public static Slice decodeKey(byte[] array, int offset, WireWriter buffer, Slice result) {
    buffer.clear().reserve(getLength(array, offset) + ShortRanges.MAX_BYTES);
    return result.wrap(buffer.array(), 0, decodeKey(array, offset, buffer.array(), 0));
  }

  /**
   * Appends the text of the key that is stored at {@code offset}. The array must have {@link
   * ShortRanges#MAX_BYTES} after the key.
   */
  public static void writeKey(byte[] array, int offset, WireWriter output) {
    int target = output.reserve(getLength(array, offset) + ShortRanges.MAX_BYTES);
    output.truncate(decodeKey(array, offset, output.array(), target));
  }

  /** Returns the offset after the key that is stored at {@code offset}. */
  public static int skipKey(byte[] array, int offset) {
    int header = array[offset] & 0xFF;
    return header == DELIMITED_HEADER
        ? Varints.skipDelimited(array, offset + 1)
        : offset + STORED_SIZES[header];
  }

  /** Returns the decoded size of the key that is stored at {@code offset}. */
  public static int getLength(byte[] array, int offset) {
    int header = array[offset] & 0xFF;
    return header == DELIMITED_HEADER ? Varints.readInt(array, offset + 1) : KEY_LENGTHS[header];
  }

  /** Compares two stored keys by their decoded, unsigned bytes. */
  public static int compareKeys(byte[] left, int leftOffset, byte[] right, int rightOffset) {
    int header = left[leftOffset];
    if (isUuid(header) && header == right[rightOffset]) {
      int size = STORED_SIZES[header];
      return Arrays.compareUnsigned(
          left, leftOffset, leftOffset + size, right, rightOffset, rightOffset + size);
    }
    int leftLength = getLength(left, leftOffset);
    int rightLength = getLength(right, rightOffset);
    for (int index = 0; index * Long.BYTES < Math.min(leftLength, rightLength); index++) {
      int order =
          Long.compareUnsigned(
              readSortWord(left, leftOffset, index), readSortWord(right, rightOffset, index));
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(leftLength, rightLength);
  }

  /** Returns the big-endian word {@code wordIndex} of a decoded key, padded with zeros. */
  static long readSortWord(byte[] array, int offset, int wordIndex) {
    if (isUuid(array[offset])) {
      return readUuidSortWord(array, offset, wordIndex);
    }
    int alphabet = (array[offset] & 0xFF) >>> LENGTH_BITS;
    long word =
        ShortRanges.getPaddedLong(
            array, getContentOffset(array, offset) + wordIndex * getCodeBits(alphabet));
    int remainingCount = getLength(array, offset) - wordIndex * Long.BYTES;
    return Long.reverseBytes(unpackWord(word, alphabet) & getByteMask(remainingCount));
  }

  /**
   * Writes the content of the packed form, and returns its header, or {@link #DELIMITED_HEADER}.
   */
  private static int packKey(Slice key, byte[] target, int targetOffset) {
    int prefixLength = key.length() - UuidCodec.TEXT_LENGTH;
    if (prefixLength >= 0 && prefixLength <= MAX_PREFIX_LENGTH) {
      for (int header = LOWER_CASE_UUID + prefixLength;
          isUuid(header);
          header += UPPER_CASE_UUID - LOWER_CASE_UUID) {
        if (UuidCodec.tryPack(
            key.array(),
            key.offset() + prefixLength,
            getLetterA(header),
            target,
            targetOffset + prefixLength)) {
          System.arraycopy(key.array(), key.offset(), target, targetOffset, prefixLength);
          return header;
        }
      }
    }
    for (int alphabet = HEXADECIMAL; alphabet <= ASCII; alphabet++) {
      if (tryPack(key, alphabet, target, targetOffset)) {
        return (alphabet << LENGTH_BITS) + key.length() - 1;
      }
    }
    return DELIMITED_HEADER;
  }

  private static int decodeUuid(byte[] array, int offset, byte[] target, int targetOffset) {
    int header = array[offset];
    int prefixLength = getPrefixLength(header);
    int textOffset =
        ShortRanges.copyUnchecked(array, offset + 1, prefixLength, target, targetOffset);
    UuidCodec.unpack(array, offset + 1 + prefixLength, getLetterA(header), target, textOffset);
    return textOffset + UuidCodec.TEXT_LENGTH;
  }

  private static long readUuidSortWord(byte[] array, int offset, int wordIndex) {
    int header = array[offset];
    int prefixLength = getPrefixLength(header);
    long word = 0;
    for (int index = wordIndex * Long.BYTES; index < (wordIndex + 1) * Long.BYTES; index++) {
      word <<= Byte.SIZE;
      if (index < prefixLength) {
        word |= array[offset + 1 + index] & 0xFF;
      } else if (index < KEY_LENGTHS[header]) {
        word |=
            UuidCodec.getCharacter(
                array, offset + 1 + prefixLength, getLetterA(header), index - prefixLength);
      }
    }
    return word;
  }

  private static int decodeLongKey(byte[] array, int offset, byte[] target, int targetOffset) {
    int alphabet = (array[offset] & 0xFF) >>> LENGTH_BITS;
    int length = getLength(array, offset);
    int sourceOffset = getContentOffset(array, offset);
    for (int index = 0; index < length; index += ShortRanges.MAX_BYTES) {
      unpackTwoWords(array, sourceOffset, alphabet, target, targetOffset + index);
      sourceOffset += 2 * getCodeBits(alphabet);
    }
    return targetOffset + length;
  }

  private static void unpackTwoWords(
      byte[] array, int offset, int alphabet, byte[] target, int targetOffset) {
    long first = UnsafeApi.getLong(array, ARRAY_BASE + offset);
    long second = UnsafeApi.getLong(array, ARRAY_BASE + offset + getCodeBits(alphabet));
    UnsafeApi.putLong(target, ARRAY_BASE + targetOffset, unpackWord(first, alphabet));
    UnsafeApi.putLong(target, ARRAY_BASE + targetOffset + Long.BYTES, unpackWord(second, alphabet));
  }

  /** Returns false if {@code alphabet} lacks a character of {@code key}. */
  private static boolean tryPack(Slice key, int alphabet, byte[] target, int targetOffset) {
    for (int index = 0; index < key.length(); index += Long.BYTES) {
      long characters = ShortRanges.getPaddedLong(key.array(), key.offset() + index);
      long byteMask = getByteMask(key.length() - index);
      long codeMask = getCodeMask(alphabet);
      long codes = toCodes(characters, alphabet) & codeMask & byteMask;
      if (((toCharacters(codes, alphabet) ^ characters) & byteMask) != 0) {
        return false;
      }
      ShortRanges.setLong(target, targetOffset, Long.compress(codes, codeMask));
      targetOffset += getCodeBits(alphabet);
    }
    return true;
  }

  private static long unpackWord(long packedCodes, int alphabet) {
    return toCharacters(Long.expand(packedCodes, getCodeMask(alphabet)), alphabet);
  }

  /**
   * Maps each byte to its index in {@code alphabet}, in the bits of {@link #getCodeMask}. The
   * result is arbitrary from the first byte on that is not in the alphabet.
   */
  private static long toCodes(long characters, int alphabet) {
    if (alphabet == HEXADECIMAL) {
      return UuidCodec.toDigits(characters);
    }
    return alphabet == BASE64 ? toBase64Codes(characters) : characters;
  }

  private static long toCharacters(long codes, int alphabet) {
    if (alphabet == HEXADECIMAL) {
      return UuidCodec.toCharacters(codes, 'a');
    }
    return alphabet == BASE64 ? toBase64Characters(codes) : codes;
  }

  /** Subtracts the first character modulo 64, and each gap between the alphabet's ranges. */
  private static long toBase64Codes(long characters) {
    return characters
        + (64 - '-') * LOW_BITS
        - ('0' - '-' - 1) * markAtLeast(characters, '0')
        - ('A' - '9' - 1) * markAtLeast(characters, 'A')
        - ('_' - 'Z' - 1) * markAtLeast(characters, '_')
        - ('a' - '_' - 1) * markAtLeast(characters, 'a');
  }

  private static long toBase64Characters(long codes) {
    return codes
        + '-' * LOW_BITS
        + ('0' - '-' - 1) * markAtLeast(codes, 1)
        + ('A' - '9' - 1) * markAtLeast(codes, 11)
        + ('_' - 'Z' - 1) * markAtLeast(codes, 37)
        + ('a' - '_' - 1) * markAtLeast(codes, 38);
  }

  /** Replaces each 7-bit byte of {@code word} by 1 if it is at least {@code bound}, else by 0. */
  private static long markAtLeast(long word, int bound) {
    return ((word + (0x80 - bound) * LOW_BITS) >>> 7) & LOW_BITS;
  }

  /** Returns the bits per character, which are also the bytes per word. */
  private static int getCodeBits(int alphabet) {
    return (0x7648 >>> (4 * alphabet)) & 0xF;
  }

  private static long getCodeMask(int alphabet) {
    return (LOW_BITS << getCodeBits(alphabet)) - LOW_BITS;
  }

  private static long getByteMask(int byteCount) {
    return byteCount >= Long.BYTES ? -1 : ~(-1L << (byteCount * Byte.SIZE));
  }

  private static boolean isUuid(int header) {
    return header >= LOWER_CASE_UUID && header <= UPPER_CASE_UUID + MAX_PREFIX_LENGTH;
  }

  private static int getPrefixLength(int uuidHeader) {
    return uuidHeader & MAX_PREFIX_LENGTH;
  }

  private static char getLetterA(int uuidHeader) {
    return uuidHeader < UPPER_CASE_UUID ? 'a' : 'A';
  }

  private static int getContentOffset(byte[] array, int offset) {
    return array[offset] == DELIMITED_HEADER ? Varints.skip(array, offset + 1) : offset + 1;
  }
}
