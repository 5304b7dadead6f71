package io.raftgraph.graph.store;

import io.raftgraph.storage.file.MappingFaults;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * Collects ranges of native memory and reads their cache lines in tight loops, so that the misses
 * overlap. The memory must stay allocated until {@link #loadAddresses} returns.
 */
public final class CacheLineLoader {
  private static final int CACHE_LINE_BYTES = 64;

  /** Bounds the page faults after the node has noticed that pages are evicted. */
  private static final int LINES_PER_CHECK = 8;

  private final long[] lines = new long[1024];
  private int lineCount;

  /** One of the files that the ranges may be in. */
  private @Nullable SnapshotFile mappedFile;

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

  /** Declares that ranges up to the next {@link #loadAddresses} may be in {@code file}. */
  void expectMappedRanges(SnapshotFile file) {
    // Storing a reference costs a barrier.
    if (mappedFile == null) {
      mappedFile = file;
    }
  }

  void loadAddresses() {
    loadRanges();
    mappedFile = null;
  }

  private void loadRanges() {
    try {
      readCacheLines();
      if (mappedFile != null) {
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
    SnapshotFile file = mappedFile;
    for (int index = 0; index < count; index++) {
      if (index % LINES_PER_CHECK == 0 && file != null && file.isPartiallyCached()) {
        break;
      }
      sum += UnsafeApi.getByte(addresses[index]);
    }
    loadedSum = sum;
    lineCount = 0;
  }
}
