package io.raftgraph.graph.store;

import io.raftgraph.storage.file.CorruptFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The mutable graph of one replica. One thread at a time owns it, and may hand it to another.
 *
 * <p>Vertex rows and edge halves are independent: the caller keeps them consistent. Equal sequences
 * of mutations give byte-identical snapshots, wherever earlier checkpoints were taken.
 *
 * <p>Mutations are queued and applied in batches. A read of a vertex with a queued mutation applies
 * the queue first, so callers cannot observe it.
 *
 * <p>After {@link #startSharing}, other threads may read the store too. This class owns the lock
 * that excludes them, and every change of the layers and dictionaries runs in {@link #runUpdate}.
 *
 * <p>Any read or mutation may raise {@link CorruptFileException}. After a failed update, every read
 * and mutation fails, and the owner must close the store.
 */
public final class GraphStore extends GraphView implements AutoCloseable {
  private final StoreLock lock = new StoreLock();
  private final MutationQueue queue;
  private final Runnable drainTask = this::drainQueue;
  private final RowFinder rowFinder = new RowFinder();
  private final EdgeMoves edgeMoves = new EdgeMoves();
  private final WindowSummaries windowSummaries = new WindowSummaries(this);
  private final PropertyIndexes propertyIndexes = new PropertyIndexes(this);
  private final List<MutationListener> listeners = new CopyOnWriteArrayList<>();

  private Snapshot snapshot;

  /** Guarded by {@link #lock}. Other threads read only while it is set and the queue is empty. */
  private boolean isShared;

  private boolean defersMutations;
  private volatile boolean hasSharedReadAttempt;

  private long frozenGeneration;
  private long installedGeneration;

  public GraphStore() {
    this(Snapshot.EMPTY);
  }

  /** Starts from {@code snapshot}, and takes a reference of its own to it. */
  public GraphStore(Snapshot snapshot) {
    super(new Delta[1], snapshot.labels.copy(), snapshot.propertyPrefixes.copy());
    this.snapshot = snapshot.retain();
    resetSnapshotCaches();
    deltas[0] = new Delta();
    queue = new MutationQueue(this);
  }

  @Override
  public Snapshot getSnapshot() {
    return snapshot;
  }

  /** Returns the version of {@code vertex}, or 0 if it does not exist. */
  public long getVertexVersion(Slice vertex) {
    checkOpen();
    int hash = VertexIds.hash(vertex);
    applyQueueFor(hash, false);
    return rowFinder.findVersion(this, vertex, hash);
  }

  /**
   * Returns whether {@code vertex} has a row, provided that every edge half was added and removed
   * while its vertex had one. Unlike {@link #getVertexVersion}, it stops at the first layer that
   * names the vertex.
   */
  public boolean containsEndpoint(Slice vertex) {
    checkOpen();
    int hash = VertexIds.hash(vertex);
    applyQueueFor(hash, false);
    return rowFinder.containsEndpoint(this, vertex, hash);
  }

  /** Returns the moves of the applied mutations, which exclude those in the queue. */
  public EdgeMoves getEdgeMoves() {
    return edgeMoves;
  }

  public WindowSummaries getWindowSummaries() {
    return windowSummaries;
  }

  public PropertyIndexes getPropertyIndexes() {
    return propertyIndexes;
  }

  /** Returns the receiver of mutations. A shared store accepts them only in {@link #runUpdate}. */
  public GraphMutations getMutations() {
    return queue;
  }

  /** Runs {@code update} atomically for the readers of other threads. Reentrant. */
  public void runUpdate(Runnable update) {
    checkOpen();
    // A read may start an update, which could not be repeated after an abort.
    MissingPages.ThreadState threadState = MissingPages.getThreadState();
    MissingPages collector = threadState.collector;
    threadState.collector = null;
    lock.lockWrite();
    try {
      update.run();
      if ((isShared || edgeMoves.hasDeletions()) && lock.getWriteDepth() == 1) {
        finishUpdate();
      }
    } catch (RuntimeException | Error e) {
      updateFailure =
          e instanceof CorruptFileException corruption
              ? corruption
              : new IllegalStateException("an earlier update of the store failed", e);
      throw e;
    } finally {
      lock.unlockWrite();
      threadState.collector = collector;
    }
  }

  private void finishUpdate() {
    if (defersMutations && !hasSharedReadAttempt && !edgeMoves.hasDeletions()) {
      queue.deferMutations(edgeMoves.getLogIndex());
    } else {
      applyQueue();
    }
    edgeMoves.finishUpdate();
  }

  /**
   * Sets whether the queue of a shared store outlasts an update, so that the mutations of small
   * updates share a batch and their cache misses overlap. A shared read fails while mutations are
   * deferred, and suspends the deferral until {@link #pollSharedReadAttempt}. See
   * journal/replica-cpu.md.
   */
  public void setDefersMutations(boolean isEnabled) {
    defersMutations = isEnabled;
    if (!isEnabled && isShared) {
      applyQueue();
    }
  }

  /** Returns whether {@link #tryBeginSharedRead} was called since the previous call of this. */
  public boolean pollSharedReadAttempt() {
    boolean hasAttempt = hasSharedReadAttempt;
    if (hasAttempt) {
      hasSharedReadAttempt = false;
    }
    return hasAttempt;
  }

  /**
   * Stops new properties from using these ids of the name dictionary. A snapshot omits the name of
   * each retired id that no row uses. All replicas must call this between the same two mutations.
   */
  public void retirePropertyIds(BitSet ids) {
    runUpdate(() -> propertyPrefixes.retireIds(ids));
  }

  /** Admits {@link #tryBeginSharedRead}. Mutations are then batched only within one update. */
  public void startSharing() {
    runUpdate(() -> isShared = true);
  }

  /** Refuses further shared reads, and waits for those in progress. */
  public void stopSharing() {
    if (isShared) {
      lock.lockWrite();
      isShared = false;
      lock.unlockWrite();
    }
  }

  /** Returns whether an update runs or waits for shared reads to end. Thread-safe. */
  public boolean hasPendingUpdate() {
    return lock.hasWriter();
  }

  /**
   * Lets the calling thread read with cursors of its own until {@link #endSharedRead}. Returns
   * false if the store is not shared, is closed, has failed, is in a long update or has deferred
   * mutations. Thread-safe, but not reentrant.
   */
  public boolean tryBeginSharedRead() {
    if (!hasSharedReadAttempt) {
      hasSharedReadAttempt = true;
    }
    if (!lock.tryLockRead()) {
      return false;
    }
    if (!isShared || isClosed || updateFailure != null || queue.getSizeBytes() > 0) {
      lock.unlockRead();
      return false;
    }
    return true;
  }

  public void endSharedRead() {
    lock.unlockRead();
  }

  public void addMutationListener(MutationListener listener) {
    listeners.add(listener);
  }

  public void removeMutationListener(MutationListener listener) {
    listeners.remove(listener);
  }

  /** Applies {@code mutations}, or returns false if the caller must pass them singly instead. */
  public boolean tryApplyBatch(MutationBatch.Range mutations) {
    if (!mutations.batch().isValidFor(this) || !listeners.isEmpty()) {
      return false;
    }
    runUpdate(
        () -> {
          drainQueue();
          MutationApplier.applyMutations(
              this, mutations.batch().output.array(), mutations.offset(), mutations.length());
          deltas[0].records.releaseLargeBuffer();
        });
    return true;
  }

  /** Makes the lookups that applying {@code mutations} needs, and records their page misses. */
  public void probeBatch(MutationBatch.Range mutations, MissingPages pages) {
    checkOpen();
    if (mutations.batch().isValidFor(this)) {
      MutationApplier.probeMutations(
          this, mutations.batch().output.array(), mutations.offset(), mutations.length(), pages);
    }
  }

  /**
   * Returns the current state as an immutable view, and starts a new delta. The frozen delta
   * remains a layer that every read visits until a snapshot that covers it is installed.
   */
  public FrozenGraph freeze() {
    applyQueue();
    int firstFrozen = getDeltaBytes() == 0 ? 1 : 0;
    Delta[] frozenDeltas = Arrays.copyOfRange(deltas, firstFrozen, deltas.length);
    runUpdate(() -> startDelta(frozenDeltas));
    return new FrozenGraph(this, frozenDeltas, ++frozenGeneration);
  }

  private void startDelta(Delta[] frozenDeltas) {
    beginChange();
    deltas = new Delta[frozenDeltas.length + 1];
    deltas[0] = new Delta();
    System.arraycopy(frozenDeltas, 0, deltas, 1, frozenDeltas.length);
  }

  /**
   * Replaces the layers of {@code frozen} by {@code merged}, the snapshot written from it, and
   * takes a reference of its own to that. Does nothing if a later state is already installed.
   */
  public void install(FrozenGraph frozen, Snapshot merged) {
    if (frozen.generation > installedGeneration) {
      runUpdate(() -> replaceLayers(frozen, merged));
    }
  }

  private void replaceLayers(FrozenGraph frozen, Snapshot merged) {
    beginChange();
    installedGeneration = frozen.generation;
    List<Delta> mergedDeltas = List.of(frozen.deltas);
    List<Delta> remainingDeltas = new ArrayList<>();
    for (Delta delta : deltas) {
      if (mergedDeltas.contains(delta)) {
        delta.references.release();
      } else {
        remainingDeltas.add(delta);
      }
    }
    deltas = remainingDeltas.toArray(Delta[]::new);
    snapshot.release();
    snapshot = merged.retain();
    resetSnapshotCaches();
  }

  /** Returns the native memory of the changes since the last {@link #freeze}. */
  public long getDeltaBytes() {
    return deltas[0].getAllocatedBytes() + queue.getSizeBytes();
  }

  /** Returns the native memory of all deltas, frozen ones included, plus the snapshot's size. */
  public long getMemoryBytes() {
    long byteCount = getSnapshotBytes() + queue.getSizeBytes();
    for (Delta delta : deltas) {
      byteCount += delta.getAllocatedBytes();
    }
    return byteCount;
  }

  public long getSnapshotBytes() {
    return snapshot.getSizeBytes();
  }

  @Override
  public void close() {
    lock.lockWrite();
    try {
      releaseLayers();
    } finally {
      lock.unlockWrite();
    }
    freeLocationCache();
    propertyIndexes.setDeclarations(Map.of());
  }

  @Override
  public void applyQueue() {
    if (queue.getSizeBytes() > 0) {
      runUpdate(drainTask);
    }
  }

  private void drainQueue() {
    beginChange();
    if (locationCache != null && locationCache.needsWideEntries()) {
      locationCache.free();
      locationCache = new ListLocationCache(snapshot.getSizeBytes(), true);
    }
    queue.applyMutations();
    deltas[0].records.releaseLargeBuffer();
  }

  @Override
  void applyQueueFor(int vertexHash, boolean includesEdges) {
    if (queue.containsVertex(vertexHash, includesEdges)) {
      applyQueue();
    }
  }

  private void resetSnapshotCaches() {
    freeLocationCache();
    if (snapshot.getSizeBytes() > 0) {
      locationCache = new ListLocationCache(snapshot.getSizeBytes(), false);
      deletedPages = new DeletedPages(snapshot.getSizeBytes());
    }
  }

  private void freeLocationCache() {
    if (locationCache != null) {
      locationCache.free();
      locationCache = null;
    }
  }

  /** Must precede the encoding of a mutation, which may add to the dictionaries. */
  void checkMutable() {
    if (isShared && lock.getWriteDepth() == 0) {
      throw new IllegalStateException("a shared store accepts mutations only in runUpdate");
    }
  }

  void notifyListeners(
      Slice vertex, EdgeDirection direction, Slice label, Slice neighbor, Slice key) {
    if (!listeners.isEmpty()) {
      for (MutationListener listener : listeners) {
        listener.beforeEdgeChange(vertex, direction, label, neighbor, key);
      }
    }
  }

  void notifyListeners(Slice vertex) {
    for (MutationListener listener : listeners) {
      listener.beforeVertexChange(vertex);
    }
  }

  void beginChange() {
    checkOpen();
    modificationCount++;
  }
}
