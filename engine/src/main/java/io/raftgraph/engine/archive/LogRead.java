package io.raftgraph.engine.archive;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.raftgraph.engine.background.BackgroundQueue;
import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.LogPoint;
import io.raftgraph.protocol.v1.ReadArchiveLogRequest;
import io.raftgraph.protocol.v1.ReadArchiveLogResponse;
import io.raftgraph.storage.segment.EncodedRecords;
import io.raftgraph.storage.segment.LogPosition;
import io.raftgraph.storage.segment.SegmentLog;
import java.nio.ByteBuffer;

/** Answers one {@link ReadArchiveLogRequest}. */
final class LogRead {
  private static final int MAX_RESPONSE_BYTES = 1 << 20;

  private final SourceCall call;
  private final Replica replica;
  private final ReadArchiveLogRequest request;
  private final ClusterClock clock;
  private final BackgroundQueue queue;
  private long startLagMs;

  LogRead(
      SourceCall call, ReadArchiveLogRequest request, ClusterClock clock, BackgroundQueue queue) {
    this.call = call;
    this.replica = call.getReplica();
    this.request = request;
    this.clock = clock;
    this.queue = queue;
  }

  /** Without a majority, the replica still serves the entries that it knows to be committed. */
  void start() {
    // In this order, a concurrent confirmation cannot pair a wrong time with no lag.
    startLagMs = clock.getMaxLagMs();
    long startTimeMs = clock.getTimeForLogMs();
    replica.awaitReadIndex(Waiter.of(() -> scheduleRead(startTimeMs), () -> scheduleRead(0)));
  }

  /** A waiter runs in the middle of an apply. */
  private void scheduleRead(long confirmedTimeMs) {
    replica.getLoop().runNextCycle(() -> readRecords(confirmedTimeMs));
  }

  private void readRecords(long confirmedTimeMs) {
    if (!call.checkReplica()) {
      return;
    }
    SegmentLog log = replica.getLog();
    LogPosition end = log.getEnd();
    LogPoint after = request.getAfter();
    ReadArchiveLogResponse.Builder response =
        ReadArchiveLogResponse.newBuilder()
            .setEnd(LogPoints.fromEnd(end, replica.getState()))
            .setMaxTimeLagMs(Math.max(0, Math.max(startLagMs, clock.getMaxLagMs())))
            .setConfirmedTimeMs(Math.min(confirmedTimeMs, clock.getTimeMs()))
            .setTimeMs(clock.getTimeMs())
            .setUptimeMs(clock.getUptime().getTimeMs())
            .setFeatureLevel(replica.getState().getFeatureLevel())
            .setIsLeader(replica.getRaft().isLeader());
    if (end.index() != replica.getAppliedIndex()) {
      call.fail(ErrorCode.UNAVAILABLE, "is installing a snapshot");
    } else if (!request.hasAfter()
        || (after.getIndex() == end.index() && after.getTerm() == end.term())) {
      call.respond(response.build());
    } else if (after.getIndex() > end.index()) {
      call.fail(
          confirmedTimeMs == 0 ? ErrorCode.UNAVAILABLE : ErrorCode.TOKEN_HISTORY_MISMATCH,
          "ends at entry %d, before the archived entry %d"
              .formatted(end.index(), after.getIndex()));
    } else if (after.getIndex() < log.getStart().index()) {
      boolean isExpired = after.getIndex() + 1 < RetentionFloor.read(replica.getState()).index();
      call.fail(
          isExpired ? ErrorCode.TOKEN_EXPIRED : ErrorCode.UNAVAILABLE,
          "no longer retains entry " + (after.getIndex() + 1));
    } else {
      replica
          .getFileTasks()
          .run(
              () -> readThrough(log, end.index()),
              records -> {
                queue.chargeBytes(records.size());
                call.respond(response.setRecords(records).build());
              },
              failure -> {
                if (failure instanceof RaftGraphException mismatch) {
                  call.fail(mismatch.getCode(), mismatch.getDetail().getMessage());
                } else {
                  call.failRead(failure.toString());
                }
              });
    }
  }

  /** Blocks. */
  private ByteString readThrough(SegmentLog log, long lastIndex) {
    LogPoint after = request.getAfter();
    LogPosition position = log.findPosition(candidate -> candidate.index() <= after.getIndex());
    if (position == null || position.index() != after.getIndex()) {
      throw new RaftGraphException(ErrorCode.UNAVAILABLE, "lacks entry " + after.getIndex());
    }
    if (position.term() != after.getTerm()) {
      throw new RaftGraphException(
          ErrorCode.TOKEN_HISTORY_MISMATCH,
          "has entry %d in term %d, but the archive has it in term %d"
              .formatted(after.getIndex(), position.term(), after.getTerm()));
    }
    ByteString records = ByteString.EMPTY;
    for (long index = after.getIndex() + 1;
        index <= lastIndex && records.size() < MAX_RESPONSE_BYTES; ) {
      byte[] part = log.readRecords(index, lastIndex, MAX_RESPONSE_BYTES - records.size());
      index += EncodedRecords.verify("of the log", ByteBuffer.wrap(part), index).getCount();
      records = records.concat(UnsafeByteOperations.unsafeWrap(part));
    }
    return records;
  }
}
