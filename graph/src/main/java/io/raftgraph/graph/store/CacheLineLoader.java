package io.raftgraph.graph.store;

import org.agrona.UnsafeApi;

/**
 * Collects native addresses and reads them in a tight loop, so that their cache misses overlap. The
 * memory must stay allocated until {@link #loadAddresses} returns.
 */
final class CacheLineLoader {
  private static final int CACHE_LINE_BYTES = 64;
  private static final int HEADER_BYTES = 128;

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

  void addSnapshotRange(Snapshot snapshot, long offset, int length) {
    if (snapshot.content.isNative() && offset >= 0 && offset <= snapshot.getSizeBytes() - length) {
      addRange(snapshot.content.address() + offset, length);
    }
  }

  void addSnapshotSlot(Snapshot snapshot, int vertexHash) {
    long slot = VertexTable.getHomeSlot(vertexHash, snapshot.footer.homeSlotCount());
    addSnapshotRange(
        snapshot,
        snapshot.footer.tableOffset() + slot * VertexTable.SLOT_BYTES,
        2 * VertexTable.SLOT_BYTES);
  }

  void addSnapshotHeader(Snapshot snapshot, int vertexHash) {
    int slot = snapshot.table.probe(vertexHash);
    if (snapshot.table.getHash(slot) == vertexHash) {
      addSnapshotRange(snapshot, snapshot.table.getHeaderOffset(slot), HEADER_BYTES);
    }
  }

  void loadAddresses() {
    for (int index = 0; index < addressCount; index++) {
      // Storing the value keeps the compiler from removing the load.
      addresses[index] = UnsafeApi.getByte(addresses[index]);
    }
    addressCount = 0;
  }
}
