package io.raftgraph.graph.store;

/**
 * The immutable state of a {@link GraphStore} at one {@link GraphStore#freeze}. Any thread may read
 * it until it is closed, also after its store is closed.
 */
public final class FrozenGraph extends GraphView implements AutoCloseable {
  /** Orders the frozen states of one store. */
  final long generation;

  private final Snapshot snapshot;

  FrozenGraph(GraphView source, Delta[] frozenDeltas, long generation) {
    super(frozenDeltas, source.labels.copy(), source.propertyPrefixes.copy());
    this.generation = generation;
    snapshot = source.getSnapshot().retain();
    for (Delta delta : frozenDeltas) {
      delta.references.retain();
    }
  }

  /** Returns a view of the same state that stays readable until it is closed itself. */
  public FrozenGraph createCopy() {
    return new FrozenGraph(this, deltas, generation);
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
