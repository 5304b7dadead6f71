package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.PreparedEntries;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Snapshot;
import io.raftgraph.graph.store.SnapshotConverter;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.ShardLog;
import io.raftgraph.storage.SnapshotId;
import io.raftgraph.storage.file.ChecksummedFile;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.segment.LogEntry;
import io.raftgraph.storage.segment.LogPosition;
import io.raftgraph.storage.segment.SegmentLog;
import java.lang.foreign.Arena;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ShardState} and its position in the log. A background thread may build it and hand it to
 * a loop.
 *
 * <p>Every entry and range is applied in one {@link GraphStore#runUpdate}. After {@link
 * #startSharing}, any thread may therefore read the graph and its index between {@link
 * #tryBeginRead} and {@link #endRead}.
 */
public final class AppliedState implements AutoCloseable {
  private static final SnapshotId NO_SNAPSHOT = new SnapshotId(0, 0);

  private record EntryUpdate(AppliedState applied, LogEntry entry) implements Runnable {
    @Override
    public void run() {
      applied.applyEntry(entry);
    }
  }

  private final ShardState state;
  private SnapshotId snapshotId;
  private long index;
  private long term;
  private Configuration configuration;

  /** Oldest first. All but the last are {@link PinnedCheckpoints}. */
  private final ArrayDeque<Checkpoint> pendingCheckpoints = new ArrayDeque<>();

  private final Set<Long> settledPinIndexes = new HashSet<>();

  // The index at the end of the last update, written under the lock of the graph.
  private volatile long sharedIndex;

  private AppliedState(ShardState state, SnapshotId snapshotId, Configuration configuration) {
    this.state = state;
    this.snapshotId = snapshotId;
    this.index = snapshotId.index();
    this.term = snapshotId.term();
    this.configuration = configuration;
    publishIndex();
    state.addSystemValueListener(
        (_, key, _) -> {
          if (key.equals(SystemKeys.CHECKPOINT_MARKER)) {
            freeze();
          }
        });
  }

  static AppliedState createEmpty(int shard, int shardCount) {
    return new AppliedState(new ShardState(shard, shardCount), NO_SNAPSHOT, Configuration.EMPTY);
  }

  /**
   * Maps the latest snapshot of {@code log} and applies the segments after it. Blocks.
   *
   * @param isLazy whether the snapshot is verified only after this call has returned
   * @throws CorruptFileException if one of those files is found damaged
   */
  public static AppliedState load(
      Platform platform, ShardLog log, int shard, int shardCount, boolean isLazy) {
    SnapshotId snapshotId = log.getSnapshots().getLatest();
    if (snapshotId != null) {
      SnapshotConverter.convertFile(
          platform.getFileSystem(), log.getSnapshots().getPath(snapshotId));
    }
    AppliedState applied =
        snapshotId == null
            ? createEmpty(shard, shardCount)
            : readSnapshot(
                mapSnapshot(platform, log, snapshotId, isLazy), snapshotId, shard, shardCount);
    try {
      applied.restoreStartTime(log.getSegments());
      LogLoader.applyRemainingEntries(platform, log.getSegments(), applied);
      return applied;
    } catch (RuntimeException | Error e) {
      applied.close();
      throw e;
    }
  }

  /** Returns the state that the snapshot {@code id} of {@code log} holds. Blocks. */
  public static AppliedState openSnapshot(
      Platform platform, ShardLog log, SnapshotId id, int shard, int shardCount) {
    return readSnapshot(mapSnapshot(platform, log, id), id, shard, shardCount);
  }

  private static AppliedState readSnapshot(
      Snapshot snapshot, SnapshotId id, int shard, int shardCount) {
    try {
      return new AppliedState(
          new ShardState(shard, shardCount, snapshot), id, readConfiguration(snapshot));
    } finally {
      snapshot.release();
    }
  }

  /** Returns the last configuration up to the index of {@code snapshot}. */
  public static Configuration readConfiguration(Snapshot snapshot) {
    return Configuration.decode(snapshot.readSection(Checkpoint.CONFIGURATION_SECTION));
  }

  /** Maps and verifies the snapshot file {@code id}. Blocks. */
  public static Snapshot mapSnapshot(Platform platform, ShardLog log, SnapshotId id) {
    return mapSnapshot(platform, log, id, false);
  }

  /**
   * With {@code isLazy}, a background task verifies a file that is not wholly cached while it is
   * already in use. Every read verifies its own bytes in any case.
   */
  @SuppressWarnings("MustBeClosedChecker") // The snapshot's last reference closes the arena.
  private static Snapshot mapSnapshot(
      Platform platform, ShardLog log, SnapshotId id, boolean isLazy) {
    Arena arena = Arena.ofShared();
    ChecksummedFile file;
    try {
      file = ChecksummedFile.map(platform.getFileSystem(), log.getSnapshots().getPath(id), arena);
      if (!isLazy) {
        file.verify();
      }
    } catch (RuntimeException e) {
      arena.close();
      throw e;
    }
    Snapshot snapshot =
        Snapshot.open(file, platform.getPageCache(), platform::freeInBackground, arena::close);
    if (isLazy) {
      snapshot.startPreload(
          file.table(), task -> platform.runInBackground(Platform.Pool.PRELOAD, task));
    }
    return snapshot;
  }

  public ShardState getState() {
    return state;
  }

  public long getIndex() {
    return index;
  }

  public long getTerm() {
    return term;
  }

  /** Returns the last applied configuration, which is empty if no entry is applied. */
  public Configuration getConfiguration() {
    return configuration;
  }

  /** Returns the mapped snapshot's id; its index is 0 if there is none. */
  public SnapshotId getSnapshotId() {
    return snapshotId;
  }

  /** Admits the reads of other threads. May raise {@link CorruptFileException}. */
  public void startSharing() {
    state.getGraph().startSharing();
  }

  /** Refuses further reads of other threads, and waits for those in progress. */
  public void stopSharing() {
    state.getGraph().stopSharing();
  }

  /** See {@link GraphStore#tryBeginSharedRead}. */
  public boolean tryBeginRead() {
    return state.getGraph().tryBeginSharedRead();
  }

  public void endRead() {
    state.getGraph().endSharedRead();
  }

  /**
   * Returns the index that the graph reflects during a read, or else a lower bound. Thread-safe.
   */
  public long getSharedIndex() {
    return sharedIndex;
  }

  /** Applies the next committed entry. */
  public void apply(LogEntry entry) {
    state.getGraph().runUpdate(new EntryUpdate(this, entry));
  }

  private void applyEntry(LogEntry entry) {
    index = entry.index();
    term = entry.term();
    if (entry.type() == Entry.COMMAND) {
      state.apply(index, entry.payload());
    } else if (entry.type() == Entry.CONFIGURATION) {
      configuration = Configuration.decode(entry.payload());
    }
    publishIndex();
  }

  private void applyRun(PreparedRange.Run run, PreparedEntries prepared) {
    index = run.lastIndex();
    term = run.lastTerm();
    state.applyPrepared(index, prepared);
    publishIndex();
  }

  private void publishIndex() {
    sharedIndex = index;
    state.getGraph().getEdgeMoves().setLogIndex(index);
  }

  /** Applies the next committed entries. */
  void applyRange(PreparedRange range, Consumer<PreparedRange.Run> onRunApplied) {
    for (PreparedRange.Run run : range.runs()) {
      PreparedEntries prepared = run.prepared();
      if (prepared == null) {
        range.decodeEntries(run).forEach(this::apply);
      } else {
        state.getGraph().runUpdate(() -> applyRun(run, prepared));
      }
      onRunApplied.accept(run);
    }
  }

  /** Returns the indexes of the {@link PinnedCheckpoints} that precede the mapped snapshot. */
  public SortedSet<Long> listSupersededPinIndexes() {
    return PinnedCheckpoints.listIndexes(state).headSet(snapshotId.index());
  }

  /**
   * Returns the mutable subset of {@link #listSupersededPinIndexes} whose files this replica holds,
   * or no reachable replica does.
   */
  public Set<Long> getSettledPinIndexes() {
    return settledPinIndexes;
  }

  boolean hasPendingCheckpoint() {
    return !pendingCheckpoints.isEmpty();
  }

  /** Returns the checkpoint at {@code checkpointIndex}, unless it was taken or discarded. */
  public @Nullable Checkpoint findPendingCheckpoint(long checkpointIndex) {
    return pendingCheckpoints.stream()
        .filter(checkpoint -> checkpoint.id().index() == checkpointIndex)
        .findFirst()
        .orElse(null);
  }

  /** Returns the next checkpoint to write. The caller closes its frozen state. */
  @Nullable Checkpoint takePendingCheckpoint() {
    return pendingCheckpoints.poll();
  }

  void install(Checkpoint checkpoint, Snapshot snapshot) {
    state.install(checkpoint.frozenState(), snapshot);
    snapshotId = checkpoint.id();
  }

  @Override
  public void close() {
    discardPendingCheckpoints(Set.of());
    state.close();
  }

  /**
   * If recovery restarted the log at this snapshot, it could not know the logged time there.
   * Retention would take a time of 0 for expired, along with everything before it.
   */
  private void restoreStartTime(SegmentLog segments) {
    LogPosition end = segments.getEnd();
    if (end.index() == index && end.timeMs() < state.getLoggedTimeMs()) {
      segments.reset(new LogPosition(index, term, state.getLoggedTimeMs(), end.offset()));
    }
  }

  /** Makes the present state a pending checkpoint, which replaces those without a pin. */
  void freeze() {
    discardPendingCheckpoints(PinnedCheckpoints.listIndexes(state).headSet(index));
    pendingCheckpoints.add(
        new Checkpoint(
            new SnapshotId(index, term), state.getNextSequence(), configuration, state.freeze()));
  }

  private void discardPendingCheckpoints(Set<Long> keptIndexes) {
    for (Iterator<Checkpoint> iterator = pendingCheckpoints.iterator(); iterator.hasNext(); ) {
      Checkpoint checkpoint = iterator.next();
      if (!keptIndexes.contains(checkpoint.id().index())) {
        iterator.remove();
        checkpoint.frozenState().close();
      }
    }
  }
}
