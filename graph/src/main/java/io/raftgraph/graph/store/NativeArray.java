package io.raftgraph.graph.store;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * A growable array of either ints or longs outside the heap, for the parts of a snapshot that grow
 * with the graph while it is written. The garbage collector frees it. Not thread-safe.
 */
final class NativeArray {
  private static final long MIN_CAPACITY_BYTES = 4 << 10;

  private MemorySegment segment = MemorySegment.NULL;

  int getInt(int index) {
    return segment.getAtIndex(ValueLayout.JAVA_INT, index);
  }

  long getLong(int index) {
    return segment.getAtIndex(ValueLayout.JAVA_LONG, index);
  }

  void setInt(int index, int value) {
    ensureCapacity((index + 1L) * Integer.BYTES);
    segment.setAtIndex(ValueLayout.JAVA_INT, index, value);
  }

  void setLong(int index, long value) {
    ensureCapacity((index + 1L) * Long.BYTES);
    segment.setAtIndex(ValueLayout.JAVA_LONG, index, value);
  }

  /** Sets the first {@code count} ints to 0. */
  void clearInts(int count) {
    ensureCapacity((long) count * Integer.BYTES);
    segment.asSlice(0, (long) count * Integer.BYTES).fill((byte) 0);
  }

  void ensureCapacity(long byteCount) {
    if (byteCount > segment.byteSize()) {
      long capacity = Math.max(byteCount, Math.max(MIN_CAPACITY_BYTES, segment.byteSize() * 3 / 2));
      segment = Arena.ofAuto().allocate(capacity, Long.BYTES).copyFrom(segment);
    }
  }
}
