package io.raftgraph.graph.store;

import java.util.Objects;

/** Stateless varint access by offset, for comparators that several threads share. */
final class Varints {
  private Varints() {}

  static int readInt(byte[] array, int offset) {
    int first = array[offset];
    return first >= 0 ? first : (int) readLong(array, offset) & Integer.MAX_VALUE;
  }

  static long readLong(byte[] array, int offset) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = array[offset++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  /** Returns the offset after the varint at {@code offset}. */
  static int skip(byte[] array, int offset) {
    while (array[offset] < 0) {
      offset++;
    }
    return offset + 1;
  }

  /** Returns the offset after the length-prefixed bytes at {@code offset}. */
  static int skipDelimited(byte[] array, int offset) {
    return skip(array, offset) + readInt(array, offset);
  }

  /** Points {@code result} at the length-prefixed bytes at {@code offset}, and returns it. */
  static Slice wrapDelimited(byte[] array, int offset, Slice result) {
    int length = readInt(array, offset);
    int start = Objects.checkFromIndexSize(skip(array, offset), length, array.length);
    return result.wrap(array, start, length);
  }
}
