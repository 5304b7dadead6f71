package io.raftgraph.engine.stream.fetch;

import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.clock.HeldBackTimes;
import io.raftgraph.engine.clock.LoggedTimeSearch;
import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.stream.StartTimeWait;
import io.raftgraph.engine.stream.StreamErrors;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.log.EntryReader;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.Timestamps;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.segment.LogEntry;
import io.raftgraph.storage.segment.LogPosition;
import io.raftgraph.storage.segment.SegmentLog;

/** Finds a replica's latest position, its earliest one, and the position at a time. */
public final class PositionFinder {
  private final ClusterClock clock;
  private final FetchService fetches;

  private PositionFinder(ClusterClock clock, FetchService fetches) {
    this.clock = clock;
    this.fetches = fetches;
  }

  public static void install(Replicas replicas, ClusterClock clock, FetchService fetches) {
    PositionFinder finder = new PositionFinder(clock, fetches);

    replicas.registerCallHandler(
        MessageType.FIND_LATEST,
        (replica, caller, _) ->
            replica.awaitLeaderRead(
                Waiter.of(() -> getLatest(replica).writeTo(caller.reply()), caller::redirect)));
    replicas.registerCallHandler(
        MessageType.FIND_EARLIEST,
        (replica, caller, _) -> {
          if (fetches.checkServing(replica, caller)) {
            getEarliest(replica).writeTo(caller.reply());
          }
        });
    replicas.registerCallHandler(
        MessageType.FIND_TIME,
        (replica, caller, input) -> finder.handleFindTime(replica, caller, input.readLong()));
  }

  /**
   * Returns the index of the replicated retention floor.
   *
   * @throws RaftGraphException {@code TOKEN_EXPIRED} if a change after {@code sequence} is below it
   */
  static long checkRetained(Replica replica, long sequence, String subject) {
    RetentionFloor floor = RetentionFloor.read(replica.getState());
    if (sequence + 1 < floor.sequence()) {
      throw new RaftGraphException(StreamErrors.createExpiredError(subject, getEarliest(replica)));
    }
    return floor.index();
  }

  static ResumeToken getEarliest(Replica replica) {
    RetentionFloor floor = RetentionFloor.read(replica.getState());
    return new ResumeToken(
        replica.getHistoryId(), replica.getShard(), floor.index() - 1, 0, floor.sequence() - 1);
  }

  private static ResumeToken getLatest(Replica replica) {
    return new ResumeToken(
        replica.getHistoryId(),
        replica.getShard(),
        replica.getAppliedIndex(),
        replica.getAppliedState().getTerm(),
        replica.getState().getNextSequence() - 1);
  }

  private void handleFindTime(Replica replica, Caller caller, long timeMs) {
    Timestamps.checkNotInSeconds("from_time_ms", timeMs);
    // The lag of an unconfirmed clock has no bound.
    long maxTimeMs = clock.getMaxLagMs() + clock.getTimeMs() + StartTimeWait.MAX_FUTURE_TIME_MS;
    if (timeMs > Math.min(maxTimeMs, Limits.MAX_TIMESTAMP_MS)) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          "from_time_ms is in the future; it counts milliseconds since 1970-01-01T00:00:00Z");
    }
    replica.awaitReadIndex(
        Waiter.of(
            () ->
                searchInBackground(
                    replica,
                    caller,
                    HeldBackTimes.getStartTimeMs(replica.getState(), clock, timeMs),
                    clock.getTimeMs()),
            caller::redirect));
  }

  private void searchInBackground(Replica replica, Caller caller, long timeMs, long nowMs) {
    EngineLoop loop = replica.getLoop();
    SegmentLog segments = replica.getLog();
    ErrorDetail unavailable =
        StreamErrors.createUnavailableError(replica.getShard(), "holds the log at from_time_ms");
    // The end of the log would precede changes that are earlier than a future time.
    if (timeMs > nowMs || lacksRetainedEntries(replica)) {
      caller.redirect(unavailable);
      return;
    }
    ResumeToken latest = getLatest(replica);

    loop.runInBackground(
        Platform.Pool.IO,
        () -> findTime(segments, timeMs, nowMs, latest),
        position -> {
          // The installation of a snapshot may have emptied the log during the search.
          if (lacksRetainedEntries(replica)) {
            caller.redirect(unavailable);
          } else if (fetches.checkServing(replica, caller)) {
            // The log may start after timeMs although every change since then is retained.
            boolean isAtFloor =
                position.index() == 0
                    && RetentionFloor.read(replica.getState()).expiredTimeMs() < timeMs;
            replyIfRetained(replica, caller, isAtFloor ? getEarliest(replica) : position);
          }
        },
        _ -> caller.redirect(unavailable));
  }

  private static boolean lacksRetainedEntries(Replica replica) {
    return replica.getLog().getFirstIndex() > RetentionFloor.read(replica.getState()).index();
  }

  private static void replyIfRetained(Replica replica, Caller caller, ResumeToken position) {
    try {
      checkRetained(replica, position.sequence(), "every change since from_time_ms");
      position.writeTo(caller.reply());
    } catch (RaftGraphException e) {
      caller.fail(e.getDetail());
    }
  }

  /**
   * Returns the position before the first change at {@code timeMs}; the log's origin if unknown.
   */
  private static ResumeToken findTime(
      SegmentLog segments, long timeMs, long nowMs, ResumeToken latest) {
    long lastEarlierIndex = LoggedTimeSearch.findLastIndexBefore(segments, timeMs, nowMs);
    LogPosition before =
        segments.findPosition(
            position -> position.timeMs() < timeMs || position.index() <= lastEarlierIndex);
    if (before == null) {
      return new ResumeToken(latest.historyId(), latest.shard(), 0, 0, 0);
    }
    for (long index = before.index() + 1; index <= latest.index(); index++) {
      LogEntry entry = segments.readEntries(index, 1).getFirst();
      if (entry.type() == Entry.COMMAND) {
        long firstSequence = new EntryReader().wrap(entry.payload()).firstSequence();
        return new ResumeToken(
            latest.historyId(), latest.shard(), index, entry.term(), firstSequence - 1);
      }
    }
    return latest;
  }
}
