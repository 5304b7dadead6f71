package io.raftgraph.graph.store;

import java.nio.ByteOrder;
import java.util.Arrays;
import org.agrona.UnsafeApi;

/**
 * Copies and compares byte ranges with word accesses. Keys, names and values are mostly 32 bytes or
 * shorter, and at that size the call overhead of the JDK's routines exceeds their work. A {@code
 * VarHandle} would do, but the compiler stops inlining its many layers in large methods.
 */
public final class ShortRanges {
  static final int MAX_BYTES = 2 * Long.BYTES;
  static final long ARRAY_BASE = UnsafeApi.arrayBaseOffset(byte[].class);

  static {
    if (!ByteOrder.nativeOrder().equals(ByteOrder.LITTLE_ENDIAN)) {
      throw new UnsupportedOperationException("the graph store needs a little-endian processor");
    }
  }

  private ShortRanges() {}

  public static int getInt(byte[] array, int offset) {
    return UnsafeApi.getInt(array, getCheckedOffset(array, offset, Integer.BYTES));
  }

  static void setInt(byte[] array, int offset, int value) {
    UnsafeApi.putInt(array, getCheckedOffset(array, offset, Integer.BYTES), value);
  }

  public static long getLong(byte[] array, int offset) {
    return UnsafeApi.getLong(array, getCheckedOffset(array, offset, Long.BYTES));
  }

  /** Like {@link #getLong}, but bytes after the end of {@code array} are 0. */
  static long getPaddedLong(byte[] array, int offset) {
    return offset <= array.length - Long.BYTES ? getLong(array, offset) : getTail(array, offset);
  }

  public static void setLong(byte[] array, int offset, long value) {
    UnsafeApi.putLong(array, getCheckedOffset(array, offset, Long.BYTES), value);
  }

  /**
   * Copies a range to the end of the content of {@code target}, and returns the offset after it.
   * May overwrite up to {@link #MAX_BYTES} further bytes.
   */
  public static int appendRange(
      byte[] source, int offset, int length, byte[] target, int targetOffset) {
    int spareBytes =
        Math.min(source.length - offset, target.length - targetOffset) - MAX_BYTES - length;
    if ((offset | targetOffset | length | spareBytes) >= 0 && length <= 4 * MAX_BYTES) {
      return copyUnchecked(source, offset, length, target, targetOffset);
    }
    System.arraycopy(source, offset, target, targetOffset, length);
    return targetOffset + length;
  }

  /**
   * Like {@link #appendRange}, if both arrays are known to have {@link #MAX_BYTES} after the range.
   */
  static int copyUnchecked(byte[] source, int offset, int length, byte[] target, int targetOffset) {
    copyTwoWords(source, offset, target, targetOffset);
    if (length > 2 * MAX_BYTES) {
      System.arraycopy(source, offset, target, targetOffset, length);
    } else if (length > MAX_BYTES) {
      copyTwoWords(source, offset + MAX_BYTES, target, targetOffset + MAX_BYTES);
    }
    return targetOffset + length;
  }

  /** Returns a hash of a range. No file format depends on it. */
  public static int hashRange(byte[] array, int offset, int length) {
    if (length < Integer.BYTES || length > MAX_BYTES) {
      return (int) Slice.hash64(array, offset, length);
    }
    long start = getCheckedOffset(array, offset, length);
    long first = getFirstWord(array, start, length) ^ 0x9E3779B97F4A7C15L;
    long last = getLastWord(array, start, length) ^ 0xC2B2AE3D27D4EB4FL;
    return Long.hashCode(Math.multiplyHigh(first, last) ^ (first * last));
  }

  static boolean areEqual(byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
    if (length < Integer.BYTES || length > MAX_BYTES) {
      return Arrays.equals(
          left, leftOffset, leftOffset + length, right, rightOffset, rightOffset + length);
    }
    long leftStart = getCheckedOffset(left, leftOffset, length);
    long rightStart = getCheckedOffset(right, rightOffset, length);
    return getFirstWord(left, leftStart, length) == getFirstWord(right, rightStart, length)
        && getLastWord(left, leftStart, length) == getLastWord(right, rightStart, length);
  }

  private static long getTail(byte[] array, int offset) {
    long word = 0;
    for (int index = array.length - 1; index >= offset; index--) {
      word = (word << Byte.SIZE) | (array[index] & 0xFF);
    }
    return word;
  }

  private static void copyTwoWords(byte[] source, int offset, byte[] target, int targetOffset) {
    long first = UnsafeApi.getLong(source, ARRAY_BASE + offset);
    long second = UnsafeApi.getLong(source, ARRAY_BASE + offset + Long.BYTES);
    UnsafeApi.putLong(target, ARRAY_BASE + targetOffset, first);
    UnsafeApi.putLong(target, ARRAY_BASE + targetOffset + Long.BYTES, second);
  }

  /** The first and the last word together cover a range of 4 to 16 bytes. */
  private static long getFirstWord(byte[] array, long start, int length) {
    return length < Long.BYTES ? UnsafeApi.getInt(array, start) : UnsafeApi.getLong(array, start);
  }

  private static long getLastWord(byte[] array, long start, int length) {
    return length < Long.BYTES
        ? UnsafeApi.getInt(array, start + length - Integer.BYTES)
        : UnsafeApi.getLong(array, start + length - Long.BYTES);
  }

  private static long getCheckedOffset(byte[] array, int offset, int length) {
    if (offset < 0 || offset > array.length - length) {
      throw new IndexOutOfBoundsException(offset);
    }
    return ARRAY_BASE + offset;
  }
}
