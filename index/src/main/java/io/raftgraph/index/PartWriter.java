package io.raftgraph.index;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.log.EntryDecoder;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.index.record.Compactor;
import org.jspecify.annotations.Nullable;

/**
 * Changes one shard's part of a {@link TraversalIndex}. Readers see nothing of the changes until
 * {@link #publish}, and then all of them. One thread at a time uses a writer; it never waits for a
 * reader. After an exception, the part must be dropped.
 */
public final class PartWriter implements AutoCloseable {
  /** What fills a new part, from {@link #beginLoad} to {@link #endLoad}. */
  interface Load {
    /** Ends the load of a part that is being dropped, in a time that no list's length affects. */
    void abandon();
  }

  /** Reclaiming reads the guards of all readers, so a publication does it only for a batch. */
  private static final int MIN_RECLAIMED_COUNT = 32;

  /** With each applied change, so that reclaiming outpaces retiring without a long pause. */
  private static final int RECLAIMED_COUNT_PER_CHANGE = 32;

  /** Lets a full index shrink after deletes. */
  private static final int MIN_COMPACTED_BYTES = 1 << 20;

  final TraversalIndex index;
  final PartStorage storage;

  private final Compactor compactor;
  private final EntryDecoder decoder = new EntryDecoder();

  private @Nullable PartState publishedState;
  private @Nullable Load loader;
  private @Nullable PartReleaser releaser;
  private int unpublishedChangeCount;

  /** Whether the buffers of a {@link PartEditor} may hold deleted data. */
  private boolean hasDeleted;

  private boolean hasCompactionPermit;
  private boolean isClosed;

  PartWriter(TraversalIndex index, int shard) {
    this.index = index;
    storage = new PartStorage(index, shard);
    compactor = new Compactor(storage.records);
  }

  public TraversalIndex getIndex() {
    return index;
  }

  public int getShard() {
    return storage.shard;
  }

  /** Returns the native memory of this part, without the shared dictionary. Thread-safe. */
  public long getMemoryBytes() {
    return storage.account.getUsedBytes();
  }

  public long getRowCount() {
    return storage.rowCount;
  }

  public long getHalfCount() {
    return storage.halfCount;
  }

  public boolean applyEntry(byte[] payload) {
    return applyEntry(payload, 0, payload.length);
  }

  /** Applies a committed data entry and returns true, unless the index is full. */
  public boolean applyEntry(byte[] array, int offset, int length) {
    if (index.isFull()) {
      return false;
    }
    for (decoder.wrap(array, offset, length); decoder.nextRecord(); ) {
      if (decoder.isChange() && (decoder.change().isVertex() || isIndexedHalf())) {
        applyChange(decoder.completeChange());
      }
    }
    return true;
  }

  /**
   * Applies a change, if the layout selects it, even if the index is full. Of the before image,
   * only {@code hasBefore} is read. A delete is fastest with its edge's timestamp.
   */
  public void applyChange(ChangeView change) {
    checkWritable();
    unpublishedChangeCount++;
    hasDeleted |= !change.isPut();
    try (PartEditor editor = beginEdit()) {
      editor.applyChange(change);
    }
  }

  /**
   * Shows the applied changes to readers that begin from now on, together with {@code appliedIndex}
   * and the immutable {@code attachment}.
   */
  public void publish(long appliedIndex, @Nullable Object attachment) {
    checkWritable();
    PartState state =
        new PartState(
            storage.records.getHeadPages(),
            storage.records.getUnpublishedVersion(),
            appliedIndex,
            attachment);
    if (publishedState == null) {
      index.publishedStates.set(storage.shard, state);
    } else if (!index.publishedStates.compareAndSet(storage.shard, publishedState, state)) {
      throw new IllegalStateException("another part of shard " + storage.shard + " is published");
    }
    publishedState = state;
    storage.records.startNextVersion();
    if (storage.records.getRetiredCount() >= MIN_RECLAIMED_COUNT) {
      reclaimItems(
          Math.clamp((long) unpublishedChangeCount * RECLAIMED_COUNT_PER_CHANGE, 256, 1 << 30));
    }
    unpublishedChangeCount = 0;
  }

  /**
   * Zeroes and frees old versions, releases unused ids and compacts, or releases a dropped part. It
   * handles about {@code workLimit} records, and returns whether more can be done at once. The
   * owner calls it regularly; deleted data leaves memory only then.
   */
  public boolean maintain(int workLimit) {
    if (isClosed) {
      return false;
    }
    boolean hasMoreWork = reclaimItems(workLimit) > 0;
    if (releaser != null) {
      try (PartEditor editor = beginEdit()) {
        hasMoreWork |= releaser.releaseMemory(editor, workLimit);
      }
    } else if (loader == null && publishedState != null) {
      hasMoreWork |= compactRecords(workLimit);
    }
    hasMoreWork |= index.dictionary.reclaimMemory(workLimit);
    if (hasDeleted && !hasMoreWork) {
      hasDeleted = storage.records.getRetiredCount() > 0;
      index.getEditor().clearBuffers();
    }
    if (releaser != null && releaser.isReleased()) {
      close();
    }
    return hasMoreWork && !isClosed;
  }

  /**
   * Hides this part from readers that begin from now on, and abandons a load. The owner calls
   * {@link #maintain} until the part {@link #isReleased}. Later calls do nothing.
   */
  public void drop() {
    if (releaser != null || isClosed) {
      return;
    }
    if (loader != null) {
      loader.abandon();
    }
    withdrawState();
    storage.records.startNextVersion();
    releaser = new PartReleaser(index, storage);
  }

  public boolean isReleased() {
    return isClosed;
  }

  /**
   * Frees the part at once, so no reader may be open. Unlike {@link #drop}, it leaves the part's
   * ids in the dictionary until the index is closed.
   */
  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      withdrawState();
      storage.records.freeMemory(Integer.MAX_VALUE);
      storage.identities.freeMemory();
      index.writers.remove(this);
    }
  }

  PartEditor beginEdit() {
    return index.getEditor().beginEdit(storage);
  }

  void beginLoad(Load newLoader) {
    checkWritable();
    if (publishedState != null || storage.rowCount + storage.halfCount > 0) {
      throw new IllegalStateException("only a new part can be loaded");
    }
    loader = newLoader;
  }

  void endLoad() {
    loader = null;
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isLoadedBy(Load candidate) {
    return loader == candidate && !isClosed;
  }

  /** Returns whether more can be done at once. */
  private boolean compactRecords(int workLimit) {
    if (!hasCompactionPermit) {
      if (!compactor.needsSweep() || !index.compactionPermit.tryAcquire()) {
        return false;
      }
      hasCompactionPermit = true;
      long freeBytes = index.getMemoryLimitBytes() - index.getMemoryBytes();
      compactor.beginSweep(Math.max(freeBytes / 2, MIN_COMPACTED_BYTES));
    }
    if (!compactor.continueSweep(workLimit)) {
      releaseCompactionPermit();
    }
    return true;
  }

  private void releaseCompactionPermit() {
    if (hasCompactionPermit) {
      hasCompactionPermit = false;
      index.compactionPermit.release();
    }
  }

  private boolean isIndexedHalf() {
    IndexedLabel label = index.getLayout().findEdgeLabel(decoder.edgeLabel());
    return label != null && label.hasDirection(decoder.change().getDirection());
  }

  private int reclaimItems(int maxCount) {
    try (PartEditor _ = beginEdit()) {
      return storage.records.reclaimItems(maxCount);
    }
  }

  private void withdrawState() {
    releaseCompactionPermit();
    if (publishedState != null) {
      index.publishedStates.compareAndSet(storage.shard, publishedState, null);
    }
  }

  private void checkWritable() {
    if (releaser != null || isClosed || loader != null) {
      throw new IllegalStateException(
          "the part of shard " + storage.shard + " is dropped, closed or being loaded");
    }
  }
}
