package io.raftgraph.graph.store;

import io.raftgraph.storage.file.MappingFaults;
import org.agrona.UnsafeApi;

/**
 * Collects ranges of native memory and reads their cache lines in tight loops, so that the misses
 * overlap. The memory must stay allocated until {@link #loadAddresses} returns.
 */
public final class CacheLineLoader {
  private static final int CACHE_LINE_BYTES = 64;

  private final long[] lines = new long[1024];
  private int lineCount;
  private boolean hasMappedRanges;

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private int loadedSum;

  /** Does nothing if {@code start} is NULL. */
  void addRange(long start, int length) {
    if (start == OffHeapArena.NULL || length <= 0) {
      return;
    }
    for (long line = start & -CACHE_LINE_BYTES; line < start + length; line += CACHE_LINE_BYTES) {
      if (lineCount == lines.length) {
        loadRanges();
      }
      lines[lineCount++] = line;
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
      lineCount = 0;
    }
  }

  private void readCacheLines() {
    long[] addresses = lines;
    int count = lineCount;
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum += UnsafeApi.getByte(addresses[index]);
    }
    loadedSum = sum;
    lineCount = 0;
  }
}
