package io.raftgraph.graph.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Copies and compares byte ranges with word accesses. Keys, names and values are mostly 16 bytes or
 * shorter, and at that size the call overhead of the JDK's routines exceeds their work.
 */
final class ShortRanges {
  static final int MAX_BYTES = 2 * Long.BYTES;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private ShortRanges() {}

  static int getInt(byte[] array, int offset) {
    return (int) INT.get(array, offset);
  }

  static void setInt(byte[] array, int offset, int value) {
    INT.set(array, offset, value);
  }

  static long getLong(byte[] array, int offset) {
    return (long) LONG.get(array, offset);
  }

  /**
   * Copies a range to the end of the content of {@code target}, and returns the offset after it.
   * May overwrite up to {@link #MAX_BYTES} bytes from {@code targetOffset} on.
   */
  static int appendRange(byte[] source, int offset, int length, byte[] target, int targetOffset) {
    if (length <= MAX_BYTES
        && offset <= source.length - MAX_BYTES
        && targetOffset <= target.length - MAX_BYTES) {
      LONG.set(target, targetOffset, getLong(source, offset));
      LONG.set(target, targetOffset + Long.BYTES, getLong(source, offset + Long.BYTES));
    } else {
      System.arraycopy(source, offset, target, targetOffset, length);
    }
    return targetOffset + length;
  }

/** Returns a hash of a range. No file format depends on it. */
static int hashRange(byte[] array, int offset, int length) {
if (length < Integer.BYTES || length > MAX_BYTES) { return (int) Slice.hash64(array, offset, length); }
boolean hasLongs = length >= Long.BYTES;
long first = hasLongs ? getLong(array, offset) : getInt(array, offset);
long last = hasLongs ? getLong(array, offset + length - Long.BYTES) : getInt(array, offset + length - Integer.BYTES);
first ^= 0x9E3779B97F4A7C15L;
last ^= 0xC2B2AE3D27D4EB4FL;
return Long.hashCode(Math.multiplyHigh(first, last) ^ (first * last)); }

  static boolean areEqual(byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
    if (length < Integer.BYTES || length > MAX_BYTES) {
      return Arrays.equals(
          left, leftOffset, leftOffset + length, right, rightOffset, rightOffset + length);
    }
    if (length < Long.BYTES) {
      int last = length - Integer.BYTES;
      return (int) INT.get(left, leftOffset) == (int) INT.get(right, rightOffset)
          && (int) INT.get(left, leftOffset + last) == (int) INT.get(right, rightOffset + last);
    }
    int last = length - Long.BYTES;
    return getLong(left, leftOffset) == getLong(right, rightOffset)
        && getLong(left, leftOffset + last) == getLong(right, rightOffset + last);
  }
}
