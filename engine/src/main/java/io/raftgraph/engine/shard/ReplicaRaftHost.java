package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.PeerHealth;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.graph.state.LookupProbe;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.Entry;
import io.raftgraph.raft.Envelope;
import io.raftgraph.raft.HardState;
import io.raftgraph.raft.RaftHost;
import io.raftgraph.raft.StoredState;
import io.raftgraph.storage.ShardLog;
import io.raftgraph.storage.segment.LogEntry;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2LongHashMap;

/** Connects a replica's {@link RaftNode} to its loop, its log and its state. */
final class ReplicaRaftHost implements RaftHost {
  /**
   * Above this much committed log that is only in memory and the WAL, the disk counts as stalled.
   */
  private static final long MAX_UNWRITTEN_BYTES = 8 << 20;

  private static final long BACKLOG_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Bounds the unapplied entries in memory: after this time, an apply reads its pages itself. */
  private static final long PAGE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  private final Replica replica;
  private final Replicas replicas;
  private final EngineLoop loop;
  private final ShardLog log;
  private final PeerHealth health;
  private final PublishedLog publishedLog;
  private final ElectionSpaceCheck spaceCheck;

  /** The entries whose pages are being loaded. */
  private final Long2LongHashMap pageDeadlinesByIndex = new Long2LongHashMap(Long.MIN_VALUE);

  private long writtenPosition;
  private long durablePosition;
  private boolean isBacklogPollScheduled;
  private final Runnable applyTask = this::applyDeferredEntries;
  private boolean isApplyScheduled;
  private boolean isApplyDue;

  /** The entry whose commit latency is being measured, or 0. */
  private long sampledIndex;

  private long sampleStartNs;

  ReplicaRaftHost(
      Replica replica,
      Replicas replicas,
      PublishedLog publishedLog,
      ElectionSpaceCheck spaceCheck) {
    this.spaceCheck = spaceCheck;
    this.publishedLog = publishedLog;
    this.replica = replica;
    this.replicas = replicas;
    this.loop = replica.getLoop();
    this.log = replica.getShardLog();
    this.health = loop.getNode().getPeerHealth();
  }

  /** Returns what the replica's files hold, or the state of an empty disk. */
  StoredState readStoredState() {

    AppliedState applied = replica.getAppliedState();
    List<Integer> voters = loop.getTopology().getPlacement(replica.getShard()).getNodesList();
    Configuration configuration =
        applied.getIndex() == 0 && voters.contains(loop.getNodeId())
            ? Configuration.ofVoters(voters)
            : applied.getConfiguration();
    return new StoredState(
        readHardState(log),
        applied.getIndex(),
        applied.getTerm(),
        configuration,
        toEntries(log.getUncommittedEntries()));
  }

  /**
   * With one replica, a reboot must not need an operator, and the storage itself refuses a disk
   * with a detected loss.
   */
  @Override
  public boolean trustsOnlyCopy(HardState.RecoveryReason reason) {
    return loop.getTopology().getClusterMap().getReplicaCount() == 1
        && (reason != HardState.RecoveryReason.MISSING_WITNESS
            || replicas.hasPassedRollbackCheck());
  }

  static HardState readHardState(ShardLog log) {
    byte[] encoded = log.getHardState();
    if (encoded == null) {
      return HardState.EMPTY_DISK;
    }
    HardState stored = HardState.decode(encoded);
    return switch (log.getIntegrity()) {
      case CURRENT -> stored;
      case UNCONFIRMED -> stored.toUnconfirmed();
      case SUSPECT -> stored.toRecovering();
    };
  }

  /**
   * Reports {@code position} to Raft once the segments keep up with the WAL. Until then the replica
   * neither acknowledges nor applies more, so Raft's flow control bounds its memory and its WAL.
   */
  void onDurable(long position) {
    if (writtenPosition <= durablePosition || isBacklogPollScheduled || replica.isClosed()) {
      return;
    }
    if (hasSegmentBacklog()) {
      // The share can be smaller than the size at which the log starts a write by itself.
      replica.getLog().requestFlush();
      isBacklogPollScheduled = true;
      loop.schedule(
          BACKLOG_POLL_INTERVAL_NS,
          () -> {
            isBacklogPollScheduled = false;
            onDurable(replicas.getSyncedPosition());
          });
    } else {
      durablePosition = Math.max(durablePosition, position);
      replica.getRaft().onDurable(durablePosition);
    }
  }

  /** A repair bypasses the WAL, and limits its own backlog. */
  private boolean hasSegmentBacklog() {
    return replica.getLog().getUnwrittenBytes()
            > Math.min(MAX_UNWRITTEN_BYTES, replicas.getUnwrittenShareBytes())
        && !replica.getRaft().isRepairing();
  }

  @Override
  public long nowNs() {
    return loop.getNowNs();
  }

  @Override
  public int comparePreference(int nodeId, int otherNodeId) {
    return loop.getTopology().comparePreference(replica.getShard(), nodeId, otherNodeId);
  }

  @Override
  public boolean lacksSpaceForElection() {
    return spaceCheck.lacksSpaceForElection(replica.getShard());
  }

  @Override
  public long getNodeSilenceNs(int nodeId) {
    return health.getSilenceNs(nodeId, loop.getNowNs());
  }

  @Override
  public boolean shouldReplaceLeader(int leaderId, int candidateId) {
    return switch (health.getState(leaderId)) {
      case HEALTHY -> false;
      case SLOW -> health.canTakeLoad(candidateId) && !lacksSpaceForElection();
      case DOWN -> true;
    };
  }

  @Override
  public void sendMessage(int nodeId, Envelope envelope) {
    replicas.sendRaftMessage(replica, nodeId, envelope);
  }

  @Override
  public long persistEntry(Entry entry) {
    if (sampledIndex == 0) {
      sampledIndex = entry.index();
      sampleStartNs = loop.getNowNs();
    }
    if (replica.isPartiallyCached() && entry.type() == Entry.COMMAND && !replica.isLeader()) {
      loop.runAtCycleEnd(() -> prefetchPages(entry));
    }
    publishedLog.appendEntry(entry);
    writtenPosition = log.appendEntry(toLogEntry(entry));
    replicas.requestWalFlush();
    return writtenPosition;
  }

  /** Loads the pages that applying {@code entry} needs while it commits, and defers the apply. */
  private void prefetchPages(Entry entry) {
    if (replicas.getPageLoader().isOverloaded()) {
      return;
    }
    pageDeadlinesByIndex.put(entry.index(), loop.getNowNs() + PAGE_TIMEOUT_NS);
    replica.runWhenCached(
        (state, pages) -> {
          if (replica.getAppliedIndex() < entry.index()) {
            LookupProbe.probeEntry(state, entry.payload(), pages);
          }
        },
        () -> {
          pageDeadlinesByIndex.remove(entry.index());
          if (entry.index() == replica.getAppliedIndex() + 1) {
            replica.getRaft().applyDeferredEntries();
          }
        });
  }

  /** After a timeout, the next message or tick applies the entry. */
  private boolean isNextEntryWaitingForPages() {
    return !pageDeadlinesByIndex.isEmpty()
        && loop.getNowNs() < pageDeadlinesByIndex.get(replica.getAppliedIndex() + 1);
  }

  @Override
  public long persistHardState(HardState hardState) {
    writtenPosition = log.appendHardState(hardState.encode());
    replicas.requestWalFlush();
    return writtenPosition;
  }

  @Override
  public long getSyncedPosition() {
    return isBacklogPollScheduled ? durablePosition : replicas.getSyncedPosition();
  }

  @Override
  public void requestFlush() {
    replica.requestFlush();
  }

  @Override
  public void scheduleFlush(long delayNs) {
    loop.schedule(delayNs, replica::requestFlush);
  }

  @Override
  public void loadEntries(int followerId, long fromIndex, int maxBytes) {
    loop.runInBackground(
        Platform.Pool.IO,
        () -> toEntries(log.getSegments().readEntries(fromIndex, maxBytes)),
        entries -> replica.getRaft().onEntriesLoaded(followerId, fromIndex, entries),
        _ -> replica.getRaft().onEntriesLoaded(followerId, fromIndex, List.of()));
  }

  @Override
  public void applyEntry(Entry entry) {
    if (sampledIndex != 0 && entry.index() >= sampledIndex) {
      sampledIndex = 0;
      replicas.getCommitLatency().addSample(loop.getNowNs() - sampleStartNs);
      if (replica.isLeader()) {
        replicas.getLeaderCommitLatency().addSample(loop.getNowNs() - sampleStartNs);
      }
    }
    replica.applyEntry(entry);
  }

  /**
   * No write waits for a follower's applies, so a busy loop sends its output first, and no loop
   * waits for the disk.
   */
  @Override
  public boolean tryDeferApply() {
    if (isNextEntryWaitingForPages()) {
      return true;
    }
    if (!isApplyScheduled && loop.getNode().getPlatform().isBusy()) {
      isApplyScheduled = true;
      loop.runBeforeReads(applyTask);
    }
    return isApplyScheduled && !isApplyDue;
  }

  private void applyDeferredEntries() {
    isApplyDue = true;
    replica.getRaft().applyDeferredEntries();
    isApplyDue = false;
    isApplyScheduled = false;
  }

  @Override
  public void onLogReplaced() {
    publishedLog.replaceEntries(
        replica.getAppliedState(), replica.getRaft().listUnappliedEntries());
  }

  @Override
  public void onStateChanged() {
    replica.onStateChanged();
  }

  @Override
  public void onReadConfirmed(long round, long readIndex) {
    replica.onReadConfirmed(round, readIndex);
  }

  @Override
  public void onRepairRequired(int leaderId, long targetIndex, Configuration configuration) {
    replica.onRepairRequired(leaderId, configuration);
  }

  @Override
  public void onHistoryReplaced(long term) {
    replicas.delete(replica, term);
  }

  static LogEntry toLogEntry(Entry entry) {
    return new LogEntry(entry.index(), entry.term(), entry.type(), entry.payload());
  }

  static Entry toEntry(LogEntry entry) {
    return new Entry(entry.index(), entry.term(), entry.type(), entry.payload());
  }

  private static List<Entry> toEntries(List<LogEntry> entries) {
    return entries.stream().map(ReplicaRaftHost::toEntry).toList();
  }
}
