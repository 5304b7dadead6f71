package io.raftgraph.engine.repair;

import io.raftgraph.engine.background.BackgroundQueue;
import io.raftgraph.engine.retention.HistoryLosses;
import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.ReplicaListener;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.storage.ShardLog;
import io.raftgraph.storage.segment.LogPosition;
import io.raftgraph.storage.segment.SegmentLog;
import io.raftgraph.storage.segment.SegmentRange;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies single segments for current replicas: those that are damaged, and, newest first, the
 * retained history that precedes an installed snapshot. One copy runs per shard at a time.
 */
final class SegmentRestorer implements ReplicaListener {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentRestorer.class);
  private static final long PASS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Concurrent steps overlap their round trips and syncs. {@link #queue} bounds their rate. */
  private static final int MAX_RUNNING_COUNT = 4;

  private static final int MAX_MISS_COUNT = 10;
  private static final long MAX_CAUGHT_UP_LAG_MS = 1000;

  private final EngineLoop loop;
  private final Replicas replicas;
  private final BackgroundQueue queue;
  private final BooleanSupplier isRepairIdle;
  private final HistoryLosses losses;
  private final SequencedSet<Integer> waitingShards = new LinkedHashSet<>();
  private final BitSet runningShards = new BitSet();

  /** The shards that may have quarantined or partial files. */
  private final BitSet shardsToClean = new BitSet();

  /**
   * Per shard, the last index at which a checkpoint was requested to supersede a damaged segment.
   */
  private final Map<Integer, Long> checkpointIndexes = new HashMap<>();

  private final Map<Integer, Misses> missesByShard = new HashMap<>();

  /**
   * The consecutive queries in which no member of one configuration had the entry {@code index}.
   */
  private record Misses(long index, long configurationIndex, int count) {}

  SegmentRestorer(
      EngineLoop loop,
      Replicas replicas,
      BackgroundQueue queue,
      BooleanSupplier isRepairIdle,
      HistoryLosses losses) {
    this.losses = losses;
    this.loop = loop;
    this.replicas = replicas;
    this.queue = queue;
    this.isRepairIdle = isRepairIdle;
  }

  void start() {
    replicas.addListener(this);
    loop.scheduleRepeating(
        PASS_INTERVAL_NS,
        () -> {
          for (Replica replica : replicas.getAll()) {
            if (!runningShards.get(replica.getShard())) {
              waitingShards.add(replica.getShard());
            }
          }
          startWaitingSteps();
        });
  }

  @Override
  public void onOpened(Replica replica) {
    shardsToClean.set(replica.getShard());
    checkpointIndexes.remove(replica.getShard());
    missesByShard.remove(replica.getShard());
  }

  @Override
  public void onStateReplaced(Replica replica) {
    shardsToClean.set(replica.getShard());
  }

  private void startWaitingSteps() {
    while (runningShards.cardinality() < MAX_RUNNING_COUNT && !waitingShards.isEmpty()) {
      int shard = waitingShards.removeFirst();
      Replica replica = replicas.get(shard);
      runningShards.set(shard);
      if (replica == null || !startStep(replica)) {
        runningShards.clear(shard);
      }
    }
  }

  /** After a success the shard is queued again at once; after a failure, by the next pass. */
  private void finishStep(Replica replica, boolean isSuccess) {
    runningShards.clear(replica.getShard());
    if (isSuccess) {
      waitingShards.add(replica.getShard());
    }
    startWaitingSteps();
  }

  /** Returns false if {@code replica} needs nothing now. Otherwise {@link #finishStep} follows. */
  private boolean startStep(Replica replica) {
    if (!replica.isCurrent() || replica.getRaft().isRepairing()) {
      shardsToClean.set(replica.getShard());
      return false;
    }
    SegmentLog log = replica.getLog();
    List<SegmentRange> corruptRanges = log.getCorruptRanges();
    if (!corruptRanges.isEmpty()) {
      replaceSegment(replica, corruptRanges.getLast());
      return true;
    }
    if (RetentionFloor.needsBackfill(replica)) {
      if (!isRepairIdle.getAsBoolean()) {
        return false;
      }
      startBackfill(replica);
      return true;
    }
    // Until it has heard from a leader, a restarted replica may still resume a transfer.
    if (shardsToClean.get(replica.getShard())
        && (replica.isLeader() || replica.isCaughtUp(MAX_CAUGHT_UP_LAG_MS))) {
      shardsToClean.clear(replica.getShard());
      replica
          .getFileTasks()
          .execute(
              () -> deleteUnusedFiles(replica),
              () -> finishStep(replica, false),
              _ -> finishStep(replica, false));
      return true;
    }
    return false;
  }

  private void deleteUnusedFiles(Replica replica) {
    PartialSnapshot.deleteAll(
        loop.getNode().getPlatform().getFileSystem(),
        ShardLog.getDirectory(replica.getShard()),
        "");
    replica.getShardLog().deleteQuarantinedFiles();
  }

  private void replaceSegment(Replica replica, SegmentRange range) {
    loop.getNode().getFailures().recordDamage(replica.getLog().getPath(range));
    if (replica.getLog().getSegmentRanges().getLast().start().equals(range.start())) {
      replica
          .getFileTasks()
          .execute(
              replica.getLog()::sealActiveSegment,
              () -> finishStep(replica, false),
              _ -> finishStep(replica, false));
      return;
    }
    queryPeers(
        replica,
        range.end().index(),
        manifests ->
            copySegment(
                replica,
                manifests,
                range,
                isAdopted -> {
                  if (isAdopted) {
                    LOG.warn(
                        "Replaced the damaged segment of shard {} that starts at index {}",
                        replica.getShard(),
                        range.start().index() + 1);
                    loop.getMeterRegistry()
                        .counter("raftgraph.repair.replaced.segments")
                        .increment();
                  } else {
                    supersedeSegment(replica, range);
                  }
                  finishStep(replica, isAdopted);
                }));
  }

  /**
   * No peer sent the entries, but their effects are in memory: a snapshot saves those. It needs no
   * commit, because the peers may need it to form a majority.
   */
  private void supersedeSegment(Replica replica, SegmentRange range) {
    long savedIndex =
        Math.max(
            checkpointIndexes.getOrDefault(replica.getShard(), 0L),
            replica.getAppliedState().getSnapshotId().index());
    if (replica.isCurrent()
        && !replica.getRaft().isRepairing()
        && savedIndex < range.end().index()) {
      replica.requestLocalCheckpoint();
      checkpointIndexes.put(replica.getShard(), replica.getAppliedIndex());
      loop.getMeterRegistry().counter("raftgraph.repair.superseded.segments").increment();
    }
  }

  private void startBackfill(Replica replica) {
    LogPosition end = replica.getLog().getStart();
    Consumer<List<Manifest>> copyFromPeers =
        manifests ->
            manifests.stream()
                .map(Manifest::segmentStart)
                .filter(Objects::nonNull)
                .map(Objects::requireNonNull)
                .min(Comparator.comparingLong(LogPosition::index))
                .ifPresentOrElse(
                    start ->
                        copySegment(
                            replica,
                            manifests,
                            new SegmentRange(start, end),
                            isAdopted -> finishBackfill(replica, isAdopted)),
                    () -> finishStep(replica, false));
    replica
        .getFileTasks()
        .run(
            replica.getLog()::restoreQuarantinedSegment,
            isRestored -> {
              if (isRestored) {
                finishBackfill(replica, true);
              } else {
                queryPeers(replica, end.index(), copyFromPeers);
              }
            },
            _ -> finishStep(replica, false));
  }

  private void finishBackfill(Replica replica, boolean isAdopted) {
    loop.getMeterRegistry()
        .counter("raftgraph.repair.backfilled.segments")
        .increment(isAdopted ? 1 : 0);
    finishStep(replica, isAdopted);
  }

  private void queryPeers(Replica replica, long index, Consumer<List<Manifest>> onResult) {
    Receiver receiver = Receiver.of(replica);
    List<Integer> peers = receiver.selectPeers(replica.getRaft().configuration().members());
    // Learners need not answer. An override turns dead voters into learners, whose removal waits
    // for the backfill.
    List<Integer> voters = receiver.selectPeers(replica.getRaft().configuration().voters());
    ManifestQuery.start(
        receiver,
        peers,
        index,
        manifests -> {
          countMiss(
              replica,
              index,
              manifests.stream().map(Manifest::nodeId).toList().containsAll(voters)
                  && manifests.stream()
                      .allMatch(
                          manifest ->
                              manifest.segmentStart() == null && !manifest.hasQuarantinedEntry()));
          onResult.accept(manifests);
        });
  }

  /** Gives up an entry that every peer has repeatedly answered that it lacks. */
  private void countMiss(Replica replica, long index, boolean isMissingEverywhere) {
    Misses previous = missesByShard.remove(replica.getShard());
    if (!isMissingEverywhere) {
      return;
    }
    long configurationIndex = replica.getRaft().configuration().index();
    int earlierCount =
        previous != null
                && previous.index() == index
                && previous.configurationIndex() == configurationIndex
            ? previous.count()
            : 0;
    Misses misses = new Misses(index, configurationIndex, earlierCount + 1);
    missesByShard.put(replica.getShard(), misses);
    if (misses.count() >= MAX_MISS_COUNT) {
      losses.reportLostEntry(replica, index);
    }
  }

  private void copySegment(
      Replica replica, List<Manifest> manifests, SegmentRange range, Consumer<Boolean> onFinished) {
    SegmentCopySink sink = new SegmentCopySink(replica, range);
    new RecordTransfer<>(
            replica,
            new SourceSet(Receiver.of(replica), manifests, queue),
            range.start().index() + 1,
            range.end().index(),
            sink,
            _ -> sink.finishCopy(onFinished))
        .start(range.getSizeBytes());
  }
}
