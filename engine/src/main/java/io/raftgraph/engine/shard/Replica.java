package io.raftgraph.engine.shard;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RecoveryPlans;
import io.raftgraph.graph.state.Evaluator;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.MissingPages;
import io.raftgraph.protocol.v1.RepairProgress;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.Entry;
import io.raftgraph.raft.RaftNode;
import io.raftgraph.storage.ShardLog;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.segment.LogEntry;
import io.raftgraph.storage.segment.SegmentLog;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a shard: its consensus state, its log and its applied state. Owned by one loop.
 */
public final class Replica {
  private static final long READ_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  /** A busy replica defers mutations once no other loop has tried to read it for this long. */
  private static final long DEFERRAL_DELAY_NS = TimeUnit.SECONDS.toNanos(10);

  private final Replicas replicas;
  private final EngineLoop loop;
  private final int shard;
  private final ShardLog log;
  private final ReplicaRaftHost host;
  private final RaftNode raft;
  private final Proposer proposer;
  private final Checkpointer checkpointer;
  private final FileTasks fileTasks;
  private final WaiterQueue readWaiters = new WaiterQueue();
  private final WaiterQueue appliedWaiters = new WaiterQueue();

  /** The size of the calls that {@link LeaderCalls} holds until this leader is writable. */
  long deferredCallBytes;

  private final Runnable flushTask = this::flush;
  private final ReplicaViews views;
  private final PublishedLog publishedLog = new PublishedLog();
  private AppliedState applied;
  private @Nullable RepairProgress repairProgress;
  private @Nullable RetainedFiles retainedFiles;
  private long deferralStartNs = Long.MIN_VALUE;
  private boolean isFlushRequested;
  private boolean isClosed;

  Replica(
      Replicas replicas,
      EngineLoop loop,
      ShardLog log,
      AppliedState applied,
      ReplicaDependencies dependencies) {
    this.replicas = replicas;
    this.loop = loop;
    this.shard = applied.getState().getShard();
    this.log = log;
    this.applied = applied;
    this.views = dependencies.views();
    this.host = new ReplicaRaftHost(this, replicas, publishedLog, dependencies.spaceCheck());
    this.proposer = new Proposer(this, host, dependencies.clock());
    this.checkpointer = new Checkpointer(this, dependencies.checkpointResources());
    this.fileTasks = new FileTasks(loop);
    this.raft =
        new RaftNode(
            loop.getNodeId(),
            ShardSettings.createRaftOptions(loop.getSettings(), replicas.getMeanReplicasPerNode()),
            host,
            loop.getRandom(),
            host.readStoredState());
    host.onLogReplaced();
  }

  public int getShard() {
    return shard;
  }

  public boolean isMetadataGroup() {
    return shard == loop.getTopology().getMetadataShard();
  }

  public EngineLoop getLoop() {
    return loop;
  }

  public RaftNode getRaft() {
    return raft;
  }

  /** Returns the applied state, which a repair may replace. */
  public ShardState getState() {
    return applied.getState();
  }

  public AppliedState getAppliedState() {
    return applied;
  }

  /** Returns the committed entries. */
  public SegmentLog getLog() {
    return log.getSegments();
  }

  /** Returns all files of the replica. */
  public ShardLog getShardLog() {
    return log;
  }

  public FileTasks getFileTasks() {
    return fileTasks;
  }

  public long getTerm() {
    return raft.term();
  }

  public long getAppliedIndex() {
    return applied.getIndex();
  }

  /** Returns the id that this shard's tokens name. A restore or a rebuild changes it. */
  public long getHistoryId() {
    return RecoveryPlans.getHistoryId(loop.getTopology().getClusterMap(), raft.term());
  }

  /**
   * Returns false while the replica is recovering, and after it closed. It must then answer
   * nothing.
   */
  public boolean isCurrent() {
    return raft.isCurrent();
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Returns whether the replica leads and has applied all entries of earlier terms. */
  public boolean isLeader() {
    return proposer.getEvaluator() != null;
  }

  /**
   * Returns an upper bound on the age of the applied state, or {@link Long#MAX_VALUE} if none is
   * known.
   */
  public long getLagMs() {
    long lagNs = raft.lagNs();
    return lagNs == Long.MAX_VALUE ? lagNs : Math.ceilDiv(lagNs, 1_000_000);
  }

  /**
   * Returns whether the lag is at most {@code maxLagMs}, or its bound is higher only because the
   * group was quiescent.
   */
  public boolean isCaughtUp(long maxLagMs) {
    return getLagMs() <= maxLagMs || raft.hasLooseLagBound();
  }

  /** Returns whether the replica leads and admits new work now. */
  public boolean isWritable() {
    return proposer.isWritable();
  }

  public long getLagEntries() {
    return raft.lagEntries();
  }

  /** Returns null unless the replica is suspended, so that its own state may retain too much. */
  public @Nullable RetainedFiles getRetainedFiles() {
    return raft.isSuspendedForCapacity() ? retainedFiles : null;
  }

  public void setRetainedFiles(RetainedFiles retainedFiles) {
    this.retainedFiles = retainedFiles;
  }

  public @Nullable RepairProgress getRepairProgress() {
    return repairProgress;
  }

  /**
   * Returns the evaluator, whose open entry is proposed at the end of the cycle. Requires {@link
   * #isLeader}.
   */
  public Evaluator getEvaluator() {
    return requireNonNull(proposer.getEvaluator(), "the replica does not lead");
  }

  /**
   * Returns the index of the open entry, or of the last entry if none is open. Requires {@link
   * #isLeader}.
   */
  public long getLastEvaluatedIndex() {
    return proposer.getLastEvaluatedIndex();
  }

  /** Proposes the open entry, if any, before the cycle ends. */
  public void proposeOpenEntry() {
    proposer.proposeOpenEntry();
  }

  /**
   * Waits until the leader admits new work. Aborts if the replica does not lead. Waiters keep their
   * order.
   */
  public void awaitWritable(Waiter waiter) {
    proposer.awaitWritable(waiter);
  }

  /**
   * Waits until everything evaluated so far is applied. After an abort, it may or may not commit.
   */
  public void awaitCommit(Waiter waiter) {
    proposer.awaitCommit(waiter);
  }

  /** Like {@link #awaitReadIndex}, but aborts at once unless the replica leads. */
  public void awaitLeaderRead(Waiter waiter) {
    if (raft.isLeader()) {
      awaitReadIndex(waiter);
    } else {
      waiter.onAborted();
    }
  }

  /** Waits until the applied state contains every entry that committed before this call. */
  public void awaitReadIndex(Waiter waiter) {
    if (isCurrent()) {
      readWaiters.add(raft.requestRead(), loop.getNowNs() + READ_TIMEOUT_NS, waiter);
    } else {
      waiter.onAborted();
    }
  }

  /**
   * Ends the group's quiescence, and runs {@code task} once {@link #getLagMs} is tight or {@code
   * deadlineNs} has passed.
   */
  public void tightenLagBound(long deadlineNs, Runnable task) {
    readWaiters.add(raft.requestLagSample(), deadlineNs, Waiter.of(task, task));
  }

  public void awaitApplied(long index, long deadlineNs, Waiter waiter) {
    if (isClosed) {
      waiter.onAborted();
    } else if (index <= applied.getIndex()) {
      waiter.onReady();
    } else {
      appliedWaiters.add(index, deadlineNs, waiter);
    }
  }

  /**
   * Makes every replica write a snapshot at {@link #getLastEvaluatedIndex}. Requires {@link
   * #isLeader}.
   */
  public void requestCheckpoint() {
    checkpointer.request();
  }

  /** Makes only this replica write a snapshot, at its applied index. Not during an apply. */
  public void requestLocalCheckpoint() {
    applied.freeze();
  }

  /**
   * Closes the replica, whose state must not be used again, and replaces it by a copy from its
   * peers.
   */
  public void quarantine(CorruptFileException cause) {
    replicas.quarantine(this, cause);
  }

  /**
   * Runs {@code task}, which uses the graph. Returns false if it found damage and the replica was
   * quarantined.
   */
  boolean runOrQuarantine(Runnable task) {
    try {
      task.run();
      return true;
    } catch (CorruptFileException e) {
      quarantine(e);
      return false;
    }
  }

  /**
   * Runs {@code task} once the pages that {@code probe} looks up are cached, so that the loop does
   * not wait for the disk. That is at once if the snapshot is cached or the replica is closed.
   */
  public void runWhenCached(BiConsumer<ShardState, MissingPages> probe, Runnable task) {
    replicas.getPageLoader().runWhenCached(pages -> runProbe(probe, pages), task);
  }

  private void runProbe(BiConsumer<ShardState, MissingPages> probe, MissingPages pages) {
    try {
      if (!isClosed && isPartiallyCached()) {
        probe.accept(getState(), pages);
      }
    } catch (CorruptFileException _) {
      // The task or the next tick finds it again.
    } catch (RuntimeException e) {
      loop.getNode().getFailures().recordFailure("a prefetch", e);
    }
  }

  boolean isPartiallyCached() {
    return getState().getGraph().getSnapshot().isPartiallyCached();
  }

  boolean hasWaitingWork() {
    return proposer.hasWaitingWork();
  }

  void requestFlush() {
    if (!isFlushRequested) {
      isFlushRequested = true;
      loop.runAtCycleEnd(flushTask);
    }
  }

  private void flush() {
    proposer.flush();
    isFlushRequested = false;
    raft.flush();
    markActiveUnlessQuiescent();
  }

  private void markActiveUnlessQuiescent() {
    if (!raft.isQuiescent() || !readWaiters.isEmpty() || !appliedWaiters.isEmpty()) {
      loop.markActive();
    }
  }

  void tick() {
    // A background reader of the snapshot only fails; the replica is closed here.
    CorruptFileException corruption = getState().getGraph().getSnapshot().getCorruption();
    if (corruption != null) {
      quarantine(corruption);
    }
    raft.tick();
    if (!isClosed) {
      readWaiters.abortExpired(loop.getNowNs());
      appliedWaiters.abortExpired(loop.getNowNs());

      checkpointer.tick();
      if (views.get(shard) == null && !isClosed) {
        updateView();
      }
      markActiveUnlessQuiescent();
    }
    if (!isClosed) {
      runOrQuarantine(this::updateDeferral);
    }
  }

  /** An apply loads missing pages in advance, which a deferred mutation could not rely on. */
  private void updateDeferral() {
    GraphStore graph = getState().getGraph();
    if (graph.pollSharedReadAttempt()) {
      deferralStartNs = loop.getNowNs() + DEFERRAL_DELAY_NS;
    }
    graph.setDefersMutations(
        loop.getNowNs() >= deferralStartNs
            && loop.getNode().getPlatform().isBusy()
            && !isPartiallyCached());
  }

  void onDurable(long position) {
    host.onDurable(position);
  }

  void applyEntry(Entry entry) {
    if (isClosed) {
      return;
    }
    LogEntry logEntry = ReplicaRaftHost.toLogEntry(entry);
    try {
      for (EntryListener listener : replicas.getEntryListeners()) {
        listener.onEntryCommitted(this, entry);
      }
      publishedLog.beginApply(entry.index());
      applied.apply(logEntry);
      publishedLog.markNextEntryApplied();
      log.commitEntry(logEntry, getState().getLoggedTimeMs());
      for (EntryListener listener : replicas.getEntryListeners()) {
        listener.onEntryApplied(this, entry);
      }
    } catch (CorruptFileException e) {
      quarantine(e);
      return;
    }
    if (entry.type() == Entry.CONFIGURATION) {
      updateView();
    }
    proposer.onEntryApplied(entry.index());
    appliedWaiters.releaseThrough(entry.index());
  }

  /** Applies {@code entry}, which bypasses Raft and the WAL. */
  void applyRebuildEntry(Entry entry) {
    publishedLog.appendEntry(entry);
    applyEntry(entry);
  }

  /** Records the applied index in the WAL, and resumes the Raft log after it. */
  void installAppliedPrefix() {
    log.recordRepairedPrefix(applied.getIndex(), applied.getTerm());
    replicas.requestWalFlush();
    raft.installCommittedPrefix(applied.getIndex(), applied.getTerm(), applied.getConfiguration());
  }

  void onStateChanged() {
    loop.markActive();

    boolean wasLeader = isLeader();
    proposer.onStateChanged();
    if ((wasLeader && !isLeader()) || !isCurrent()) {
      readWaiters.abortAll();
    }
    replicas.notifyListeners(listener -> listener.onRoleChanged(this));
    updateView();
  }

  void onRepairRequired(int leaderId, Configuration configuration) {
    updateView();
    RepairTarget target = new RepairTarget(this, replicas, checkpointer);
    replicas.notifyListeners(
        listener -> listener.onRepairRequired(target, leaderId, configuration));
  }

  private void updateView() {
    views.updateReplica(this, publishedLog);
  }

  void onReadConfirmed(long round, long readIndex) {
    awaitApplied(
        readIndex,
        loop.getNowNs() + READ_TIMEOUT_NS,
        Waiter.of(() -> readWaiters.releaseThrough(round), () -> {}));
  }

  /** Stops the replica, and runs {@code onStopped} once nothing writes its snapshots. */
  void close(Runnable onStopped) {
    isClosed = true;
    raft.stop();
    onStateChanged();
    appliedWaiters.abortAll();

    replicas.notifyListeners(listener -> listener.onClosed(this));
    applied.stopSharing();
    closeInBackground(applied);
    checkpointer.cancel(() -> fileTasks.close(onStopped));
  }

  /** Frees native memory after the loop has stopped. */
  void freeMemory() {
    replicas.notifyListeners(listener -> listener.freeMemory(this));

    checkpointer.discardFailedCheckpoint();
    applied.close();
  }

  private void closeInBackground(AppliedState state) {
    loop.getNode().getPlatform().freeInBackground(state::close);
  }

  /** See {@link RepairTarget#replaceState}. */
  void replaceState(AppliedState replacement) {
    AppliedState previous = applied;
    previous.stopSharing();
    applied = replacement;
    replicas.notifyListeners(listener -> listener.onStateReplaced(this));
    checkpointer.cancel(() -> closeInBackground(previous));
    releaseAppliedWaiters();
  }

  void releaseAppliedWaiters() {
    appliedWaiters.releaseThrough(applied.getIndex());
  }

  void setRepairProgress(@Nullable RepairProgress progress) {
    repairProgress = progress;
  }
}
