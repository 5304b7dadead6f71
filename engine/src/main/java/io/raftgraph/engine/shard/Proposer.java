package io.raftgraph.engine.shard;

import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.clock.HeldBackTimes;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.graph.state.Evaluator;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.raft.RaftHost;
import io.raftgraph.raft.RaftNode;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Turns a leader's evaluated changes into log entries, and tracks who waits for them. */
final class Proposer {
  private static final long CLOCK_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

  private final Replica replica;
  private final RaftHost host;
  private final boolean compressesBulkEntries;
  private final long entryIntervalNs;
  private final ClusterClock clock;
  private final HeldBackTimes heldBackTimes;
  private final ArrayDeque<Waiter> writableWaiters = new ArrayDeque<>();
  private final WaiterQueue commitWaiters = new WaiterQueue();

  /** Present from the application of the leader's first entry until it steps down. */
  private @Nullable Evaluator evaluator;

  private long evaluatorTerm;
  private long nextProposalNs;
  private long scheduledFlushNs;
  private boolean isPollingClock;

  Proposer(Replica replica, RaftHost host, ClusterClock clock) {
    this.clock = clock;
    heldBackTimes = new HeldBackTimes(clock);
    this.host = host;
    this.replica = replica;
    this.entryIntervalNs =
        replica.getLoop().getSettings().get(ShardSettings.ENTRY_INTERVAL).toNanos();
    this.compressesBulkEntries =
        replica.getLoop().getSettings().get(ShardSettings.BULK_COMPRESSION);
  }

  @Nullable Evaluator getEvaluator() {
    return evaluator;
  }

  void onStateChanged() {
    RaftNode raft = replica.getRaft();
    if (evaluator != null && (!raft.isLeaderReady() || raft.term() != evaluatorTerm)) {
      evaluator = null;
      replica.getState().stopLeading();
      commitWaiters.abortAll();
    }
    if (evaluator == null && raft.isLeaderReady()) {
      evaluatorTerm = raft.term();
      evaluator =
          replica
              .getState()
              .beginLeading(
                  HistoryEpochs.getEpoch(evaluatorTerm),
                  heldBackTimes::readEntryTimeMs,
                  this::onEntryOpened);
    }
    while (!raft.isLeader() && !writableWaiters.isEmpty()) {
      writableWaiters.remove().onAborted();
    }
    requestFlushForWaiters();
  }

  private void onEntryOpened() {
    if (evaluator != null) {
      heldBackTimes.recordEntry(evaluator);
    }
    replica.requestFlush();
  }

  void onEntryApplied(long index) {
    commitWaiters.releaseThrough(index);
    requestFlushForWaiters();
  }

  boolean hasWaitingWork() {
    return !writableWaiters.isEmpty();
  }

  void awaitWritable(Waiter waiter) {
    // Full disks may have stored the votes for this leader, but not its first entry.
    if (!replica.getRaft().isLeader() || (evaluator == null && host.lacksSpaceForElection())) {
      waiter.onAborted();
    } else if (isWritable() && writableWaiters.isEmpty()) {
      waiter.onReady();
    } else {
      writableWaiters.add(waiter);
      pollClock();
    }
  }

  void awaitCommit(Waiter waiter) {
    if (evaluator == null) {
      waiter.onAborted();
    } else if (getLastEvaluatedIndex() <= replica.getAppliedIndex()) {
      waiter.onReady();
    } else {
      commitWaiters.add(getLastEvaluatedIndex(), Long.MAX_VALUE, waiter);
    }
  }

  long getLastEvaluatedIndex() {
    return replica.getRaft().lastIndex() + (hasOpenEntry() ? 1 : 0);
  }

  void flush() {
    while (!writableWaiters.isEmpty() && isWritable()) {
      writableWaiters.remove().onReady();
    }
    if (hasOpenEntry() && !postponeProposal()) {
      proposeOpenEntry();
    }
  }

  /**
   * On a busy node, an entry stays open while the previous one commits, up to {@link
   * #entryIntervalNs} after that one.
   */
  private boolean postponeProposal() {
    EngineLoop loop = replica.getLoop();
    long remainingNs = nextProposalNs - loop.getNowNs();
    if (remainingNs <= 0
        || replica.getRaft().lastIndex() == replica.getAppliedIndex()
        || !loop.getNode().getPlatform().isBusy()) {
      return false;
    }
    if (scheduledFlushNs != nextProposalNs) {
      scheduledFlushNs = nextProposalNs;
      loop.schedule(remainingNs, replica::requestFlush);
    }
    return true;
  }

  void proposeOpenEntry() {
    if (evaluator != null && evaluator.hasOpenEntry() && replica.getRaft().isLeader()) {
      nextProposalNs = replica.getLoop().getNowNs() + entryIntervalNs;
      replica.getRaft().propose(evaluator.takeEntry(compressesBulkEntries));
    }
  }

  private boolean hasOpenEntry() {
    return evaluator != null && evaluator.hasOpenEntry();
  }

  /** Without cluster time, changes and pins would get an old time, and so expire at once. */
  boolean isWritable() {
    return evaluator != null && replica.getRaft().canPropose() && clock.isSynchronized();
  }

  private void pollClock() {
    if (!isPollingClock && !clock.isSynchronized()) {
      isPollingClock = true;
      replica
          .getLoop()
          .schedule(
              CLOCK_POLL_INTERVAL_NS,
              () -> {
                isPollingClock = false;
                if (!replica.isClosed()) {
                  requestFlushForWaiters();
                  pollClock();
                }
              });
    }
  }

  private void requestFlushForWaiters() {
    if (!writableWaiters.isEmpty()) {
      replica.requestFlush();
    }
  }
}
