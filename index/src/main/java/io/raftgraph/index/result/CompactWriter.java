package io.raftgraph.index.result;

import static io.raftgraph.protocol.compact.CompactFormat.ELEMENT_SHIFT;
import static io.raftgraph.protocol.compact.CompactFormat.KIND_NONE;
import static io.raftgraph.protocol.compact.CompactFormat.KIND_RUN;
import static io.raftgraph.protocol.compact.CompactFormat.KIND_SHIFT;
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
 * occurred before. Until it is first enabled, the buffer is the plain message.
 *
 * <p>Loops use the methods that take and return the end of the content, after {@link
 * #beginSequences}. They then truncate the literals to that end.
 */
public final class CompactWriter {
  private static final int SLOT_BITS = 7;
  private static final int WORDS_PER_SLOT = 3;
  private static final long HASH_FACTOR = 0x9E3779B97F4A7C15L;

  /** The count of the literals, a match, an identifier and the next token, in whole words. */
  private static final int MAX_SEQUENCE_BYTES = 4 * Long.BYTES;

  private final WireWriter output;

  /** By the hash of a part: its descriptor, its value, and its last position. */
  private final long[] parts = new long[WORDS_PER_SLOT << SLOT_BITS];

  /** Positions rise across messages, so that the parts of earlier ones are too distant to match. */
  private long startPosition = MAX_DISTANCE + 1;

  /** What turns the offset of a literal of the open sequence into its position. */
  private long positionDelta = startPosition;

  /** The offset after the open sequence's unwritten token, or 0 while the message is plain. */
  private int literalStart;

  /** The offset of the previous sequence's token, or -1 if that cannot take an identifier. */
  private int previousToken = -1;

  /** The distance times 256 plus the length. */
  private int previousMatch;

  /** The offset of the number of records in the last run. */
  private int recordCountOffset;

  private boolean isEnabled;

  public CompactWriter(WireWriter output) {
    this.output = output;
  }

  /** Starts the next message, and disables this writer. */
  public void clear() {
    startPosition = positionDelta + output.size() + MAX_DISTANCE + 1;
    positionDelta = startPosition;
    output.clear();
    literalStart = 0;
    previousToken = -1;
    previousMatch = 0;
    isEnabled = false;
  }

  /**
   * While disabled, all bytes are literals, and keep their offsets. A delimited field of {@link
   * WireWriter} can therefore be open only then.
   */
  public void setEnabled(boolean enabled) {
    isEnabled = enabled;
    if (enabled && literalStart == 0) {
      insertFirstToken();
    }
  }

  public boolean isEnabled() {
    return isEnabled;
  }

  /** Returns whether this writer has been enabled since the message began. */
  public boolean isCompact() {
    return literalStart != 0;
  }

  public WireWriter getLiterals() {
    return output;
  }

  public int getDecodedLength() {
    return (int) (positionDelta + output.size() - startPosition);
  }

  /**
   * Appends a part that has occurred before, or returns false. The caller must then append its
   * {@code length} bytes as literals.
   *
   * @param descriptor together with {@code value}, determines the bytes within this message
   */
  public boolean tryRepeatPart(long descriptor, long value, int length) {
    WireWriter literals = output;
    int end = literals.size();
    int distance = isEnabled && length <= MAX_MATCH_LENGTH ? findPart(end, descriptor, value) : 0;
    if (distance != 0) {
      literals.reserve(MAX_SEQUENCE_BYTES);
      literals.truncate(endSequence(literals.array(), end, length, distance));
    }
    return distance != 0;
  }

  /** Appends the text of a key of {@link KeyCodec}, which two words follow in {@code source}. */
  public void writeKey(byte[] source, int offset) {
    int kind = isEnabled ? PackedKeys.getKind(source[offset]) : KIND_NONE;
    if (kind == KIND_NONE) {
      KeyCodec.writeKey(source, offset, output);
      return;
    }
    int end = output.reserve(MAX_SEQUENCE_BYTES);
    byte[] array = output.array();
    if (previousToken < 0 || end > literalStart) {
      end = endSequence(array, end, 0, 0);
    }
    long first = ShortRanges.getLong(source, offset + 1);
    long second = ShortRanges.getLong(source, offset + 1 + Long.BYTES);
    output.truncate(appendIdentifier(array, end, kind, first, second));
  }

  /** Ends the message. Returns null if {@link #getLiterals} has all of it as plain bytes. */
  public @Nullable CompactMessage finishMessage() {
    if (literalStart == 0) {
      return null;
    }
    int end = output.reserve(MAX_SEQUENCE_BYTES);
    output.truncate(endSequence(output.array(), end, 0, 0));
    return new CompactMessage(output.array(), output.size() - 1, getDecodedLength());
  }

  /** Returns the array, with room for {@code byteCount} more bytes. This must be enabled. */
  public byte[] beginSequences(int byteCount) {
    output.truncate(output.reserve(byteCount + MAX_SEQUENCE_BYTES));
    return output.array();
  }

  /** Records that a part begins at {@code end}. Returns the distance to its last start, or 0. */
  public int findPart(int end, long descriptor, long value) {
    long hash = (descriptor * HASH_FACTOR + value) * HASH_FACTOR;
    int slot = WORDS_PER_SLOT * (int) (hash >>> (Long.SIZE - SLOT_BITS));
    long[] table = parts;
    long position = positionDelta + end;
    long distance = position - table[slot + 2];
    table[slot + 2] = position;
    if (table[slot] == descriptor && table[slot + 1] == value && distance <= MAX_DISTANCE) {
      return (int) distance;
    }
    table[slot] = descriptor;
    table[slot + 1] = value;
    return 0;
  }

  /** Ends the literals with a match, whose length and distance may be 0, and returns the end. */
  private int endSequence(byte[] array, int end, int length, int distance) {
    int token = literalStart - 1;
    int literalCount = end - literalStart;
    int offset = literalCount < LITERAL_COUNT_MASK ? end : insertLiteralCount(array, literalCount);
    int match = distance << Byte.SIZE | length;
    // Without a branch, which the distances of a few alternating shapes would mispredict.
    int repeatsMatch = ((match ^ previousMatch) - 1) >> (Integer.SIZE - 1);
    array[token] =
        (byte) ((repeatsMatch & REPEATS_MATCH) | Math.min(literalCount, LITERAL_COUNT_MASK));
    ShortRanges.setLong(array, offset, match);
    offset += 4 - (repeatsMatch & 3);
    positionDelta += length - (offset - end);
    previousMatch = match;
    previousToken = token;
    literalStart = offset;
    return offset;
  }

  /**
   * Adds a key to the sequence that has just ended, and returns the end.
   *
   * @param first with {@code second}, the words after the header of the stored key
   */
  private int appendIdentifier(byte[] array, int end, int kind, long first, long second) {
    array[previousToken] |= (byte) (kind << KIND_SHIFT);
    previousToken = -1;
    int byteCount = PackedKeys.setIdentifier(array, end - 1, kind, first, second);
    positionDelta += CompactFormat.getTextLength(kind) - byteCount;
    literalStart = end + byteCount;
    return end + byteCount;
  }

  /**
   * Starts a run of copies of the field {@code distance} bytes earlier, and returns the end. A
   * record begins one byte before the end, which was reserved for the next token.
   */
  public int beginRun(byte[] array, int end, int element, int keyKind, int distance) {
    int start = endSequence(array, end, 0, 0) - 1;
    array[previousToken] |= (byte) (KIND_RUN << KIND_SHIFT);
    previousToken = -1;
    ShortRanges.setLong(array, start, distance << Byte.SIZE | element << ELEMENT_SHIFT | keyKind);
    recordCountOffset = start + 3;
    positionDelta -= 4;
    literalStart += 4;
    return literalStart;
  }

  /** Like {@link #beginRun(byte[], int, int, int, int)}, for records whose keys name their form. */
  public void beginRun(int element, int distance) {
    int end = output.reserve(MAX_SEQUENCE_BYTES);
    output.truncate(beginRun(output.array(), end, element, KIND_NONE, distance));
  }

  /** Returns the buffer for the next record of the run, which nothing else may have followed. */
  public WireWriter beginRecord() {
    output.truncate(literalStart - 1);
    return output;
  }

  /** Ends the record after {@link #beginRecord}, which decodes to {@code fieldBytes}. */
  public void endRecord(int fieldBytes) {
    int recordEnd = output.reserve(1);
    endRecord(output.array(), recordEnd, fieldBytes);
  }

  /** Adds the bytes before {@code recordEnd} to the run as a record, and returns the end. */
  public int endRecord(byte[] array, int recordEnd, int fieldBytes) {
    array[recordCountOffset]++;
    positionDelta += fieldBytes - (recordEnd + 1 - literalStart);
    literalStart = recordEnd + 1;
    return recordEnd + 1;
  }

  private void insertFirstToken() {
    int literalCount = output.reserve(1);
    System.arraycopy(output.array(), 0, output.array(), 1, literalCount);
    literalStart = 1;
    positionDelta--;
  }

  /** Returns the new end of the literals. */
  private int insertLiteralCount(byte[] array, int literalCount) {
    int excessCount = literalCount - LITERAL_COUNT_MASK;
    int start = literalStart + CodedOutputStream.computeUInt32SizeNoTag(excessCount);
    System.arraycopy(array, literalStart, array, start, literalCount);
    WireWriter.setVarint(array, literalStart, excessCount);
    return start + literalCount;
  }
}
