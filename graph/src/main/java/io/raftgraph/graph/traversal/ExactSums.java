package io.raftgraph.graph.traversal;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * Adds integers and doubles without rounding, so that a sum does not depend on the order of its
 * terms. Each sum is {@link #SLOT_COUNT} elements of the caller's array, which start at 0.
 *
 * <p>The first four are a two's complement fixed-point number, least significant first, with 128
 * bits on each side of the binary point. The last is 1 once a double was added. Doubles that do not
 * fit, which are below 1e-22 or above 9e18 in magnitude, are added in {@link #wideSums}.
 */
final class ExactSums {
  static final int SLOT_COUNT = 5;

  private static final int WORD_COUNT = 4;
  private static final int FRACTION_WORD_COUNT = 2;
  private static final int FRACTION_BITS = FRACTION_WORD_COUNT * Long.SIZE;
  private static final int STORED_SIGNIFICAND_BITS = Double.PRECISION - 1;

  /** The heap size of an entry of {@link #wideSums} with the most digits. */
  private static final int WIDE_SUM_BYTES = 768;

  private static final BigDecimal UNIT = new BigDecimal(Math.scalb(1.0, -FRACTION_BITS));

  /** By the first slot of the sum. */
  private final Map<Integer, BigDecimal> wideSums = new HashMap<>();

  static boolean isDouble(long[] state, int slot) {
    return state[slot + WORD_COUNT] != 0;
  }

  static void addInteger(long[] state, int slot, long value) {
    int low = slot + FRACTION_WORD_COUNT;
    state[low] += value;
    state[low + 1] += (value >> 63) + (Long.compareUnsigned(state[low], value) < 0 ? 1 : 0);
  }

  /** Returns whether a sum of integers fits 64 bits. */
  static boolean fitsLong(long[] state, int slot) {
    return state[slot + WORD_COUNT - 1] == getLong(state, slot) >> 63;
  }

  static long getLong(long[] state, int slot) {
    return state[slot + FRACTION_WORD_COUNT];
  }

  void clear() {
    wideSums.clear();
  }

  long getMemoryBytes() {
    return (long) wideSums.size() * WIDE_SUM_BYTES;
  }

  /** Adds the finite {@code value}. */
  void addDouble(long[] state, int slot, double value) {
    state[slot + WORD_COUNT] = 1;
    int exponent = Math.getExponent(value);
    int lowestBit = exponent - STORED_SIGNIFICAND_BITS + FRACTION_BITS;
    if (lowestBit >= 0 && exponent < Long.SIZE - 1) {
      long significand = (long) Math.scalb(value, STORED_SIGNIFICAND_BITS - exponent);
      int shift = lowestBit % Long.SIZE;
      int index = slot + lowestBit / Long.SIZE;
      long carry = addWord(state, index++, significand << shift, 0);
      carry = addWord(state, index++, (significand >> 1) >> (Long.SIZE - 1 - shift), carry);
      while (index < slot + WORD_COUNT) {
        carry = addWord(state, index++, significand >> 63, carry);
      }
    } else if (value != 0) {
      wideSums.merge(slot, new BigDecimal(value), BigDecimal::add);
    }
  }

  /** Returns the double nearest to the sum, which is infinite after an overflow. */
  double getDouble(long[] state, int slot) {
    return wideSums.containsKey(slot)
        ? getExactValue(state, slot).doubleValue()
        : Math.scalb(getUnitCount(state, slot).doubleValue(), -FRACTION_BITS);
  }

  BigDecimal getExactValue(long[] state, int slot) {
    return !isDouble(state, slot) && fitsLong(state, slot)
        ? BigDecimal.valueOf(getLong(state, slot))
        : new BigDecimal(getUnitCount(state, slot))
            .multiply(UNIT)
            .add(wideSums.getOrDefault(slot, BigDecimal.ZERO));
  }

  private static BigInteger getUnitCount(long[] state, int slot) {
    ByteBuffer bytes = ByteBuffer.allocate(WORD_COUNT * Long.BYTES);
    for (int word = WORD_COUNT - 1; word >= 0; word--) {
      bytes.putLong(state[slot + word]);
    }
    return new BigInteger(bytes.array());
  }

  void writePartial(long[] state, int slot, WireWriter output) {
    for (int index = slot; index < slot + SLOT_COUNT; index++) {
      output.writeVarint(state[index]);
    }
    if (isDouble(state, slot)) {
      BigDecimal wideSum = wideSums.get(slot);
      output.writeString(wideSum == null ? "" : wideSum.toString());
    }
  }

  /** Adds the output of {@link #writePartial}. */
  void mergePartial(long[] state, int slot, WireReader partial) {
    long carry = 0;
    for (int index = slot; index < slot + WORD_COUNT; index++) {
      carry = addWord(state, index, partial.readVarint(), carry);
    }
    if (partial.readVarint() != 0) {
      state[slot + WORD_COUNT] = 1;
      String wideSum = partial.readString();
      if (!wideSum.isEmpty()) {
        wideSums.merge(slot, new BigDecimal(wideSum), BigDecimal::add);
      }
    }
  }

  /** Adds {@code word} and a {@code carry} of 0 or 1, and returns the next carry. */
  private static long addWord(long[] state, int index, long word, long carry) {
    long oldWord = state[index];
    state[index] += word + carry;
    return ((oldWord & word) | ((oldWord | word) & ~state[index])) >>> 63;
  }
}
