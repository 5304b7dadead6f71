package io.raftgraph.engine.shard;

import io.raftgraph.engine.background.BackgroundQueue;
import io.raftgraph.engine.background.BackgroundScheduler;
import io.raftgraph.engine.background.BackgroundScheduler.Priority;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Snapshot;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.ShardLog;
import io.raftgraph.storage.SnapshotId;
import io.raftgraph.storage.file.ChecksummedFileWriter;
import io.raftgraph.storage.file.CorruptFileException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Requests and writes the checkpoints of one replica.
 *
 * <p>The steps are: sync the segments, write and rename the snapshot, delete the older snapshots
 * that are not {@link PinnedCheckpoints}. After a crash, recovery maps the latest complete
 * snapshot, and replaying the marker repeats an interrupted checkpoint.
 */
final class Checkpointer {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);
  private static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(2);
  private static final int SNAPSHOT_TO_LOG_RATIO = 4;
  private static final int MIN_DELETE_COUNT = 2_000;
  private static final long BULK_IDLE_NS = TimeUnit.SECONDS.toNanos(3);

  /** Bulk writes that have ended get a checkpoint at this fraction of the usual threshold. */
  private static final int BULK_THRESHOLD_DIVISOR = 4;

  /**
   * The threshold grows by this factor while the node has the load of a failed one, and so the
   * least CPU to spare.
   */
  private static final int FAILOVER_THRESHOLD_FACTOR = 2;

  /** What the checkpoints of a node share. They run one at a time. */
  record Resources(BackgroundQueue queue, SnapshotRecycler recycler) {
    static Resources create(
        Settings settings, BackgroundScheduler scheduler, SnapshotRecycler recycler) {
      BackgroundQueue queue =
          scheduler.createSerialQueue(
              Priority.CHECKPOINT, settings.get(ShardSettings.CHECKPOINT_RATE));
      queue.setRateGrowth(Duration.ofSeconds(30), Long.MAX_VALUE);
      return new Resources(queue, recycler);
    }
  }

  private final Replica replica;
  private final EngineLoop loop;
  private final Platform platform;
  private final BackgroundQueue queue;
  private final SnapshotRecycler recycler;
  private final long minLogBytes;

  /** Spreads the checkpoints of equally loaded shards over time. */
  private double thresholdFactor;

  private long sampledBulkBytes;
  private long lastBulkWriteNs;
  private boolean isQueued;
  private @Nullable Checkpoint failedCheckpoint;
  private long retryAtNs;
  private @Nullable AtomicBoolean runningCancellation;
  private final List<Runnable> cancellationCallbacks = new ArrayList<>();

  Checkpointer(Replica replica, Resources resources) {
    this.replica = replica;
    this.loop = replica.getLoop();
    this.platform = loop.getNode().getPlatform();
    this.queue = resources.queue();
    this.recycler = resources.recycler();
    this.minLogBytes = loop.getSettings().get(ShardSettings.CHECKPOINT_LOG_SIZE);
    drawThresholdFactor();
  }

  void tick() {
    if (replica.isLeader() && replica.getRaft().canPropose() && isDue()) {
      request();
    }
    if (!isQueued
        && loop.getNowNs() >= retryAtNs
        && (failedCheckpoint != null || replica.getAppliedState().hasPendingCheckpoint())) {
      isQueued = true;
      queue.submitTask(loop, 0, this::start);
    }
  }

  /** Makes every replica checkpoint at the open entry. Only on the leader. */
  void request() {
    replica
        .getEvaluator()
        .setSystemValue(
            SystemKeys.CHECKPOINT_MARKER, new WireWriter().writeLong(getLogOffset()).toByteArray());
    drawThresholdFactor();
  }

  /**
   * Abandons the checkpoint in progress, and runs {@code onStopped} once it no longer uses the
   * replica's files.
   */
  void cancel(Runnable onStopped) {
    discardFailedCheckpoint();
    if (runningCancellation == null) {
      onStopped.run();
    } else {
      runningCancellation.set(true);
      cancellationCallbacks.add(onStopped);
    }
  }

  /** Frees what {@link #cancel} would, after the loop has stopped. */
  void discardFailedCheckpoint() {
    if (failedCheckpoint != null) {
      failedCheckpoint.frozenState().close();
      failedCheckpoint = null;
    }
  }

  private boolean isDue() {
    SystemValue marker = replica.getEvaluator().getSystemValue(SystemKeys.CHECKPOINT_MARKER);
    SystemValue appliedMarker = replica.getState().getSystemValue(SystemKeys.CHECKPOINT_MARKER);
    if (marker != null && (appliedMarker == null || appliedMarker.version() != marker.version())) {
      return false;
    }
    // A replica whose segments were lost counts offsets from its snapshot, below the marker's.
    long logBytes =
        Math.abs(getLogOffset() - (marker == null ? 0 : new WireReader(marker.bytes()).readLong()));
    // The size of the delta and the time of a replay follow the uncompressed size.
    logBytes += replica.getState().getCompressionSavingBytes();
    long thresholdBytes =
        Math.max(
            minLogBytes, replica.getState().getGraph().getSnapshotBytes() / SNAPSHOT_TO_LOG_RATIO);
    return isMostlyDeleted()
        || haveBulkWritesEnded(thresholdBytes / BULK_THRESHOLD_DIVISOR)
        || logBytes > thresholdFactor * thresholdBytes * FAILOVER_THRESHOLD_FACTOR
        || (logBytes > thresholdFactor * thresholdBytes && !hasFailoverLoad());
  }

  /** Returns whether the node is busy and leads a shard that another node should lead. */
  private boolean hasFailoverLoad() {
    Topology topology = loop.getTopology();
    return platform.isBusy()
        && IntStream.range(0, topology.getShardCount())
            .anyMatch(
                shard ->
                    topology.getLeader(shard) == loop.getNodeId()
                        && topology.getPreferredLeader(shard) != loop.getNodeId());
  }

  /** The rest of an import would otherwise stay in the delta, and be replayed by every restart. */
  private boolean haveBulkWritesEnded(long minBytes) {
    long bulkBytes = replica.getState().getBulkBytes();
    if (bulkBytes != sampledBulkBytes) {
      sampledBulkBytes = bulkBytes;
      lastBulkWriteNs = loop.getNowNs();
    }
    return bulkBytes > minBytes && loop.getNowNs() - lastBulkWriteNs > BULK_IDLE_NS;
  }

  /** Only a checkpoint frees deleted edges, and a shard that stops growing would take none. */
  private boolean isMostlyDeleted() {
    long deleteCount = replica.getState().getDeleteCount();
    GraphStore graph = replica.getState().getGraph();
    return deleteCount >= MIN_DELETE_COUNT
        && deleteCount
            > thresholdFactor
                * (graph.getEdgeCount(EdgeDirection.OUT) + graph.getEdgeCount(EdgeDirection.IN));
  }

  private long getLogOffset() {
    return replica.getLog().getEnd().offset();
  }

  private void drawThresholdFactor() {
    thresholdFactor = loop.getRandom().nextDouble(1, 2);
  }

  private void start() {
    boolean canWrite = !replica.isClosed() && !replica.getRaft().isRepairing();
    Checkpoint checkpoint = canWrite ? takeCheckpoint() : null;
    if (checkpoint == null) {
      endCheckpoint();
      return;
    }
    AtomicBoolean isCancelled = new AtomicBoolean();
    runningCancellation = isCancelled;
    SnapshotId previousId = replica.getAppliedState().getSnapshotId();
    Set<Long> pinnedIndexes = PinnedCheckpoints.listIndexes(replica.getState());
    Snapshot previous = replica.getState().getGraph().getSnapshot().retain();
    loop.runInBackground(
        Platform.Pool.BULK,
        () -> {
          try {
            return write(checkpoint, previousId, previous, pinnedIndexes, isCancelled);
          } finally {
            previous.release();
          }
        },
        snapshot -> {
          if (snapshot.isPresent() && !isCancelled.get()) {
            replica.getAppliedState().install(checkpoint, snapshot.get());
            loop.getMeterRegistry().counter("raftgraph.checkpoints").increment();
          }
          snapshot.ifPresent(Snapshot::release);
          platform.freeInBackground(checkpoint.frozenState()::close);
          endCheckpoint();
        },
        failure -> {
          failedCheckpoint = checkpoint;
          if (isCancelled.get()) {
            discardFailedCheckpoint();
          }
          if (failure instanceof UncheckedIOException) {
            LOG.warn(
                "The checkpoint of shard {} failed and will be retried: {}",
                replica.getShard(),
                failure.getMessage());
            retryAtNs = loop.getNowNs() + RETRY_DELAY_NS;
            endCheckpoint();
          } else if (failure instanceof CorruptFileException corruption) {
            endCheckpoint();
            replica.quarantine(corruption);
          } else {
            platform.halt(failure);
          }
        });
  }

  private @Nullable Checkpoint takeCheckpoint() {
    boolean isFailedPinned =
        failedCheckpoint != null
            && PinnedCheckpoints.listIndexes(replica.getState())
                .contains(failedCheckpoint.id().index());
    if (replica.getAppliedState().hasPendingCheckpoint() && !isFailedPinned) {
      discardFailedCheckpoint();
      return replica.getAppliedState().takePendingCheckpoint();
    }
    Checkpoint checkpoint = failedCheckpoint;
    failedCheckpoint = null;
    return checkpoint;
  }

  private Optional<Snapshot> write(
      Checkpoint checkpoint,
      SnapshotId previousId,
      Snapshot previous,
      Set<Long> pinnedIndexes,
      AtomicBoolean isCancelled)
      throws IOException {
    ShardLog log = replica.getShardLog();
    recycler.reuseFile(
        log.getSnapshots().preparePath(checkpoint.id()) + ChecksummedFileWriter.TEMPORARY_SUFFIX,
        previous.getSizeBytes());
    if (!checkpoint.write(platform.getFileSystem(), log, queue, isCancelled::get)) {
      return Optional.empty();
    }
    if (previousId.index() < checkpoint.id().index()
        && !pinnedIndexes.contains(previousId.index())) {
      recycler.retireFile(log.getSnapshots().getPath(previousId), previous);
    }
    Snapshot snapshot = AppliedState.mapSnapshot(platform, log, checkpoint.id());
    log.getSnapshots().deleteBefore(checkpoint.id(), pinnedIndexes);
    return Optional.of(snapshot);
  }

  private void endCheckpoint() {
    isQueued = false;
    runningCancellation = null;
    queue.finishTask(loop);
    List<Runnable> callbacks = List.copyOf(cancellationCallbacks);
    cancellationCallbacks.clear();
    callbacks.forEach(Runnable::run);
  }
}
