package io.raftgraph.index.result;

import static io.raftgraph.protocol.compact.CompactFormat.KIND_HEX;
import static io.raftgraph.protocol.compact.CompactFormat.KIND_NONE;
import static io.raftgraph.protocol.compact.CompactFormat.KIND_UUID;

import io.raftgraph.graph.store.KeyCodec;
import io.raftgraph.protocol.compact.CompactFormat;

/** Converts keys of {@link KeyCodec} to the identifiers of the {@link CompactFormat}. */
public final class PackedKeys {
  public static final int MAX_TEXT_BYTES = CompactFormat.getTextLength(KIND_UUID);

  private static final long DIGIT_MASK = 0x0F0F0F0F0F0F0F0FL;

  private PackedKeys() {}

  /** Returns the kind of identifier of a stored key with {@code header}. */
  public static int getKind(int header) {
    if (header == KeyCodec.UUID_HEADER) {
      return KIND_UUID;
    }
    return header == KeyCodec.HEXADECIMAL_WORD_HEADER ? KIND_HEX : KIND_NONE;
  }

  /** A stored UUID has the earlier digit of each byte in the high bits. */
  static long convertUuidHalf(long bytes) {
    return convertDigits((bytes & DIGIT_MASK) << 4 | (bytes >>> 4 & DIGIT_MASK));
  }

  /** Moves the first 8 of 16 digits to the low bits of the bytes, and the others to the high. */
  static long convertDigits(long digits) {
    return Long.expand(digits, DIGIT_MASK) | Long.expand(digits >>> Integer.SIZE, ~DIGIT_MASK);
  }
}
