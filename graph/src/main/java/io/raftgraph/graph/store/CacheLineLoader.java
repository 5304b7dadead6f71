package io.raftgraph.graph.store;

import io.raftgraph.storage.file.MappingFaults;
import org.agrona.UnsafeApi;

/**
 * Collects ranges of native memory and reads their cache lines in tight loops, so that the misses
 * overlap. The memory must stay allocated until {@link #loadAddresses} returns.
 */
public final class CacheLineLoader {
  private static final int CACHE_LINE_BYTES = 64;

  /** Pairs of start and end address. */
  private final long[] ranges = new long[256];

  private int rangesLength;
  private boolean hasMappedRanges;

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private int loadedSum;

  /** Does nothing if {@code start} is NULL. */
  void addRange(long start, int length) {
    if (rangesLength == ranges.length) {
      loadRanges();
    }
    if (start != OffHeapArena.NULL && length > 0) {
      ranges[rangesLength++] = start;
      ranges[rangesLength++] = start + length;
    }
  }

  void addSnapshotSlot(Snapshot snapshot, int vertexHash) {
    snapshot.content.addRange(
        VertexTable.getHomeSlotOffset(snapshot, vertexHash),
        2 * snapshot.vertexSlotBytes + Long.BYTES,
        this);
  }

  void addSnapshotHeader(Snapshot snapshot, int vertexHash) {
    snapshot.content.addRange(
        VertexTable.guessHeaderOffset(snapshot, vertexHash), VertexHeader.FIRST_READ_BYTES, this);
  }

  /** Declares that ranges up to the next {@link #loadAddresses} may be in a mapped file. */
  void expectMappedRanges() {
    hasMappedRanges = true;
  }

  void loadAddresses() {
    loadRanges();
    hasMappedRanges = false;
  }

  private void loadRanges() {
    try {
      readCacheLines();
      if (hasMappedRanges) {
        MappingFaults.throwPendingFault();
      }
    } catch (InternalError _) {
      // The read that uses the range reports the damage.
      rangesLength = 0;
    }
  }

  private void readCacheLines() {
    long[] bounds = ranges;
    int length = rangesLength;
    int sum = 0;
    // The ends of all ranges come first, so that the page table walks overlap too.
    for (int index = 0; index < length; index += 2) {
      sum += UnsafeApi.getByte(bounds[index]) + UnsafeApi.getByte(bounds[index + 1] - 1);
    }
    for (int index = 0; index < length; index += 2) {
      long end = bounds[index + 1];
      for (long address = bounds[index] + CACHE_LINE_BYTES;
          address < end;
          address += CACHE_LINE_BYTES) {
        sum += UnsafeApi.getByte(address);
      }
    }
    loadedSum = sum;
    rangesLength = 0;
  }
}
