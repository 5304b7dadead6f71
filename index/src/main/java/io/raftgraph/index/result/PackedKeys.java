package io.raftgraph.index.result;

import static io.raftgraph.protocol.compact.CompactFormat.KIND_HEX;
import static io.raftgraph.protocol.compact.CompactFormat.KIND_NONE;
import static io.raftgraph.protocol.compact.CompactFormat.KIND_UUID;

import io.raftgraph.graph.store.KeyCodec;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.protocol.compact.CompactFormat;
import io.raftgraph.protocol.wire.WireWriter;

/** Converts keys of {@link KeyCodec} to the identifiers of the {@link CompactFormat}. */
public final class PackedKeys {
  private static final long DIGIT_MASK = 0x0F0F0F0F0F0F0F0FL;

  private PackedKeys() {}

  /** Returns the kind of identifier of a stored key with {@code header}. */
  public static int getKind(int header) {
    if (header == KeyCodec.UUID_HEADER) {
      return KIND_UUID;
    }
    return header == KeyCodec.HEXADECIMAL_WORD_HEADER ? KIND_HEX : KIND_NONE;
  }

  /**
   * Writes an identifier at {@code offset}, and returns its size.
   *
   * @param first with {@code second}, the words after the header of the stored key
   */
  public static int setIdentifier(byte[] array, int offset, int kind, long first, long second) {
    if (kind == KIND_UUID) {
      ShortRanges.setLong(array, offset + Long.BYTES, convertUuidHalf(second));
      ShortRanges.setLong(array, offset, convertUuidHalf(first));
      return 2 * Long.BYTES;
    }
    ShortRanges.setLong(array, offset, convertDigits(first));
    return Long.BYTES;
  }

  /**
   * Appends a stored key of up to 127 bytes to a record, with the byte that names its form. Two
   * words must follow it in {@code source}.
   */
  public static void writeRecordKey(byte[] source, int offset, WireWriter record) {
    int header = Byte.toUnsignedInt(source[offset]);
    int kind = getKind(header);
    if (kind != KIND_NONE) {
      int start = record.reserve(1 + 2 * Long.BYTES) + 1;
      long first = ShortRanges.getLong(source, offset + 1);
      long second = ShortRanges.getLong(source, offset + 1 + Long.BYTES);
      record.array()[start - 1] = (byte) (CompactFormat.KEY_IDENTIFIER + kind);
      record.truncate(start + setIdentifier(record.array(), start, kind, first, second));
    } else if (header >= CompactFormat.KEY_BASE64 && header < CompactFormat.KEY_IDENTIFIER) {
      // Both formats have the same headers and digits for this alphabet.
      record.writeRaw(source, offset, KeyCodec.skipKey(source, offset) - offset);
    } else {
      KeyCodec.writeKey(source, offset, record.writeByte(KeyCodec.getLength(source, offset)));
    }
  }

  /** A stored UUID has the earlier digit of each byte in the high bits. */
  private static long convertUuidHalf(long bytes) {
    return convertDigits((bytes & DIGIT_MASK) << 4 | (bytes >>> 4 & DIGIT_MASK));
  }

  /** Moves the first 8 of 16 digits to the low bits of the bytes, and the others to the high. */
  private static long convertDigits(long digits) {
    return Long.expand(digits, DIGIT_MASK) | Long.expand(digits >>> Integer.SIZE, ~DIGIT_MASK);
  }
}
