package io.raftgraph.graph.store;

/**
 * The immutable state of a {@link GraphStore} at one {@link GraphStore#freeze}. Any thread may read
 * it until it is closed, also after its store is closed.
 */
public final class FrozenGraph extends GraphView implements AutoCloseable {
  /** Orders the frozen states of one store. */
  final long generation;

  private final Snapshot snapshot;

  FrozenGraph(GraphStore store, Delta[] frozenDeltas, long generation) {
    super(frozenDeltas, store.labels.copy(), store.propertyPrefixes.copy());
    this.generation = generation;
    snapshot = store.getSnapshot().retain();
    for (Delta delta : frozenDeltas) {
      delta.references.retain();
    }
  }

  @Override
  public Snapshot getSnapshot() {
    return snapshot;
  }

  /** May free deltas and unmap a snapshot, so an event loop should leave it to another thread. */
  @Override
  public void close() {
    releaseLayers();
  }
}
