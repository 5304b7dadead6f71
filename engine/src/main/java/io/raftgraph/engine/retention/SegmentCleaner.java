package io.raftgraph.engine.retention;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.CleanupRequest;
import io.raftgraph.raft.Configuration;
import io.raftgraph.storage.segment.LogPosition;
import io.raftgraph.storage.segment.SegmentLog;
import io.raftgraph.storage.segment.SegmentRange;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the segments of one replica that are below the floor, its snapshot and every pin.
 *
 * <p>Replicas seal their segments at different indexes, so each asks the leader for the checkpoint
 * that it needs. It repeats a request until that has taken effect.
 */
final class SegmentCleaner {
  /** Checkpoints that only serve retention write at most this much per shard on average. */
  private static final long CHECKPOINT_BYTES_PER_SECOND = 256 << 10;

  /** On a low disk, a checkpoint writes at most this many bytes per byte of log that it frees. */
  private static final int MAX_WRITE_AMPLIFICATION = 8;

  /** Release 0.4.0 reports two overlapping segments as damage. */
  private static final int SEGMENT_OVERLAP_FEATURE_LEVEL = 2;

  private final Replica replica;
  private final SegmentLog log;
  private boolean isBusy;
  private long sequenceAtLastSeal = 1;
  private long blockedSinceNs = Long.MAX_VALUE;
  private long requestedCheckpointIndex;

  /** The floor that follows the segment that ends at {@link #searchedEnd}. */
  private @Nullable RetentionFloor floorAfterSegment;

  private @Nullable LogPosition searchedEnd;
  private boolean hasExpiredMirrors;

  SegmentCleaner(Replica replica) {
    this.replica = replica;
    this.log = replica.getLog();
  }

  /** With {@code isDiskLow}, a checkpoint that lets much log be deleted is requested at once. */
  void clean(long pinnedIndex, boolean isDiskLow) {
    RetentionFloor floor = RetentionFloor.read(replica.getState());
    replaceSnapshotWithExpiredMirrors(floor);
    long retainedIndex = Math.min(floor.index(), pinnedIndex);
    if (isBusy || retainedIndex <= log.getFirstIndex() || replica.getRaft().isRepairing()) {
      return;
    }
    List<SegmentRange> ranges = log.getSegmentRanges();
    if (ranges.size() <= 1) {
      // Expired changes in the open segment would otherwise stay until later writes fill it.
      if (floor.sequence() > sequenceAtLastSeal) {
        sequenceAtLastSeal = replica.getState().getNextSequence();
        runTask(log::sealActiveSegment);
      }
      return;
    }
    long oldestEndIndex = ranges.getFirst().end().index();
    long snapshotIndex = replica.getAppliedState().getSnapshotId().index();
    boolean needsTrim = oldestEndIndex >= retainedIndex;
    if (needsTrim
        && (pinnedIndex < floor.index()
            || !hasOnlyExpiredChanges(ranges.getFirst().end(), floor))) {
      return;
    }
    if (oldestEndIndex <= snapshotIndex) {
      blockedSinceNs = Long.MAX_VALUE;
      replica.getLoop().getMeterRegistry().counter("raftgraph.retention.truncations").increment();
      long endIndex = Math.min(retainedIndex, snapshotIndex + 1);
      boolean allowsOverlap =
          replica.getLoop().getTopology().getFeatureLevel() >= SEGMENT_OVERLAP_FEATURE_LEVEL;
      runTask(
          needsTrim
              ? () -> log.trimPrefix(endIndex, allowsOverlap)
              : () -> log.truncatePrefix(endIndex));
    } else {
      long expiredBytes =
          ranges.stream()
              .filter(range -> range.end().index() < retainedIndex)
              .mapToLong(SegmentRange::getSizeBytes)
              .sum();
      requestCheckpointIfDue(
          oldestEndIndex,
          isDiskLow
              && expiredBytes * MAX_WRITE_AMPLIFICATION
                  >= replica.getState().getGraph().getSnapshotBytes());
    }
  }

  /** Like {@link #clean} for a suspended replica, which can ask its leader for nothing. */
  void deleteSegmentsBefore(long retainedIndex) {
    long endIndex = Math.min(retainedIndex, replica.getAppliedState().getSnapshotId().index() + 1);
    List<SegmentRange> ranges = log.getSegmentRanges();
    if (!isBusy
        && !replica.getRaft().isRepairing()
        && ranges.size() > 1
        && ranges.getFirst().end().index() < endIndex) {
      runTask(() -> log.truncatePrefix(endIndex));
    }
  }

  static long getCheckpointDelayNs(Replica replica) {
    return TimeUnit.SECONDS.toNanos(
        replica.getState().getGraph().getSnapshotBytes() / CHECKPOINT_BYTES_PER_SECOND);
  }

  /** A checkpoint that was requested in an earlier term may not have committed. */
  void onRoleChanged() {
    requestedCheckpointIndex = 0;
  }

  /** Logs a checkpoint unless an earlier one includes {@code neededIndex}. Only on the leader. */
  void logCheckpoint(long neededIndex) {
    if (requestedCheckpointIndex < neededIndex) {
      replica.requestCheckpoint();
      requestedCheckpointIndex = replica.getLastEvaluatedIndex();
    }
  }

  /** A change whose target shard was unavailable outlasts its segment in the snapshot's outbox. */
  private void replaceSnapshotWithExpiredMirrors(RetentionFloor floor) {
    boolean hadExpiredMirrors = hasExpiredMirrors;
    hasExpiredMirrors = replica.getState().hasTrimmedSnapshotMirrorBefore(floor.sequence());
    if (hasExpiredMirrors) {
      requestCheckpointIfDue(replica.getAppliedState().getSnapshotId().index() + 1, false);
    } else if (hadExpiredMirrors) {
      blockedSinceNs = Long.MAX_VALUE;
    }
  }

  /**
   * Returns whether the segment that ends at {@code end} is known to have no retained change. Its
   * later entries, such as the floor itself, must neither keep erased data nor expire before an
   * archive has read them.
   */
  private boolean hasOnlyExpiredChanges(LogPosition end, RetentionFloor floor) {
    RetentionFloor next = floorAfterSegment;
    if (next == null || !end.equals(searchedEnd)) {
      isBusy = true;
      FloorAdvancer.searchFloor(
          replica,
          position -> position.index() <= end.index(),
          found -> {
            isBusy = false;
            searchedEnd = end;
            floorAfterSegment = found;
          },
          _ -> isBusy = false);
      return false;
    }
    return next.sequence() <= floor.sequence();
  }

  private void requestCheckpointIfDue(long neededIndex, boolean isUrgent) {
    long nowNs = replica.getLoop().getNowNs();
    blockedSinceNs = Math.min(blockedSinceNs, nowNs);
    if (isUrgent || nowNs - blockedSinceNs >= getCheckpointDelayNs(replica)) {
      sendToLeader(
          MessageType.CHECKPOINT_REQUEST, CleanupRequest.newBuilder().setIndex(neededIndex));
    }
  }

  private void sendToLeader(MessageType type, CleanupRequest.Builder request) {
    int leaderId = replica.getRaft().leaderId();
    if (leaderId != Configuration.NO_NODE && replica.isCurrent()) {
      replica
          .getLoop()
          .getMessenger()
          .sendToShard(leaderId, replica.getShard(), type)
          .writeMessage(request.setTerm(replica.getTerm()).build());
    }
  }

  private void runTask(Runnable task) {
    isBusy = true;
    replica
        .getFileTasks()
        .execute(
            task,
            () -> isBusy = false,
            _ -> {
              isBusy = false;
              sequenceAtLastSeal = 1;
            });
  }
}
