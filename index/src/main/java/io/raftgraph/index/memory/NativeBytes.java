package io.raftgraph.index.memory;

import io.raftgraph.protocol.wire.WireWriter;
import java.util.Objects;
import org.agrona.UnsafeApi;

/** Copies between native memory and arrays. Only the array ranges are checked. */
public final class NativeBytes {
  public static final int CACHE_LINE_BYTES = 64;

  /** This many bytes may be read at any address inside an object of an {@link ObjectArena}. */
  public static final int READABLE_BYTES = 4 * Long.BYTES;

  private static final long BYTE_ARRAY_BASE = UnsafeApi.arrayBaseOffset(byte[].class);

  private NativeBytes() {}

  public static void clearRange(long address, long byteCount) {
    UnsafeApi.setMemory(address, byteCount, (byte) 0);
  }

  /** Appends {@code length} bytes of an object of an {@link ObjectArena} to {@code output}. */
  public static void appendRange(long address, int length, WireWriter output) {
    int start = output.reserve(length + Long.BYTES);
    output.truncate(start + length);
    byte[] target = output.array();
    long offset = BYTE_ARRAY_BASE + start;
    if (length > 2 * CACHE_LINE_BYTES) {
      UnsafeApi.copyMemory(null, address, target, offset, length);
      return;
    }
    // For a short range, the call would take longer than the copy.
    for (int word = 0; word < length; word += Long.BYTES) {
      UnsafeApi.putLong(target, offset + word, UnsafeApi.getLong(address + word));
    }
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

  /** Like {@link #loadCacheLines}, for the lines of the first {@code count} {@code addresses}. */
  public static int loadAddresses(long[] addresses, int count) {
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum += UnsafeApi.getByte(addresses[index]);
    }
    return sum;
  }
}
