package io.raftgraph.engine.repair;

import io.raftgraph.engine.background.BackgroundQueue;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.storage.SnapshotFiles;
import io.raftgraph.storage.SnapshotId;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.segment.SegmentRange;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;

/**
 * Reads the files of one loop's replicas in the background to find damage before it is needed.
 *
 * <p>A damaged segment is marked, and {@link SegmentRestorer} replaces it. A snapshot is the read
 * structure itself, so a damaged one closes the replica, which is then repaired from its peers.
 */
final class Scrubber {
  private static final long STEP_BYTES = 4 << 20;

  private final EngineLoop loop;
  private final Replicas replicas;
  private final BackgroundQueue queue;
  private final ArrayDeque<Replica> remainingReplicas = new ArrayDeque<>();
  private final BitSet suspectedShards = new BitSet();

  Scrubber(EngineLoop loop, Replicas replicas, BackgroundQueue queue) {
    this.loop = loop;
    this.replicas = replicas;
    this.queue = queue;
    scrubNextReplica();
  }

  /** Verifies the snapshot of {@code replica} without pacing, after a read of it failed. */
  void verifySnapshotNow(Replica replica) {
    if (!suspectedShards.get(replica.getShard())) {
      suspectedShards.set(replica.getShard());
      scrubSnapshot(replica, 0, false, () -> suspectedShards.clear(replica.getShard()));
    }
  }

  private void scrubNextReplica() {
    Replica replica = remainingReplicas.poll();
    if (replica != null) {
      scrubSnapshot(replica, 0, true, () -> scrubLog(replica));
      return;
    }
    loop.schedule(
        loop.getSettings().get(RepairSettings.SCRUB_INTERVAL).toNanos(),
        () -> {
          remainingReplicas.addAll(replicas.getAll());
          scrubNextReplica();
        });
  }

  private void scrubSnapshot(
      Replica replica, int firstChunk, boolean isPaced, Runnable onFinished) {
    SnapshotId id = replica.getAppliedState().getSnapshotId();
    if (id.index() == 0 || replica.isClosed()) {
      onFinished.run();
      return;
    }
    long byteCount = Math.min(STEP_BYTES, replica.getState().getGraph().getSnapshotBytes());
    SnapshotFiles snapshots = replica.getShardLog().getSnapshots();
    scheduleStep(
        isPaced,
        byteCount,
        () ->
            replica
                .getFileTasks()
                .run(
                    () -> snapshots.verifyUnlessSuperseded(id, firstChunk, STEP_BYTES),
                    nextChunk -> {
                      if (nextChunk == 0) {
                        onFinished.run();
                      } else {
                        scrubSnapshot(replica, nextChunk, isPaced, onFinished);
                      }
                    },
                    failure -> {
                      if (failure instanceof CorruptFileException corruption) {
                        replica.quarantine(corruption);
                      } else {
                        reportFailure(replica, failure);
                      }
                      onFinished.run();
                    }));
  }

  /**
   * Also verifies the segments that were sealed meanwhile, which would otherwise wait for the end
   * of the next pass. It does so only once, because the log may grow faster than {@code
   * scrub.rate}.
   */
  private void scrubLog(Replica replica) {
    List<SegmentRange> ranges = replica.getLog().getSegmentRanges();
    long lastIndex = replica.getLog().getLastIndex();
    scrubSegments(
        replica,
        ranges.iterator(),
        () ->
            scrubSegments(
                replica,
                listSealedAfter(replica, lastIndex).iterator(),
                () -> loop.runNextCycle(this::scrubNextReplica)));
  }

  private static List<SegmentRange> listSealedAfter(Replica replica, long index) {
    List<SegmentRange> ranges = replica.getLog().getSegmentRanges();
    return ranges.stream()
        .limit(Math.max(0, ranges.size() - 1))
        .filter(range -> range.end().index() > index)
        .toList();
  }

  private void scrubSegments(Replica replica, Iterator<SegmentRange> ranges, Runnable onFinished) {
    if (!ranges.hasNext()) {
      onFinished.run();
      return;
    }
    SegmentRange range = ranges.next();
    scheduleStep(
        true,
        range.getSizeBytes(),
        () ->
            replica
                .getFileTasks()
                .execute(
                    () -> replica.getLog().verifySegment(range.start()),
                    () -> scrubSegments(replica, ranges, onFinished),
                    failure -> {
                      reportFailure(replica, failure);
                      scrubNextReplica();
                    }));
  }

  private void scheduleStep(boolean isPaced, long byteCount, Runnable step) {
    loop.getMeterRegistry().counter("raftgraph.scrub.bytes").increment((double) byteCount);
    if (isPaced) {
      queue.submitTask(loop, byteCount, step);
    } else {
      step.run();
    }
  }

  private void reportFailure(Replica replica, Exception failure) {
    if (!replica.isClosed()) {
      loop.getNode()
          .getFailures()
          .recordFailure("the scrub of shard " + replica.getShard(), failure);
    }
  }
}
