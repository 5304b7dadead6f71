package io.raftgraph.protocol.compact;

import static io.raftgraph.protocol.compact.CompactFormat.INT;
import static io.raftgraph.protocol.compact.CompactFormat.KIND_HEX;
import static io.raftgraph.protocol.compact.CompactFormat.KIND_NONE;
import static io.raftgraph.protocol.compact.CompactFormat.KIND_RUN;
import static io.raftgraph.protocol.compact.CompactFormat.KIND_SHIFT;
import static io.raftgraph.protocol.compact.CompactFormat.KIND_UUID;
import static io.raftgraph.protocol.compact.CompactFormat.LITERAL_COUNT_MASK;
import static io.raftgraph.protocol.compact.CompactFormat.LONG;
import static io.raftgraph.protocol.compact.CompactFormat.REPEATS_MATCH;
import static io.raftgraph.protocol.compact.CompactFormat.SHORT;
import static io.raftgraph.protocol.compact.CompactFormat.formatDigits;
import static io.raftgraph.protocol.compact.CompactFormat.getTextLength;

import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;

/** Reads the {@link CompactFormat}. Not thread-safe. */
public final class CompactDecoder {
  /** Short copies are rounded up to this size, which avoids a call and its branches. */
  static final int SHORT_COPY_BYTES = 2 * Long.BYTES;

  /** The bytes after a result that decoding may overwrite. */
  static final int PADDING_BYTES = RunDecoder.MAX_VALUE_BYTES;

  private static final ThreadLocal<RunDecoder> RUN_DECODERS =
      ThreadLocal.withInitial(RunDecoder::new);

  private byte[] output = new byte[0];

  /** Returns the array whose first bytes are the last result. */
  public byte[] getOutput() {
    return output;
  }

  /**
   * Decodes an encoding, and returns the size of the result.
   *
   * @throws MalformedDataException if the input is not a whole encoding
   */
  public int decode(byte[] input, int offset, int length) {
    WireReader reader = new WireReader(input, offset, length);
    int decodedLength = reader.readVarint32();
    if (decodedLength > CompactEncoder.MAX_INPUT_BYTES) {
      throw new MalformedDataException("a compact result declares " + decodedLength + " bytes");
    }
    if (output.length < decodedLength + PADDING_BYTES) {
      output = new byte[2 * decodedLength + PADDING_BYTES];
    }
    decodeSequences(reader, output, decodedLength);
    return decodedLength;
  }

  /** {@code target} must have {@link #PADDING_BYTES} after {@code decodedLength}. */
  static void decodeSequences(WireReader reader, byte[] target, int decodedLength) {
    byte[] input = reader.array();
    int size = 0;
    int matchLength = 0;
    int distance = 0;
    while (reader.hasRemaining()) {
      int token = reader.readByte();
      int literalCount = token & LITERAL_COUNT_MASK;
      if (literalCount == LITERAL_COUNT_MASK) {
        literalCount += reader.readVarint32();
      }
      int literalOffset = reader.skip(literalCount);
      if ((token & REPEATS_MATCH) == 0) {
        int matchOffset = reader.skip(3);
        matchLength = input[matchOffset] & 0xFF;
        distance = Short.toUnsignedInt((short) SHORT.get(input, matchOffset + 1));
      }
      int kind = token >>> KIND_SHIFT;
      int matchStart = size + literalCount;
      int matchEnd = matchStart + matchLength;
      int end = matchEnd + getTextLength(kind);
      if (end > decodedLength || distance > matchStart || distance < matchLength) {
        throw new MalformedDataException("a compact result has an invalid sequence at " + size);
      }
      copyBytes(input, literalOffset, target, size, literalCount);
      copyBytes(target, matchStart - distance, target, matchStart, matchLength);
      if (kind == KIND_RUN) {
        end = RUN_DECODERS.get().decodeRun(reader, target, matchEnd, decodedLength);
      } else if (kind != KIND_NONE) {
        unpackIdentifier(kind, reader, target, matchEnd);
      }
      size = end;
    }
    if (size != decodedLength) {
      throw new MalformedDataException(
          "a compact result has " + size + " bytes, and declares " + decodedLength);
    }
  }

  /** May overwrite up to {@link #SHORT_COPY_BYTES} from {@code to} on. */
  static void copyBytes(byte[] source, int from, byte[] target, int to, int length) {
    if (length <= SHORT_COPY_BYTES && from + SHORT_COPY_BYTES <= source.length) {
      long first = (long) LONG.get(source, from);
      long second = (long) LONG.get(source, from + Long.BYTES);
      LONG.set(target, to, first);
      LONG.set(target, to + Long.BYTES, second);
    } else {
      System.arraycopy(source, from, target, to, length);
    }
  }

  static void unpackIdentifier(int kind, WireReader reader, byte[] target, int start) {
    long first = reader.readLong();
    LONG.set(target, start, formatDigits(first));
    if (kind == KIND_HEX) {
      LONG.set(target, start + Long.BYTES, formatDigits(first >>> 4));
    } else if (kind == KIND_UUID) {
      long second = reader.readLong();
      setGroups(target, start + 8, formatDigits(first >>> 4));
      setGroups(target, start + 18, formatDigits(second));
      LONG.set(target, start + 28, formatDigits(second >>> 4));
    } else {
      throw new MalformedDataException("a compact result has the unknown identifier kind " + kind);
    }
  }

  /** Writes two groups of a hyphen and four digits. */
  private static void setGroups(byte[] target, int start, long digits) {
    target[start] = '-';
    INT.set(target, start + 1, (int) digits);
    target[start + 5] = '-';
    INT.set(target, start + 6, (int) (digits >>> Integer.SIZE));
  }
}
