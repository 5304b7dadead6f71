package io.raftgraph.index.result;

import static io.raftgraph.protocol.compact.CompactFormat.KIND_HEX;
import static io.raftgraph.protocol.compact.CompactFormat.KIND_SHIFT;
import static io.raftgraph.protocol.compact.CompactFormat.KIND_UUID;
import static io.raftgraph.protocol.compact.CompactFormat.LITERAL_COUNT_MASK;
import static io.raftgraph.protocol.compact.CompactFormat.MAX_DISTANCE;
import static io.raftgraph.protocol.compact.CompactFormat.MAX_MATCH_LENGTH;
import static io.raftgraph.protocol.compact.CompactFormat.REPEATS_MATCH;

import com.google.protobuf.CodedOutputStream;
import io.raftgraph.graph.store.KeyCodec;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.protocol.compact.CompactFormat;
import io.raftgraph.protocol.compact.CompactMessage;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Writes one message at a time in the {@link CompactFormat}, without its plain form and without a
 * search. The caller appends plain bytes to {@link #getLiterals}, and names the parts that may have
 * occurred before. Until it names one while this is enabled, the buffer is the plain message.
 */
public final class CompactWriter {
  private static final int SLOT_BITS = 6;
  private static final int WORDS_PER_SLOT = 3;
  private static final long HASH_FACTOR = 0x9E3779B97F4A7C15L;
  private static final long DIGIT_MASK = 0x0F0F0F0F0F0F0F0FL;

  /** The token, the length of the literals, a match, and room for writing whole words. */
  private static final int MAX_OVERHEAD_BYTES = 3 * Long.BYTES;

  private static final int NO_TOKEN = -1;

  private final WireWriter output;

  /** By the hash of a part: its descriptor, its value, and its last position. */
  private final long[] parts = new long[WORDS_PER_SLOT << SLOT_BITS];

  /** Positions rise across messages, so that the parts of earlier ones are too distant to match. */
  private long startPosition = MAX_DISTANCE + 1;

  /** What turns the offset of a literal after the last sequence into its position. */
  private long positionDelta = startPosition;

  private int literalStart;

  /** The offset of the last sequence's token if it has no identifier yet. */
  private int tokenOffset = NO_TOKEN;

  /** The distance times 256 plus the length. */
  private int previousMatch;

  private boolean isEnabled;

  public CompactWriter(WireWriter output) {
    this.output = output;
  }

  /** Starts the next message, and disables this writer. */
  public void clear() {
    startPosition = getPosition() + MAX_DISTANCE + 1;
    positionDelta = startPosition;
    output.clear();
    literalStart = 0;
    tokenOffset = NO_TOKEN;
    previousMatch = 0;
    isEnabled = false;
  }

  /**
   * While disabled, all bytes are literals. Only the literals since it was last enabled keep their
   * offsets, so a delimited field of {@link WireWriter} can be open only while it is disabled.
   */
  public void setEnabled(boolean enabled) {
    isEnabled = enabled;
  }

  public WireWriter getLiterals() {
    return output;
  }

  public int getDecodedLength() {
    return (int) (getPosition() - startPosition);
  }

  /**
   * Appends a part that has occurred before, or returns false. The caller must then append its
   * {@code length} bytes as literals.
   *
   * @param descriptor together with {@code value}, determines the bytes within this message
   */
  public boolean tryRepeatPart(long descriptor, long value, int length) {
    if (!isEnabled || length > MAX_MATCH_LENGTH) {
      return false;
    }
    long hash = (descriptor * HASH_FACTOR + value) * HASH_FACTOR;
    int slot = WORDS_PER_SLOT * (int) (hash >>> (Long.SIZE - SLOT_BITS));
    long[] table = parts;
    long position = getPosition();
    long distance = position - table[slot + 2];
    table[slot + 2] = position;
    if (table[slot] != descriptor || table[slot + 1] != value || distance > MAX_DISTANCE) {
      table[slot] = descriptor;
      table[slot + 1] = value;
      return false;
    }
    endSequence((int) distance << Byte.SIZE | length);
    return true;
  }

  /** Appends the text of the key that {@link KeyCodec} has stored at {@code offset}. */
  public void writeKey(byte[] array, int offset) {
    int header = array[offset];
    if (isEnabled && header == KeyCodec.UUID_HEADER) {
      long first = packUuidHalf(ShortRanges.getLong(array, offset + 1));
      long second = packUuidHalf(ShortRanges.getLong(array, offset + 1 + Long.BYTES));
      int start = reserveIdentifier(KIND_UUID, 2 * Long.BYTES);
      ShortRanges.setLong(output.array(), start, first);
      ShortRanges.setLong(output.array(), start + Long.BYTES, second);
    } else if (isEnabled && header == KeyCodec.HEXADECIMAL_WORD_HEADER) {
      long packed = interleaveDigits(ShortRanges.getLong(array, offset + 1));
      int start = reserveIdentifier(KIND_HEX, Long.BYTES);
      ShortRanges.setLong(output.array(), start, packed);
    } else {
      KeyCodec.writeKey(array, offset, output);
    }
  }

  /** Ends the message. Returns null if {@link #getLiterals} has all of it as plain bytes. */
  public @Nullable CompactMessage finishMessage() {
    if (literalStart == 0) {
      return null;
    }
    endSequence(0);
    return new CompactMessage(output.array(), output.size(), getDecodedLength());
  }

  private long getPosition() {
    return positionDelta + output.size();
  }

  /** A stored UUID has the earlier digit of each byte in the high bits. */
  private static long packUuidHalf(long bytes) {
    return interleaveDigits((bytes & DIGIT_MASK) << 4 | (bytes >>> 4 & DIGIT_MASK));
  }

  /** Moves the first 8 of 16 digits to the low bits of the bytes, and the others to the high. */
  private static long interleaveDigits(long digits) {
    return Long.expand(digits, DIGIT_MASK) | Long.expand(digits >>> Integer.SIZE, ~DIGIT_MASK);
  }

  /** Returns the offset of the identifier's {@code byteCount} bytes. */
  private int reserveIdentifier(int kind, int byteCount) {
    if (tokenOffset == NO_TOKEN || output.size() > literalStart) {
      endSequence(0);
    }
    int start = output.reserve(byteCount);
    output.array()[tokenOffset] |= (byte) (kind << KIND_SHIFT);
    tokenOffset = NO_TOKEN;
    literalStart = start + byteCount;
    positionDelta += CompactFormat.getTextLength(kind) - byteCount;
    return start;
  }

  /** Inserts a token before the pending literals, and appends {@code match}, which may be 0. */
  private void endSequence(int match) {
    int start = literalStart;
    int literalEnd = output.reserve(MAX_OVERHEAD_BYTES);
    int literalCount = literalEnd - start;
    byte[] array = output.array();
    int end = literalEnd + 1;
    if (literalCount <= Long.BYTES) {
      ShortRanges.setLong(array, start + 1, ShortRanges.getLong(array, start));
    } else {
      end += moveLongLiterals(array, start, literalCount);
    }
    boolean repeatsMatch = match == previousMatch;
    array[start] =
        (byte) ((repeatsMatch ? REPEATS_MATCH : 0) | Math.min(literalCount, LITERAL_COUNT_MASK));
    ShortRanges.setLong(array, end, match);
    end += repeatsMatch ? 0 : 3;
    output.truncate(end);
    positionDelta += (match & MAX_MATCH_LENGTH) - (end - literalEnd);
    previousMatch = match;
    tokenOffset = start;
    literalStart = end;
  }

  /** Makes room for the token, and returns the size of the count that follows it. */
  private static int moveLongLiterals(byte[] array, int start, int literalCount) {
    int excessCount = literalCount - LITERAL_COUNT_MASK;
    int countBytes = excessCount < 0 ? 0 : CodedOutputStream.computeUInt32SizeNoTag(excessCount);
    System.arraycopy(array, start, array, start + 1 + countBytes, literalCount);
    if (countBytes > 0) {
      WireWriter.setVarint(array, start + 1, excessCount);
    }
    return countBytes;
  }
}
