package io.raftgraph.graph.store;

import java.io.IOException;
import java.util.function.IntToLongFunction;

/**
 * Arrays of unsigned integers of equal bit width in a snapshot. Elements are little-endian and
 * adjacent, and the last byte is padded with zeros. The width is 1 to 56; reads also support 64.
 */
final class PackedArrays {
  private PackedArrays() {}

  /** Returns the smallest width that holds {@code maxValue}. */
  static int getBitLength(long maxValue) {
    return Long.SIZE - Long.numberOfLeadingZeros(maxValue);
  }

  static long getSizeBytes(int elementCount, int widthBits) {
    return ((long) elementCount * widthBits + Byte.SIZE - 1) / Byte.SIZE;
  }

  /** Returns the offset of the byte in which element {@code index} starts. */
  static long getElementOffset(long arrayOffset, int index, int widthBits) {
    return arrayOffset + (long) index * widthBits / Byte.SIZE;
  }

  /** Reads a whole word, so at least 7 bytes of {@code content} must follow the array. */
  static long readElement(
      SnapshotContent content, SnapshotWindow window, long arrayOffset, int index, int widthBits) {
    long word = window.readLong(content, getElementOffset(arrayOffset, index, widthBits));
    return (word >>> ((long) index * widthBits % Byte.SIZE)) & (-1L >>> (Long.SIZE - widthBits));
  }

  /** Writes {@code elementCount} elements, each of which must fit in {@code widthBits}. */
  static void writeArray(
      int elementCount, int widthBits, IntToLongFunction elements, SnapshotOutput output)
      throws IOException {
    long word = 0;
    int usedBits = 0;
    for (int index = 0; index < elementCount; index++) {
      long element = elements.applyAsLong(index);
      word |= element << usedBits;
      usedBits += widthBits;
      if (usedBits >= Long.SIZE) {
        output.buffer.writeLong(word);
        output.flushIfFull();
        usedBits -= Long.SIZE;
        word = element >>> (widthBits - usedBits);
      }
    }
    for (int shift = 0; shift < usedBits; shift += Byte.SIZE) {
      output.buffer.writeByte((int) (word >>> shift));
    }
  }
}
