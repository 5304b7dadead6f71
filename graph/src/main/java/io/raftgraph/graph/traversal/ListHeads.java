package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.EdgeListener;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.OffHeapCache;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Slice;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The cached heads of one store's edge lists. It removes a head before its list changes, until it
 * is closed. Heads that another instance has cached are never used.
 */
public final class ListHeads implements EdgeListener, AutoCloseable {
  private static final AtomicLong NEXT_ID = new AtomicLong();
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  final GraphStore store;

  /** Part of each entry's key. */
  final long id = NEXT_ID.getAndIncrement();

  private final OffHeapCache cache;

  /** Guarded by the lock of the store. It spares an import the removals. */
  private boolean hasEntries;

  /** Called by the owner of {@code store}, as is {@link #close}. */
  public ListHeads(GraphStore store, OffHeapCache cache) {
    this.store = store;
    this.cache = cache;
    store.addEdgeListener(this);
  }

  /** {@code vertexHash} is the {@link Slice#hash64} of the vertex id. */
  static long hashList(long vertexHash, long selectionHash) {
    return (vertexHash + selectionHash) * MULTIPLIER;
  }

  static long hashSelection(EdgeDirection direction, Slice label) {
    return 2L * ShortRanges.hashRange(label.array(), label.offset(), label.length())
        + direction.ordinal();
  }

  /** Must precede the caching of a head, within the shared read that loaded it. */
  void markUsed() {
    if (!hasEntries) {
      hasEntries = true;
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
    store.removeEdgeListener(this);
  }
}
