package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;

import org.agrona.collections.LongArrayList;

/**
 * Loads the nodes and first blocks of a frozen delta ahead of a scan. They were allocated in log
 * order, so each would otherwise be a separate cache miss.
 */
final class DeltaScanPrefetcher {
  private static final int BATCH_VERTEX_COUNT = 64;

  private final Delta delta;
  private final CacheLineLoader loader = new CacheLineLoader();
  private final LongArrayList listNodes = new LongArrayList();
  private int lastLoadedHash = VertexScanner.BEFORE_FIRST;

  DeltaScanPrefetcher(Delta delta) {
    this.delta = delta;
  }

  /** Loads the next batch if the scan has reached the end of the last one at {@code vertexHash}. */
  void advanceTo(int vertexHash) {
    if (vertexHash < lastLoadedHash) {
      return;
    }
    listNodes.clear();
    for (int count = 0; count < BATCH_VERTEX_COUNT && lastLoadedHash < Integer.MAX_VALUE; count++) {
      int hash = delta.findCeilingHash(lastLoadedHash + 1);
      lastLoadedHash = hash == OffHeapHashTable.NO_HASH ? Integer.MAX_VALUE : hash;
      for (long slot = delta.findFirstSlot(lastLoadedHash);
          slot != NULL;
          slot = OffHeapHashTable.findNextOfHash(slot)) {
        delta.addNode(slot, loader);
        if (!Delta.isRowSlot(slot)) {
          listNodes.addLong(delta.getNode(slot));
        }
      }
    }
    loader.loadAddresses();

    for (int index = 0; index < listNodes.size(); index++) {
      RecordBlocks.addContent(listNodes.getLong(index), RecordSets.MAX_BLOCK_BYTES, loader);
    }
    loader.loadAddresses();
  }
}
