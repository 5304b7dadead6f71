package io.raftgraph.graph.store;

import org.agrona.UnsafeApi;

/**
 * Collects native addresses and reads them in a tight loop, so that their cache misses overlap. The
 * memory must stay allocated until {@link #loadAddresses} returns.
 */
final class CacheLineLoader {
  private static final int CACHE_LINE_BYTES = 64;

  private final long[] addresses = new long[256];
  private int addressCount;

  /** Adds one address per cache line of the range. Does nothing if {@code start} is NULL. */
  void addRange(long start, int length) {
    long end = start == OffHeapArena.NULL ? start : start + length;
    for (long address = start; address < end; address = (address | (CACHE_LINE_BYTES - 1)) + 1) {
      if (addressCount == addresses.length) {
        loadAddresses();
      }
      addresses[addressCount++] = address;
    }
  }

  void addSnapshotSlot(Snapshot snapshot, int vertexHash) {
    snapshot.content.addRange(
        VertexTable.getHomeSlotOffset(snapshot, vertexHash), 2 * VertexTable.SLOT_BYTES, this);
  }

  void addSnapshotHeader(Snapshot snapshot, int vertexHash) {
    snapshot.content.addRange(
        VertexTable.guessHeaderOffset(snapshot, vertexHash), VertexHeader.FIRST_READ_BYTES, this);
  }

  void loadAddresses() {
    for (int index = 0; index < addressCount; index++) {
      // Storing the value keeps the compiler from removing the load.
      addresses[index] = UnsafeApi.getByte(addresses[index]);
    }
    addressCount = 0;
  }
}
