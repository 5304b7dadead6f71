package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;

/**
 * Loads the nodes and first blocks of a frozen delta ahead of a scan. They were allocated in log
 * order, so each would otherwise be a separate cache miss.
 */
final class DeltaScanPrefetcher {
  private static final int BATCH_VERTEX_COUNT = 64;
  private static final int MAX_LISTS_PER_VERTEX = 8;

  private final Delta delta;
  private final CacheLineLoader loader = new CacheLineLoader();
  private final long[] nodes = new long[BATCH_VERTEX_COUNT];
  private int lastLoadedHash = VertexScanner.BEFORE_FIRST;

  DeltaScanPrefetcher(Delta delta) {
    this.delta = delta;
  }

  /** Loads the next batch if the scan has reached the end of the last one at {@code vertexHash}. */
  void advanceTo(int vertexHash) {
    if (vertexHash < lastLoadedHash) {
      return;
    }
    int count = 0;
    while (count < nodes.length && lastLoadedHash < Integer.MAX_VALUE) {
      long slot = delta.findVertexSlot(lastLoadedHash + 1);
      lastLoadedHash = slot == NULL ? Integer.MAX_VALUE : Delta.getVertexHash(slot);
      nodes[count] = slot == NULL ? NULL : OffHeapHashTable.getValue(slot);
      loader.addRange(nodes[count++], Delta.TYPICAL_VERTEX_NODE_BYTES);
    }
    loader.loadAddresses();
    for (int index = 0; index < count; index++) {
      nodes[index] = Delta.getFirstList(nodes[index]);
      loader.addRange(nodes[index], Delta.TYPICAL_LIST_NODE_BYTES);
    }
    for (int round = 0; round < MAX_LISTS_PER_VERTEX; round++) {
      loader.loadAddresses();
      for (int index = 0; index < count; index++) {
        if (nodes[index] != NULL) {
          RecordBlocks.addContent(nodes[index], RecordSets.MAX_BLOCK_BYTES, loader);
          nodes[index] = Delta.getNextList(nodes[index]);
          loader.addRange(nodes[index], Delta.TYPICAL_LIST_NODE_BYTES);
        }
      }
    }
    loader.loadAddresses();
  }
}
