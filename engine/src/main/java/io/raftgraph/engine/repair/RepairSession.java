package io.raftgraph.engine.repair;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.AppliedState;
import io.raftgraph.engine.shard.RepairTarget;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.ShardSettings;
import io.raftgraph.protocol.v1.RepairProgress;
import io.raftgraph.storage.segment.LogEntry;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The repair of one replica. Each round asks for manifests, copies and applies; rounds repeat until
 * the rest is small enough for the leader to resend. Owned by the replica's loop.
 */
final class RepairSession {
  private static final Logger LOG = LoggerFactory.getLogger(RepairSession.class);
  private static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  private final RepairTarget target;
  private final Replica replica;
  private final EngineLoop loop;
  private final List<Integer> peers;
  private final RepairBudgets budgets;
  private final CopyBackoff backoff;
  private final IntFunction<SourceWindow> getWindow;
  private final Consumer<RepairSession> onFinished;
  private SourceSet sources;
  private long startNs;

  /** Also incremented when the last round ends. */
  private int currentRound;

  private long totalBytes;
  private long earlierRoundBytes;
  private long resumedBytes;
  private long previousRoundBytes = Long.MAX_VALUE;
  private boolean hasInstalledSnapshot;

  RepairSession(
      RepairTarget target,
      List<Integer> peers,
      RepairBudgets budgets,
      CopyBackoff backoff,
      IntFunction<SourceWindow> getWindow,
      Consumer<RepairSession> onFinished) {
    this.target = target;
    this.replica = target.getReplica();
    this.loop = replica.getLoop();
    this.peers = peers;
    this.budgets = budgets;
    this.backoff = backoff;
    this.getWindow = getWindow;
    this.onFinished = onFinished;
    this.sources = new SourceSet(Receiver.of(replica), List.of(), budgets.receiving, getWindow);
  }

  /**
   * Returns the order of repairs: the metadata group, then the shards with the fewest live peers.
   */
  long getRank() {
    return replica.isMetadataGroup()
        ? -1
        : peers.stream().filter(loop.getTopology()::isConnected).count();
  }

  int getLeaderId() {
    return replica.getRaft().leaderId();
  }

  void start() {
    startNs = loop.getNowNs();
    replica.getLog().setCopying(true);
    startRound();
  }

  void publishProgress() {
    long receivedBytes = earlierRoundBytes + sources.getReceivedBytes();
    long remainingBytes = Math.max(0, totalBytes - resumedBytes - receivedBytes);
    double elapsedMs = (loop.getNowNs() - startNs) / 1e6;
    target.setProgress(
        RepairProgress.newBuilder()
            .setCopiedBytes(totalBytes - remainingBytes)
            .setTotalBytes(totalBytes)
            .addAllSources(sources.getContributingNodes())
            .setRemainingMs(
                receivedBytes == 0 ? 0 : (long) (elapsedMs * remainingBytes / receivedBytes))
            .build());
  }

  private void startRound() {
    int round = ++currentRound;
    ManifestQuery.start(Receiver.of(replica), peers, replica.getAppliedIndex(), this::executePlan)
        .collectLateManifests(manifest -> sources.addSource(manifest), () -> round == currentRound);
  }

  private void syncAndStartRound() {
    replica.getFileTasks().execute(replica.getLog()::sync, this::startRound, _ -> syncAndFinish());
  }

  private void executePlan(List<Manifest> manifests) {

    RepairPlan plan =
        RepairPlan.choose(
            manifests,
            replica.getAppliedIndex(),
            replica.getState().getNextSequence(),
            hasInstalledSnapshot);
    boolean copiesOnlyLog = plan != null && plan.snapshot() == null;
    if (!replica.isClosed() && !copiesOnlyLog && applyCommittedTail(manifests)) {
      // The leader takes a finished repair for a copy, and replays a rest of up to its length.
      syncAndStartRound();
      return;
    }
    if (replica.isClosed() || plan == null) {
      syncAndFinish();
      return;
    }
    budgets.setPeerWriteRate(manifests.stream().mapToLong(Manifest::writeRate).max().orElse(0));
    earlierRoundBytes += sources.getReceivedBytes();
    sources = new SourceSet(Receiver.of(replica), manifests, budgets.receiving, getWindow);
    totalBytes += plan.getSnapshotBytes() + plan.logBytes();
    if (plan.snapshot() == null) {
      copyLog(plan);
      return;
    }
    new SnapshotTransfer(
            Receiver.of(replica),
            sources,
            plan.snapshot(),
            target::cancelCheckpoint,
            this::abandonSnapshot,
            state -> {
              if (state.isEmpty() || replica.isClosed()) {
                state.ifPresent(AppliedState::close);
                syncAndFinish();
              } else {
                target.replaceState(state.get());
                hasInstalledSnapshot = true;
                copyLog(plan);
              }
            })
        .start(
            byteCount -> {
              resumedBytes += byteCount;
              loop.getMeterRegistry()
                  .counter("raftgraph.repair.resumed.bytes")
                  .increment((double) byteCount);
            });
  }

  private void abandonSnapshot(Exception cause) {
    backoff.recordFailure(replica, cause, sources.getReceivedBytes());
    releaseSourcePins();
  }

  /** A query for an index beyond every log replaces this node's pins, and pins nothing. */
  private void releaseSourcePins() {
    if (!replica.isClosed()) {
      ManifestQuery.start(Receiver.of(replica), peers, Long.MAX_VALUE, _ -> {});
    }
  }

  /**
   * Applies the entries of the replica's own WAL that the manifests prove to be committed. They may
   * be the only intact copy, which a snapshot would discard.
   */
  private boolean applyCommittedTail(List<Manifest> manifests) {
    long appliedIndex = replica.getAppliedIndex();

    List<LogEntry> tail = replica.getShardLog().getUncommittedEntries();
    long committedIndex =
        tail.stream()
            .filter(
                entry -> manifests.stream().anyMatch(manifest -> manifest.provesCommitted(entry)))
            .mapToLong(LogEntry::index)
            .max()
            .orElse(0);
    for (LogEntry entry : tail) {
      if (entry.index() == replica.getAppliedIndex() + 1 && entry.index() <= committedIndex) {
        target.applyCopiedEntry(entry);
      }
    }
    return replica.getAppliedIndex() > appliedIndex;
  }

  private void copyLog(RepairPlan plan) {
    long roundBytes = plan.getSnapshotBytes() + plan.logBytes();
    // Each round has a fixed latency, so under load the rounds stop shrinking at some size.
    boolean isLongRound =
        roundBytes > loop.getSettings().get(ShardSettings.TAIL_SIZE)
            && roundBytes < previousRoundBytes;
    previousRoundBytes = roundBytes;
    new RecordTransfer<>(
            replica,
            sources,
            replica.getAppliedIndex() + 1,
            plan.lastIndex(),
            new RecordApplier(target),
            isComplete -> {
              if (isComplete && isLongRound) {
                syncAndStartRound();
              } else {
                syncAndFinish();
              }
            })
        .start(plan.logBytes());
  }

  /**
   * Copied entries bypass the WAL, so Raft may learn of them only after the segments are synced.
   */
  private void syncAndFinish() {
    currentRound++;
    if (replica.isClosed() || replica.getAppliedIndex() == replica.getRaft().appliedIndex()) {
      completeRepair();
    } else {
      replica
          .getFileTasks()
          .execute(
              replica.getLog()::sync,
              this::completeRepair,
              cause -> {
                backoff.recordFailure(replica, cause, 0);
                loop.schedule(RETRY_DELAY_NS, this::syncAndFinish);
              });
    }
  }

  private void completeRepair() {
    AppliedState applied = replica.getAppliedState();
    if (!replica.isClosed() && applied.getIndex() > replica.getRaft().appliedIndex()) {
      LOG.info(
          "Repaired shard {} from index {} to {}: {} bytes in {} ms",
          replica.getShard(),
          replica.getRaft().appliedIndex(),
          applied.getIndex(),
          earlierRoundBytes + sources.getReceivedBytes(),
          TimeUnit.NANOSECONDS.toMillis(loop.getNowNs() - startNs));
      loop.getMeterRegistry().counter("raftgraph.repairs").increment();
      backoff.clearFailure(replica);
      target.installRepairedPrefix();
      if (hasInstalledSnapshot) {
        // A source that sent only chunks would take the copy for unfinished, and delay erasures.
        releaseSourcePins();
      }
    }
    replica.getLog().setCopying(false);
    target.setProgress(null);
    onFinished.accept(this);
    replica.getRaft().finishRepair();
  }
}
