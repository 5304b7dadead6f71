package io.raftgraph.engine.repair;

import io.raftgraph.engine.background.BackgroundQueue;
import io.raftgraph.engine.retention.HistoryLosses;
import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.ReplicaListener;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.ShardSettings;
import io.raftgraph.storage.ShardLog;
import io.raftgraph.storage.segment.LogPosition;
import io.raftgraph.storage.segment.SegmentLog;
import io.raftgraph.storage.segment.SegmentRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies segments for current replicas: those that are damaged, and, newest first, the retained
 * history that precedes an installed snapshot. One step runs per shard at a time.
 */
final class SegmentRestorer implements ReplicaListener {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentRestorer.class);
  private static final long PASS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Concurrent steps overlap their round trips and syncs. {@link #queue} bounds their rate. */
  private static final int MAX_RUNNING_COUNT = 4;

  private static final int MAX_STEP_SEGMENT_COUNT = 64;
  private static final long MAX_STEP_BYTES = 1 << 20;
  static final long MAX_CAUGHT_UP_LAG_MS = 1000;

  private final EngineLoop loop;
  private final Replicas replicas;
  private final BackgroundQueue queue;
  private final IntFunction<SourceWindow> getWindow;
  private final BooleanSupplier isRepairIdle;
  private final BackfillSpace space;
  private final CopyBackoff backoff;
  private final SegmentLocator locator;
  private final SequencedSet<Integer> waitingShards = new LinkedHashSet<>();
  private final BitSet runningShards = new BitSet();

  /** The shards that may have quarantined or partial files. */
  private final BitSet shardsToClean = new BitSet();

  /** Per shard, the last index at which a checkpoint was requested to supersede a segment. */
  private final Map<Integer, Long> checkpointIndexes = new HashMap<>();

  /** Per shard, the retention floor below which the quarantined segments were last deleted. */
  private final Map<Integer, Long> cleanedFloorIndexes = new HashMap<>();

  /** The result of the part of a backfill step that needs no peer. */
  private record LocalStep(int restoredCount, long spaceLimit, boolean isSpaceLow) {}

  SegmentRestorer(
      EngineLoop loop,
      Replicas replicas,
      BackgroundQueue queue,
      IntFunction<SourceWindow> getWindow,
      BooleanSupplier isRepairIdle,
      BackfillSpace space,
      CopyBackoff backoff,
      HistoryLosses losses) {
    this.backoff = backoff;
    this.space = space;
    this.locator = new SegmentLocator(loop, losses);
    this.loop = loop;
    this.replicas = replicas;
    this.queue = queue;
    this.getWindow = getWindow;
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
    cleanedFloorIndexes.remove(replica.getShard());
    locator.resetMisses(replica.getShard());
  }

  @Override
  public void onStateReplaced(Replica replica) {
    cleanedFloorIndexes.remove(replica.getShard());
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
    if (backoff.isDelayed(replica)) {
      return false;
    }
    SegmentLog log = replica.getLog();
    List<SegmentRange> corruptRanges = log.getCorruptRanges();
    if (!corruptRanges.isEmpty()) {
      replaceSegment(replica, corruptRanges.getLast());
      return true;
    }
    long floorIndex = RetentionFloor.read(replica.getState()).index();
    if (RetentionFloor.needsBackfill(replica)) {
      if (cleanedFloorIndexes.getOrDefault(replica.getShard(), 0L) < floorIndex) {
        cleanedFloorIndexes.put(replica.getShard(), floorIndex);
        replica
            .getFileTasks()
            .execute(
                () -> log.deleteQuarantinedBefore(floorIndex),
                () -> finishStep(replica, true),
                _ -> finishStep(replica, true));
        return true;
      }
      if (!isRepairIdle.getAsBoolean()) {
        return false;
      }
      startBackfill(replica, floorIndex);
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
        PartialSnapshot.INSTALL_SUFFIX,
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
    locator.queryPeers(
        replica,
        range.end().index(),
        manifests ->
            copySegments(
                replica,
                manifests,
                List.of(
                    new SegmentTransfer.Range(
                        range.start(), range.end().index(), range.getSizeBytes())),
                adoptedCount -> {
                  boolean isAdopted = adoptedCount > 0;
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
                    dropPartlyExpiredSegment(replica, range);
                  }
                  finishStep(replica, isAdopted);
                }));
  }

  /**
   * No peer sent the entries, but their effects are in memory: a snapshot saves those. It needs no
   * commit, because the peers may need it to form a majority.
   */
  private void supersedeSegment(Replica replica, SegmentRange range) {
    if (requestCheckpoint(replica, range.end().index())) {
      loop.getMeterRegistry().counter("raftgraph.repair.superseded.segments").increment();
    }
  }

  /** Returns false if no checkpoint may start, or an earlier one includes {@code neededIndex}. */
  private boolean requestCheckpoint(Replica replica, long neededIndex) {
    long savedIndex =
        Math.max(
            checkpointIndexes.getOrDefault(replica.getShard(), 0L),
            replica.getAppliedState().getSnapshotId().index());
    if (replica.isCurrent() && !replica.getRaft().isRepairing() && savedIndex < neededIndex) {
      replica.requestLocalCheckpoint();
      checkpointIndexes.put(replica.getShard(), replica.getAppliedIndex());
      return true;
    }
    return false;
  }

  /**
   * Peers seal their segments at other indexes, so they may have deleted the expired start of the
   * damaged {@code range}. If one holds the rest, a backfill restores that.
   */
  private void dropPartlyExpiredSegment(Replica replica, SegmentRange range) {
    SegmentLog log = replica.getLog();
    long floorIndex = RetentionFloor.read(replica.getState()).index();
    if (replica.isClosed()
        || range.start().index() + 1 >= floorIndex
        || range.end().index() > replica.getAppliedState().getSnapshotId().index()) {
      return;
    }
    Receiver receiver = Receiver.of(replica);
    ManifestQuery.start(
        receiver,
        receiver.selectPeers(replica.getRaft().configuration().voters()),
        floorIndex,
        manifests -> {
          if (replica.isCurrent()
              && !replica.getRaft().isRepairing()
              && log.getCorruptRanges().contains(range)
              && manifests.stream()
                  .anyMatch(
                      manifest ->
                          !manifest.segmentStarts().isEmpty()
                              && manifest.end().index() >= range.end().index())) {
            replica
                .getFileTasks()
                .execute(() -> log.truncatePrefix(range.end().index() + 1), () -> {}, _ -> {});
          }
        });
  }

  /**
   * Returns whether one step restores that many segments. Each step waits for several round trips
   * and disk operations, so small segments share one.
   */
  static boolean fitsInStep(int segmentCount, long byteCount) {
    return segmentCount <= 1
        || (segmentCount <= MAX_STEP_SEGMENT_COUNT && byteCount <= MAX_STEP_BYTES);
  }

  private void startBackfill(Replica replica, long floorIndex) {
    long lastIndex = replica.getLog().getStart().index();
    replica
        .getFileTasks()
        .run(
            () ->
                new LocalStep(
                    restoreQuarantinedSegments(replica.getLog(), floorIndex),
                    space.measureLimit(),
                    space.isLow()),
            step -> {
              if (step.restoredCount() > 0) {
                finishBackfill(replica, step.restoredCount());
              } else {
                locator.queryPeers(
                    replica,
                    lastIndex,
                    manifests -> {
                      if (step.isSpaceLow()) {
                        evictOldestSegment(replica, manifests);
                      } else {
                        copyPredecessors(
                            replica, manifests, lastIndex, floorIndex, step.spaceLimit());
                      }
                    });
              }
            },
            _ -> finishStep(replica, false));
  }

  private static int restoreQuarantinedSegments(SegmentLog log, long floorIndex) {
    long endOffset = log.getStart().offset();
    int count = 0;
    while (log.getFirstIndex() > floorIndex
        && fitsInStep(count + 1, endOffset - log.getStart().offset())
        && log.restoreQuarantinedSegment()) {
      count++;
    }
    return count;
  }

  /**
   * Retention frees no space on a replica that lacks the oldest entries. Such a replica therefore
   * deletes its oldest segment, if its snapshot covers it and a majority of the voters holds it.
   */
  private void evictOldestSegment(Replica replica, List<Manifest> manifests) {
    SegmentLog log = replica.getLog();
    List<SegmentRange> ranges = log.getSegmentRanges();
    if (!replica.isCurrent() || replica.getRaft().isRepairing() || ranges.size() <= 1) {
      finishStep(replica, false);
      return;
    }
    long endIndex = ranges.getFirst().end().index();
    List<Integer> voters = replica.getRaft().configuration().voters();
    long holderCount =
        manifests.stream()
            .filter(manifest -> voters.contains(manifest.nodeId()))
            .filter(
                manifest ->
                    manifest.requested() != null
                        && !manifest.segmentStarts().isEmpty()
                        && manifest.end().index() >= endIndex)
            .count();
    if (holderCount <= voters.size() / 2) {
      finishStep(replica, false);
    } else if (endIndex > replica.getAppliedState().getSnapshotId().index()) {
      requestCheckpoint(replica, endIndex);
      finishStep(replica, false);
    } else {
      replica
          .getFileTasks()
          .execute(
              () -> log.truncatePrefix(endIndex + 1),
              () -> finishStep(replica, true),
              _ -> finishStep(replica, false));
    }
  }

  private void copyPredecessors(
      Replica replica, List<Manifest> manifests, long lastIndex, long floorIndex, long spaceLimit) {
    List<SegmentTransfer.Range> ranges =
        manifests.stream()
            .filter(manifest -> !manifest.segmentStarts().isEmpty())
            .min(Comparator.comparingLong(manifest -> manifest.segmentStarts().getLast().index()))
            .map(manifest -> listRanges(manifest, lastIndex, floorIndex))
            .orElse(List.of());
    long byteCount = ranges.stream().mapToLong(SegmentTransfer.Range::expectedBytes).sum();
    if (ranges.isEmpty() || !space.tryReserve(byteCount, spaceLimit)) {
      finishStep(replica, false);
      return;
    }
    copySegments(
        replica,
        manifests,
        ranges,
        adoptedCount -> {
          space.release(byteCount);
          finishBackfill(replica, adoptedCount);
        });
  }

  /** Uses only the offsets of {@code source}, because a recovery can restart a replica's at 0. */
  private List<SegmentTransfer.Range> listRanges(Manifest source, long lastIndex, long floorIndex) {
    List<SegmentTransfer.Range> ranges = new ArrayList<>();
    LogPosition end = source.requested();
    // The segments are adopted together, so a step takes at most a quarter of a second of the rate.
    long remainingBytes = queue.getRate() / 4;
    for (LogPosition start : source.segmentStarts()) {
      long endIndex = end == null ? lastIndex : end.index();
      long expectedBytes =
          end == null
              ? loop.getSettings().get(ShardSettings.SEGMENT_SIZE)
              : end.offset() - start.offset();
      remainingBytes -= expectedBytes;
      if (endIndex < floorIndex || (remainingBytes < 0 && !ranges.isEmpty())) {
        break;
      }
      ranges.add(new SegmentTransfer.Range(start, endIndex, expectedBytes));
      end = start;
    }
    return ranges;
  }

  private void finishBackfill(Replica replica, int segmentCount) {
    loop.getMeterRegistry().counter("raftgraph.repair.backfilled.segments").increment(segmentCount);
    finishStep(replica, segmentCount > 0);
  }

  private void copySegments(
      Replica replica,
      List<Manifest> manifests,
      List<SegmentTransfer.Range> ranges,
      IntConsumer onFinished) {
    SourceSet sources = new SourceSet(Receiver.of(replica), manifests, queue, getWindow);
    new SegmentTransfer(replica, ranges, sources, backoff, onFinished).start();
  }
}
