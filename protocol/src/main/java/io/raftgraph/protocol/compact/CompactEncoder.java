package io.raftgraph.protocol.compact;

import static io.raftgraph.protocol.compact.CompactFormat.HEX_LENGTH;
import static io.raftgraph.protocol.compact.CompactFormat.INT;
import static io.raftgraph.protocol.compact.CompactFormat.KIND_HEX;
import static io.raftgraph.protocol.compact.CompactFormat.KIND_NONE;
import static io.raftgraph.protocol.compact.CompactFormat.KIND_SHIFT;
import static io.raftgraph.protocol.compact.CompactFormat.KIND_UUID;
import static io.raftgraph.protocol.compact.CompactFormat.LITERAL_COUNT_MASK;
import static io.raftgraph.protocol.compact.CompactFormat.LONG;
import static io.raftgraph.protocol.compact.CompactFormat.MAX_MATCH_LENGTH;
import static io.raftgraph.protocol.compact.CompactFormat.REPEATS_MATCH;
import static io.raftgraph.protocol.compact.CompactFormat.UUID_LENGTH;
import static io.raftgraph.protocol.compact.CompactFormat.formatDigits;
import static io.raftgraph.protocol.compact.CompactFormat.getTextLength;
import static io.raftgraph.protocol.compact.CompactFormat.parseDigits;

import com.google.protobuf.WireFormat;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;

/**
 * Writes the {@link CompactFormat}. Any input is encoded losslessly; its protobuf structure only
 * tells where a search is worthwhile. Not thread-safe.
 */
public final class CompactEncoder {
  /** Positions and distances have 16 bits. */
  public static final int MAX_INPUT_BYTES = 65_535;

  private static final long STOP_BITS = 0x8080808080808080L;
  private static final int WIRE_TYPE_MASK = 7;
  private static final int HASH_BITS = 9;
  private static final long HASH_FACTOR = 0x9E3779B97F4A7C15L;

  /** Lets the search read whole words and identifiers without checking the end of the input. */
  private static final int TAIL_BYTES = UUID_LENGTH + 1;

  /** By the hash of a field's first 8 bytes: its last position in the input. */
  private final char[] positions = new char[1 << HASH_BITS];

  private byte[] output = new byte[0];
  private int outputSize;
  private int literalStart;

  /** The distance times 256 plus the length. */
  private int previousMatch;

  private long firstPackedWord;
  private long secondPackedWord;

  /** Encodes at most {@link #MAX_INPUT_BYTES}. The result is valid until the next call. */
  public CompactMessage encode(byte[] input, int offset, int length) {
    if (length > MAX_INPUT_BYTES) {
      throw new IllegalArgumentException("length " + length + " exceeds " + MAX_INPUT_BYTES);
    }
    // A sequence adds at most 4 bytes to its input, and consumes at least 2.
    if (output.length < 3 * length + 64) {
      output = new byte[3 * length + 64];
    }
    outputSize = 0;
    previousMatch = 0;
    Arrays.fill(positions, (char) 0);
    literalStart = offset;
    int searchEnd = offset + length - TAIL_BYTES;
    for (int position = offset; position < searchEnd; ) {
      long word = getLong(input, position);
      int slot = (int) ((word * HASH_FACTOR) >>> (Long.SIZE - HASH_BITS));
      int distance = position - offset - positions[slot];
      positions[slot] = (char) (position - offset);
      int matchEnd =
          distance >= Long.BYTES && getLong(input, position - distance) == word
              ? findMatchEnd(input, position, distance, searchEnd)
              : position;
      position = encodeFields(input, position, matchEnd, distance, searchEnd);
    }
    writeSequence(input, offset + length, offset + length, 0, KIND_NONE);
    return new CompactMessage(output, outputSize, length);
  }

  /**
   * Encodes the match from {@code start} to {@code matchEnd}, which may be empty, and the field in
   * which it ends. Returns the start of the next field.
   */
  private int encodeFields(byte[] input, int start, int matchEnd, int distance, int searchEnd) {
    int fieldStart;
    int nextField = start;
    do {
      fieldStart = nextField;
      nextField = findNextField(input, fieldStart, matchEnd);
    } while (nextField <= matchEnd && nextField < searchEnd);
    int valueStart = fieldStart + 2;
    boolean hasMatch = matchEnd > start;
    if (hasMatch && matchEnd < valueStart && fieldStart > start) {
      // The field differs in its tag or length, and may match an older one.
      writeSequence(input, start, fieldStart, distance, KIND_NONE);
      return fieldStart;
    }
    int kind = valueStart <= searchEnd ? packIdentifier(input, valueStart) : KIND_NONE;
    if (kind != KIND_NONE) {
      writeSequence(input, hasMatch ? start : valueStart, valueStart, distance, kind);
      return literalStart;
    }
    if (hasMatch) {
      writeSequence(input, start, matchEnd, distance, KIND_NONE);
    }
    return Math.max(nextField, matchEnd);
  }

  /**
   * Returns the end of the field at {@code start}, or the start of its value if that looks like a
   * message that extends beyond {@code matchEnd}. A wrong guess only costs compression.
   */
  private static int findNextField(byte[] input, int start, int matchEnd) {
    long word = getLong(input, start);
    // A tag of one byte, and a varint.
    int valueStart = start + 2 + (Long.numberOfTrailingZeros(~(word >>> 8) & STOP_BITS) >>> 3);
    if ((word & WIRE_TYPE_MASK) != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
      return valueStart;
    }
    if (valueStart > start + 2) {
      int length = ((int) (word >>> 8) & 0x7F) | ((int) (word >>> 9) & 0x3F80);
      return valueStart + length > matchEnd ? valueStart : valueStart + length;
    }
    int end = valueStart + ((int) (word >>> 8) & 0x7F);
    // The tags of fields 1 to 3 are control characters, with which few strings begin.
    boolean isMessage = (word & 0xE00000) == 0;
    return isMessage && end > matchEnd && end > valueStart + Long.BYTES ? valueStart : end;
  }

  /** Extends a match of 8 bytes. */
  private static int findMatchEnd(byte[] input, int start, int distance, int searchEnd) {
    int limit = start + Math.min(distance, MAX_MATCH_LENGTH);
    int end = start + Long.BYTES;
    for (; end < limit && end < searchEnd; end += Long.BYTES) {
      long difference = getLong(input, end) ^ getLong(input, end - distance);
      if (difference != 0) {
        end += Long.numberOfTrailingZeros(difference) >>> 3;
        break;
      }
    }
    return Math.min(end, limit);
  }

  /** Packs the identifier that follows its length byte at {@code start}, and returns its kind. */
  private int packIdentifier(byte[] input, int start) {
    int length = input[start - 1];
    if (length == UUID_LENGTH) {
      return packUuid(input, start) ? KIND_UUID : KIND_NONE;
    }
    return length == HEX_LENGTH && packHex(input, start) ? KIND_HEX : KIND_NONE;
  }

  private boolean packUuid(byte[] input, int start) {
    long first = getLong(input, start);
    long second = getInts(input, start + 9, start + 14);
    long third = getInts(input, start + 19, start + 24);
    long fourth = getLong(input, start + 28);
    firstPackedWord = packDigits(first, second);
    secondPackedWord = packDigits(third, fourth);
    return input[start + 8] == '-'
        && input[start + 13] == '-'
        && input[start + 18] == '-'
        && input[start + 23] == '-'
        && isReversible(firstPackedWord, first, second)
        && isReversible(secondPackedWord, third, fourth);
  }

  private boolean packHex(byte[] input, int start) {
    long first = getLong(input, start);
    long second = getLong(input, start + Long.BYTES);
    firstPackedWord = packDigits(first, second);
    return isReversible(firstPackedWord, first, second);
  }

  private static long packDigits(long low, long high) {
    return parseDigits(low) | parseDigits(high) << 4;
  }

  private static boolean isReversible(long packed, long low, long high) {
    return ((formatDigits(packed) ^ low) | (formatDigits(packed >>> 4) ^ high)) == 0;
  }

  /** Writes the literals before {@code matchStart}, a match, and the last packed identifier. */
  private void writeSequence(byte[] input, int matchStart, int matchEnd, int distance, int kind) {
    byte[] target = output;
    int size = outputSize;
    int literalCount = matchStart - literalStart;
    int match = matchEnd == matchStart ? 0 : distance << 8 | (matchEnd - matchStart);
    target[size++] =
        (byte)
            (kind << KIND_SHIFT
                | (match == previousMatch ? REPEATS_MATCH : 0)
                | Math.min(literalCount, LITERAL_COUNT_MASK));
    if (literalCount >= LITERAL_COUNT_MASK) {
      size = WireWriter.setVarint(target, size, literalCount - LITERAL_COUNT_MASK);
    }
    if (literalCount <= Long.BYTES && literalStart + Long.BYTES <= input.length) {
      LONG.set(target, size, getLong(input, literalStart));
    } else {
      System.arraycopy(input, literalStart, target, size, literalCount);
    }
    size += literalCount;
    if (match != previousMatch) {
      INT.set(target, size, match);
      size += 3;
      previousMatch = match;
    }
    LONG.set(target, size, firstPackedWord);
    LONG.set(target, size + Long.BYTES, secondPackedWord);
    outputSize = size + (kind == KIND_UUID ? 2 * Long.BYTES : kind == KIND_HEX ? Long.BYTES : 0);
    literalStart = matchEnd + getTextLength(kind);
  }

  private static long getLong(byte[] input, int offset) {
    return (long) LONG.get(input, offset);
  }

  private static long getInts(byte[] input, int lowOffset, int highOffset) {
    return Integer.toUnsignedLong((int) INT.get(input, lowOffset))
        | (long) (int) INT.get(input, highOffset) << Integer.SIZE;
  }
}
