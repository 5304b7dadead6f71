package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.OffHeapCache;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Runs the operator of a {@link LocalRead} on a {@link StoreCache}. Requires {@link
 * LocalRead#readsCache}. Not thread-safe.
 */
public final class CacheReader {
  private final LocalRead read;
  private final ListHeadReader heads;
  private final VertexRowReader rows;

  /** Creates a reader for the operators that {@code read} is configured with. */
  public CacheReader(LocalRead read, OffHeapCache cache, int writerIndex) {
    OffHeapCache.Writer writer = cache.createWriter(writerIndex);
    this.read = read;
    this.heads = new ListHeadReader(read, cache, writer);
    this.rows = new VertexRowReader(read.getVertexOperator(), cache, writer);
  }

  /**
   * Appends what {@link LocalRead#readItem} does, without using the store. Returns the cost, or -1
   * if no sufficient entry is cached; the appended bytes are then incomplete.
   */
  public int readCachedItem(
      StoreCache cache, Slice vertex, long vertexHash, long argument, WireWriter output) {
    return read.readsVertices()
        ? rows.readCachedItem(cache, vertex, vertexHash, output)
        : heads.readCachedItem(cache, vertex, vertexHash, argument, output);
  }

  /** Like {@link #readCachedItem}, but loads and caches the entry. Requires a shared read. */
  public int loadItem(
      StoreCache cache, Slice vertex, long vertexHash, long argument, WireWriter output) {
    return read.readsVertices()
        ? rows.loadItem(cache, vertex, vertexHash, output)
        : heads.loadItem(cache, vertex, vertexHash, argument, output);
  }
}
