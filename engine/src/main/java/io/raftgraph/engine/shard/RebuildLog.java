package io.raftgraph.engine.shard;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.graph.state.Evaluator;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.Entry;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.raft.RaftNode;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends the first entries of a new epoch to a replica that takes no part in Raft meanwhile. Each
 * entry is applied at once, and no peer sees one before {@link #finishRebuild}. A crash keeps a
 * prefix of them. Callbacks do not run once the replica has closed or another rebuild has begun.
 */
public final class RebuildLog {
  private static final Logger LOG = LoggerFactory.getLogger(RebuildLog.class);
  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long SYNC_RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_ENTRY_BYTES = 256 << 10;
  private static final long MAX_UNWRITTEN_BYTES = 16 << 20;

  private final Replica replica;
  private final RaftNode raft;
  private final EngineLoop loop;
  private final ClusterClock clock;
  private final int epoch;
  private @Nullable Evaluator evaluator;
  private boolean isStopped;

  public RebuildLog(Replica replica, ClusterClock clock, int epoch) {
    this.replica = replica;
    this.raft = replica.getRaft();
    this.loop = replica.getLoop();
    this.clock = clock;
    this.epoch = epoch;
  }

  public Replica getReplica() {
    return replica;
  }

  public int getEpoch() {
    return epoch;
  }

  /**
   * Returns false after {@link #finishRebuild}, {@link #stop}, a failed step, or the replica's
   * close.
   */
  public boolean isActive() {
    return !isStopped && !replica.isClosed();
  }

  /** Abandons the rebuild. The replica stays suspended. */
  public void stop() {
    if (isActive()) {
      replica.getState().stopLeading();
    }
    isStopped = true;
  }

  /** Applies the replica's whole log, makes it the only voter, and runs {@code onStarted}. */
  public void startRebuild(Runnable onStarted) {
    awaitCondition(
        () -> !raft.isRepairing() && clock.isSynchronized(),
        () -> {
          raft.beginRebuild(epoch);
          // Without the stored stage, a restart would let the only voter lead an unfinished
          // rebuild.
          awaitCondition(
              raft::isHardStateDurable,
              () -> {
                applyTail();
                runStep(onStarted);
              });
        });
  }

  public Evaluator getEvaluator() {
    return requireNonNull(evaluator, "the rebuild has not started");
  }

  /** Applies the open entry, if there is one. */
  public void applyOpenEntry() {
    if (isActive() && getEvaluator().hasOpenEntry()) {
      applyEntry(Entry.COMMAND, getEvaluator().takeEntry(true));
    }
  }

  /** Bounds the size of entries. Call it between changes that need not be atomic. */
  public void applyLargeEntry() {
    if (getEvaluator().getOpenEntryBytes() >= MAX_ENTRY_BYTES) {
      applyOpenEntry();
    }
  }

  /** Applies the open entry, and runs {@code next} in a later cycle, once the disk keeps up. */
  public void continueWith(Runnable next) {
    applyOpenEntry();
    if (replica.getLog().getUnwrittenBytes() > MAX_UNWRITTEN_BYTES) {
      syncEntries(next);
    } else {
      loop.runNextCycle(() -> runStep(next));
    }
  }

  /** Applies the open entry, and runs {@code onDurable} once all entries are durable. */
  public void syncEntries(Runnable onDurable) {
    applyOpenEntry();
    replica
        .getFileTasks()
        .execute(
            replica.getLog()::sync,
            () -> runStep(onDurable),
            cause -> {
              LOG.warn(
                  "Cannot store the rebuild of shard {}: {}", replica.getShard(), cause.toString());
              loop.schedule(SYNC_RETRY_DELAY_NS, () -> runStep(() -> syncEntries(onDurable)));
            });
  }

  /** Makes the entries durable, lets the replica elect itself, and runs {@code onFinished}. */
  public void finishRebuild(Runnable onFinished) {
    syncEntries(
        () -> {
          stop();
          replica.installAppliedPrefix();
          raft.finishRebuild();
          onFinished.run();
        });
  }

  /** Runs {@code step} if the rebuild is active. An exception stops it. */
  public void runStep(Runnable step) {
    if (isActive() && !new TaskGuard(replica, "the rebuild").runStep(step)) {
      stop();
    }
  }

  private void awaitCondition(BooleanSupplier condition, Runnable next) {
    runStep(
        condition.getAsBoolean()
            ? next
            : () -> loop.schedule(POLL_INTERVAL_NS, () -> awaitCondition(condition, next)));
  }

  /** The tail may hold saved writes whose commit this replica has not learned. */
  private void applyTail() {
    if (HistoryEpochs.getEpoch(replica.getAppliedState().getTerm()) < epoch) {
      for (Entry entry : raft.listUnappliedEntries()) {
        // An abandoned rebuild has applied entries that Raft does not know.
        if (entry.index() == replica.getAppliedIndex() + 1
            && entry.term() >= replica.getAppliedState().getTerm()) {
          replica.applyRebuildEntry(entry);
        }
      }
      // It comes first, so that no log with an entry of the epoch names the earlier voters.
      List<Integer> learners =
          loop.getTopology().getReplicaNodes(replica.getShard()).stream()
              .filter(nodeId -> nodeId != loop.getNodeId())
              .toList();
      applyEntry(
          Entry.CONFIGURATION,
          new Configuration(replica.getAppliedIndex() + 1, List.of(loop.getNodeId()), learners)
              .encode());
    }
    if (isActive()) {
      evaluator = replica.getState().beginLeading(epoch, clock::getTimeForLogMs, () -> {});
    }
  }

  private void applyEntry(byte type, byte[] payload) {
    replica.applyRebuildEntry(
        new Entry(replica.getAppliedIndex() + 1, HistoryEpochs.getFirstTerm(epoch), type, payload));
  }
}
