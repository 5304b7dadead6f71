package io.raftgraph.protocol.compact;

import io.raftgraph.protocol.wire.WireWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The format that {@link CompactEncoder} writes. It is LZ77 plus packed identifiers, whose random
 * hexadecimal digits are most of a result and which back references cannot shorten.
 *
 * <pre>
 * encoding  = decodedLength:varint sequence*
 * sequence  = token:u8 [literalCount - 31:varint] literals [length:u8 distance:u16] [identifier]
 * token     = identifierKind:2 repeatsMatch:1 min(literalCount, 31):5, from the highest bit
 * </pre>
 *
 * A sequence appends its literals, then {@code length} bytes that begin {@code distance} bytes
 * earlier, then its identifier. With {@code repeatsMatch}, length and distance are those of the
 * previous sequence. The length may be 0, and the distance is never below it.
 *
 * <p>A client that accepts runs may get one in place of an identifier:
 *
 * <pre>
 * run       = element:6 keyKind:2 distance:u16 count:u8 record*
 * key       = identifier, if keyKind is not KIND_NONE
 *           | length:u8 bytes | (127 + length):u8 digits:6* | (192 + kind):u8 identifier
 * </pre>
 *
 * Each record appends a copy of the template, which is the field that begins {@code distance} bytes
 * before the run. It replaces these values, which it holds in the order of the template:
 *
 * <ul>
 *   <li>the key of a vertex, of an edge, and of the edge's end that is not its owner, as a key;
 *   <li>each property's value and the version, as in protobuf but without their tags;
 *   <li>an edge's timestamp and each field of a shard read, as the zigzag varint of its difference
 *       from the previous record, or from 0 in the first.
 * </ul>
 *
 * A record has at most 16 values, each of up to 127 bytes. The lengths around them follow from
 * their sizes, and must take as many bytes as in the template, at most two.
 */
public final class CompactFormat {
  public static final int LITERAL_COUNT_MASK = 31;
  public static final int REPEATS_MATCH = 1 << 5;
  public static final int KIND_SHIFT = 6;
  public static final int MAX_MATCH_LENGTH = 255;
  public static final int MAX_DISTANCE = 65_535;

  public static final int KIND_NONE = 0;

  /** A lowercase UUID in its usual text form, packed into 16 bytes. */
  public static final int KIND_UUID = 1;

  /** 16 lowercase hexadecimal digits, packed into 8 bytes. */
  public static final int KIND_HEX = 2;

  public static final int KIND_RUN = 3;
  public static final int MAX_RECORD_COUNT = 255;
  public static final int ELEMENT_SHIFT = 2;
  public static final int ELEMENT_VERTEX = 0;

  /** An edge whose source is that of the template. */
  public static final int ELEMENT_OUT_EDGE = 1;

  /** An edge whose target is that of the template. */
  public static final int ELEMENT_IN_EDGE = 2;

  public static final int ELEMENT_SHARD_READ = 3;

  /** The first byte of a key of one character of {@code [-0-9A-Z_a-z]}, numbered in that order. */
  public static final int KEY_BASE64 = 128;

  /** Plus a kind: the first byte of a key that is an identifier. */
  public static final int KEY_IDENTIFIER = 192;

  static final int UUID_LENGTH = 36;
  static final int HEX_LENGTH = 16;

  static final VarHandle SHORT = createView(short[].class);
  static final VarHandle INT = createView(int[].class);
  static final VarHandle LONG = createView(long[].class);

  private static final long ONES = 0x0101010101010101L;
  private static final long LOW_NIBBLES = 0x0F * ONES;

  private CompactFormat() {}

  /** Returns the decoded length of an identifier of {@code kind}. */
  public static int getTextLength(int kind) {
    return kind == KIND_UUID ? UUID_LENGTH : kind == KIND_HEX ? HEX_LENGTH : 0;
  }

  /** Appends a sequence of only literals, after which the sequences of any message may follow. */
  public static void writeLiterals(byte[] literals, int offset, int length, WireWriter output) {
    output.writeByte(Math.min(length, LITERAL_COUNT_MASK));
    if (length >= LITERAL_COUNT_MASK) {
      output.writeVarint(length - LITERAL_COUNT_MASK);
    }
    output.writeRaw(literals, offset, length).writeByte(0).writeByte(0).writeByte(0);
  }

  /** Returns the value of each byte as a digit. Invalid digits get arbitrary values below 16. */
  static long parseDigits(long digits) {
    return ((digits & LOW_NIBBLES) + 9 * ((digits >>> 6) & ONES)) & LOW_NIBBLES;
  }

  /** Returns the lowercase hexadecimal digit for the low nibble of each byte. */
  static long formatDigits(long nibbles) {
    long values = nibbles & LOW_NIBBLES;
    return values + '0' * ONES + ('a' - '0' - 10) * (((values + 6 * ONES) >>> 4) & ONES);
  }

  private static VarHandle createView(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.LITTLE_ENDIAN);
  }
}
