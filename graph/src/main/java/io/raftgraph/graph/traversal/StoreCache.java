package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.MutationListener;
import io.raftgraph.graph.store.OffHeapCache;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The cached list heads and vertex rows of one store. It removes an entry before its list or row
 * changes, until it is closed. Entries that another instance has cached are never used.
 */
public final class StoreCache implements MutationListener, AutoCloseable {
  /** The last integer of a row's entry. That of a head is not negative. */
  static final int ROW_TRAILER = -1;

  private static final AtomicLong NEXT_ID = new AtomicLong();
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  final GraphStore store;

  /** Part of each entry's key. */
  final long id = NEXT_ID.getAndIncrement();

  private final OffHeapCache cache;

  /** Guarded by the lock of the store. It spares an import the removals. */
  private boolean hasEntries;

  /** Called by the owner of {@code store}, as is {@link #close}. */
  public StoreCache(GraphStore store, OffHeapCache cache) {
    this.store = store;
    this.cache = cache;
    store.addMutationListener(this);
  }

  /** {@code vertexHash} is the {@link Slice#hash64} of the vertex id. */
  static long hashList(long vertexHash, long selectionHash) {
    return (vertexHash + selectionHash) * MULTIPLIER;
  }

  static long hashRow(long vertexHash) {
    return vertexHash * MULTIPLIER;
  }

  static long hashSelection(EdgeDirection direction, Slice label) {
    return 2L * ShortRanges.hashRange(label.array(), label.offset(), label.length())
        + direction.ordinal();
  }

  /**
   * Pads {@code entry}, appends {@code trailer} and caches it, within the shared read that loaded
   * it.
   */
  void putEntry(OffHeapCache.Writer writer, long hash, WireWriter entry, int trailer) {
    entry.reserve(Math.floorMod(-(entry.size() + Integer.BYTES), OffHeapCache.UNIT_BYTES));
    if (!hasEntries) {
      hasEntries = true;
    }
    writer.putEntry(hash, entry.writeInt(trailer));
  }

  @Override
  public void beforeVertexChange(Slice vertex) {
    if (hasEntries) {
      cache.removeEntries(hashRow(vertex.hash64()));
    }
  }

  @Override
  public void beforeEdgeChange(
      Slice vertex, EdgeDirection direction, Slice label, Slice neighbor, Slice key) {
    if (hasEntries) {
      cache.removeEntries(hashList(vertex.hash64(), hashSelection(direction, label)));
    }
  }

  @Override
  public void close() {
    store.removeMutationListener(this);
  }
}
