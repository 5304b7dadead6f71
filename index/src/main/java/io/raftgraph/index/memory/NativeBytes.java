package io.raftgraph.index.memory;

import io.raftgraph.protocol.wire.WireWriter;
import java.util.Objects;
import org.agrona.UnsafeApi;

/** Copies between native memory and arrays. Only the array ranges are checked. */
public final class NativeBytes {
  public static final int CACHE_LINE_BYTES = 64;

  private static final long BYTE_ARRAY_BASE = UnsafeApi.arrayBaseOffset(byte[].class);

  private NativeBytes() {}

  public static void clearRange(long address, long byteCount) {
    UnsafeApi.setMemory(address, byteCount, (byte) 0);
  }

  /** Appends {@code length} bytes at {@code address} to {@code output}. */
  public static void appendRange(long address, int length, WireWriter output) {
    int offset = output.reserve(length);
    UnsafeApi.copyMemory(null, address, output.array(), BYTE_ARRAY_BASE + offset, length);
  }

  public static void copyFromArray(byte[] source, int offset, int length, long address) {
    Objects.checkFromIndexSize(offset, length, source.length);
    UnsafeApi.copyMemory(source, BYTE_ARRAY_BASE + offset, null, address, length);
  }

  /**
   * Reads each cache line of a range, so that the misses of several ranges overlap. The caller
   * stores the result in a field; otherwise the compiler removes the loads.
   */
  public static int loadCacheLines(long address, int length) {
    int sum = UnsafeApi.getByte(address + length - 1);
    for (int offset = 0; offset < length; offset += CACHE_LINE_BYTES) {
      sum += UnsafeApi.getByte(address + offset);
    }
    return sum;
  }
}
