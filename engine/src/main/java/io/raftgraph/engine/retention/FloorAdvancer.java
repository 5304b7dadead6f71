package io.raftgraph.engine.retention;

import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.PinnedCheckpoints;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.log.EntryReader;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.v1.RetentionPolicy;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.segment.LogEntry;
import io.raftgraph.storage.segment.LogPosition;
import io.raftgraph.storage.segment.SegmentLog;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves the retention floor of a shard while the replica leads it. Owned by the replica's loop. */
final class FloorAdvancer {
  private static final Logger LOG = LoggerFactory.getLogger(FloorAdvancer.class);

  /** A pin's value starts with the first index that it needs and its expiry in cluster time. */
  private static final String PIN_PREFIX = "pin/";

  /** Bounds how often that value is logged, and by how much it delays expiry. */
  private static final int UNRELIABLE_UPDATES_PER_RETENTION_TIME = 100;

  private static final int IDLE_SEARCHES_PER_RETENTION_TIME = 100;
  private static final long MAX_IDLE_SEARCH_INTERVAL_MS = TimeUnit.MINUTES.toMillis(1);

  private final Replica replica;
  private final SegmentLog log;
  private final RetentionPolicies policies;
  private final ClusterClock clock;
  private EntryAges ages = new EntryAges();
  private long agesHistoryId;
  private boolean isSearching;
  private long lastSearchNs;
  private long sampledOffset;
  private long sampledSequence;

  FloorAdvancer(Replica replica, RetentionPolicies policies, ClusterClock clock) {
    this.clock = clock;
    this.policies = policies;
    this.replica = replica;
    this.log = replica.getLog();
    takeWrittenBytes();
  }

  /** Returns the growth of the log since the last call, or 0 if that holds no change. */
  long takeWrittenBytes() {
    long offset = log.getEnd().offset();
    long sequence = replica.getState().getNextSequence();
    long writtenBytes = sequence == sampledSequence ? 0 : Math.max(0, offset - sampledOffset);
    sampledOffset = offset;
    sampledSequence = sequence;
    return writtenBytes;
  }

  /** Must be called periodically on every replica, and before {@link #advanceFloor}. */
  void recordEntryAges(RetentionPolicy policy) {
    if (agesHistoryId != replica.getHistoryId()) {
      // Another history has other entries at the same indexes.
      agesHistoryId = replica.getHistoryId();
      ages = new EntryAges();
    }
    ages.recordEnd(
        replica.getLoop().getNowNs(), log.getLastIndex(), !clock.mayBeBehind(), policy.getTimeMs());
  }

  /**
   * Logs that entries get too early a time, if the replica leads. A restart loses {@link #ages},
   * and a repaired replica never had them.
   */
  void logUnreliableTimes() {
    if (clock.mayBeBehind() && replica.isWritable()) {
      long limitMs = clock.getDeletionLimitMs();
      if (limitMs
          > decodeTimeMs(replica.getEvaluator().getSystemValue(SystemKeys.UNRELIABLE_TIMES))) {
        long marginMs =
            Math.clamp(
                policies.getPolicy().getTimeMs() / UNRELIABLE_UPDATES_PER_RETENTION_TIME,
                1000,
                TimeUnit.MINUTES.toMillis(1));
        replica
            .getEvaluator()
            .setSystemValue(
                SystemKeys.UNRELIABLE_TIMES,
                new WireWriter().writeLong(limitMs + marginMs).toByteArray());
      }
    }
  }

  private static long decodeTimeMs(@Nullable SystemValue value) {
    return value == null ? 0 : new WireReader(value.bytes()).readLong();
  }

  /** Returns the first index that an unexpired replicated pin needs, or {@link Long#MAX_VALUE}. */
  long getPinnedIndex(long timeMs) {
    long pinnedIndex = Long.MAX_VALUE;
    // A new floor would follow the pins that are not applied yet.
    Map<String, SystemValue> pins =
        replica.isWritable()
            ? replica.getEvaluator().listSystemValues(PIN_PREFIX)
            : replica.getState().listSystemValues(PIN_PREFIX);
    for (Map.Entry<String, SystemValue> pin : pins.entrySet()) {
      WireReader input = new WireReader(pin.getValue().bytes());
      long index = input.readLong();
      if (input.readLong() > timeMs || pin.getKey().startsWith(SystemKeys.SNAPSHOT_PIN_PREFIX)) {
        pinnedIndex = Math.min(pinnedIndex, index);
      }
    }
    return pinnedIndex;
  }

  /**
   * Ends the snapshots that keep the log above {@code sizeBytes}, so that a full disk takes writes
   * again. Their readers may have been killed.
   */
  void deleteSnapshotPinsAtFloor(long sizeBytes) {
    long floorIndex = RetentionFloor.read(replica.getState()).index();
    boolean exceedsSize =
        log.getSegmentRanges().stream()
            .anyMatch(
                range ->
                    range.end().index() >= floorIndex
                        && log.getEnd().offset() - range.end().offset() >= sizeBytes);
    if (exceedsSize
        && replica.isWritable()
        && PinnedCheckpoints.deletePins(replica, index -> index <= floorIndex)) {
      LOG.warn(
          "Ended a snapshot of shard {}, because the log after it has filled a disk; its readers must start again",
          replica.getShard());
    }
  }

  /**
   * Expires the entries that are older than the time of {@code policy}, or not in the last {@code
   * sizeBytes}, provided that the metadata group confirms {@code policy}.
   *
   * @param timeMs expiry time, which decides whether a pin has expired
   */
  void advanceFloor(long timeMs, RetentionPolicy policy, long sizeBytes) {
    long retentionMs = policy.getTimeMs();
    if (isSearching || canPostponeSearch(retentionMs, sizeBytes)) {
      return;
    }
    isSearching = true;
    lastSearchNs = replica.getLoop().getNowNs();
    LogPosition end = log.getEnd();
    long indexLimit = getPinnedIndex(timeMs);
    long deletionTimeMs = clock.getDeletionTimeMs();
    long expiredIndex = ages.getExpiredIndex();
    long reliableIndex = ages.findLastReliableIndex();
    long minTimeMs = decodeTimeMs(replica.getState().getSystemValue(SystemKeys.UNRELIABLE_TIMES));
    Predicate<LogPosition> isExpiredByAgeOrSize =
        position ->
            position.index() <= expiredIndex || end.offset() - position.offset() >= sizeBytes;
    searchFloor(
        replica,
        position ->
            position.index() < indexLimit
                && (isExpiredByAgeOrSize.test(position)
                    || (position.index() <= reliableIndex
                        && deletionTimeMs - Math.max(minTimeMs, position.timeMs()) >= retentionMs)),
        isExpiredByAgeOrSize,
        floor -> {
          if (!canLogFloor(floor, timeMs)) {
            isSearching = false;
            return;
          }
          policies.confirmPolicy(
              replica,
              confirmedPolicy -> {
                isSearching = false;
                if (confirmedPolicy.equals(policy) && canLogFloor(floor, timeMs)) {
                  replica.getEvaluator().setSystemValue(SystemKeys.RETENTION_FLOOR, floor.encode());
                }
              },
              () -> isSearching = false);
        },
        _ -> isSearching = false);
  }

  private boolean canLogFloor(RetentionFloor floor, long timeMs) {
    return replica.isWritable() && floor.index() <= getPinnedIndex(timeMs) && isWorthLogging(floor);
  }

  /**
   * A search wakes a background thread, so an idle node searches rarely while only age can expire
   * an entry.
   */
  private boolean canPostponeSearch(long retentionMs, long sizeBytes) {
    EngineLoop loop = replica.getLoop();
    long intervalMs =
        Math.min(retentionMs / IDLE_SEARCHES_PER_RETENTION_TIME, MAX_IDLE_SEARCH_INTERVAL_MS);
    return loop.isNodeIdle()
        && log.getEnd().offset() - log.getStart().offset() < sizeBytes
        && loop.getNowNs() - lastSearchNs < TimeUnit.MILLISECONDS.toNanos(intervalMs);
  }

  /**
   * Finds the floor after the applied entries of {@code replica} that satisfy {@code isExpired}.
   */
  static void searchFloor(
      Replica replica,
      Predicate<LogPosition> isExpired,
      Consumer<RetentionFloor> onFound,
      Consumer<Exception> onFailure) {
    searchFloor(replica, isExpired, _ -> true, onFound, onFailure);
  }

  /** The entries after the last expired command must also satisfy {@code isExpiredWithoutTime}. */
  private static void searchFloor(
      Replica replica,
      Predicate<LogPosition> isExpired,
      Predicate<LogPosition> isExpiredWithoutTime,
      Consumer<RetentionFloor> onFound,
      Consumer<Exception> onFailure) {
    SegmentLog log = replica.getLog();
    RetentionFloor lowest = RetentionFloor.read(replica.getState());
    RetentionFloor highest =
        new RetentionFloor(
            log.getLastIndex() + 1, replica.getState().getNextSequence(), Long.MAX_VALUE);
    replica
        .getFileTasks()
        .run(
            () -> findFloor(log, isExpired, isExpiredWithoutTime, lowest, highest),
            onFound,
            onFailure);
  }

  private static RetentionFloor findFloor(
      SegmentLog log,
      Predicate<LogPosition> isExpired,
      Predicate<LogPosition> isExpiredWithoutTime,
      RetentionFloor lowest,
      RetentionFloor highest) {
    LogPosition lastExpired =
        log.findPosition(
            position -> position.index() < highest.index() && isExpired.test(position));
    // Only a command logs a time. A later entry has that time too, although it may be much younger.
    while (lastExpired != null
        && lastExpired.index() >= lowest.index()
        && !isExpiredWithoutTime.test(lastExpired)
        && lacksLoggedTime(log, lastExpired.index())) {
      long retainedIndex = lastExpired.index();
      lastExpired = log.findPosition(position -> position.index() < retainedIndex);
    }
    if (lastExpired == null || lastExpired.index() < lowest.index()) {
      return lowest;
    }
    long floorIndex = lastExpired.index() + 1;
    long sequence = findSequence(log, floorIndex, highest);
    return new RetentionFloor(
        floorIndex,
        sequence,
        sequence == lowest.sequence()
            ? lowest.expiredTimeMs()
            : findLastChangeTimeMs(
                log, lowest, new RetentionFloor(floorIndex, sequence, lastExpired.timeMs())));
  }

  private static boolean lacksLoggedTime(SegmentLog log, long index) {
    try {
      return log.readEntries(index, 1).stream()
          .limit(1)
          .anyMatch(entry -> entry.type() != Entry.COMMAND);
    } catch (CorruptFileException e) {
      // A damaged segment must still expire.
      return false;
    }
  }

  /**
   * Returns the time of the last change between the floors {@code lowest} and {@code highest}, or
   * an upper bound if the log lacks that entry.
   */
  private static long findLastChangeTimeMs(
      SegmentLog log, RetentionFloor lowest, RetentionFloor highest) {
    long lowIndex = Math.max(lowest.index(), log.getStart().index());
    long highIndex = highest.index() - 1;
    try {
      // In a busy shard the last entry holds a change, so it is read first.
      for (long index = highIndex; lowIndex < highIndex; index = (lowIndex + highIndex + 1) / 2) {
        if (findSequence(log, index, highest) < highest.sequence()) {
          lowIndex = index;
        } else {
          highIndex = index - 1;
        }
      }
      long changeIndex = highIndex;
      LogPosition change = log.findPosition(position -> position.index() <= changeIndex);
      return change == null ? highest.expiredTimeMs() : change.timeMs();
    } catch (CorruptFileException e) {
      // A damaged segment must still expire.
      return highest.expiredTimeMs();
    }
  }

  /** Returns the sequence of the first change at or after {@code firstIndex}. */
  private static long findSequence(SegmentLog log, long firstIndex, RetentionFloor highest) {
    for (long index = firstIndex; index < highest.index(); index++) {
      LogEntry entry = log.readEntries(index, 1).getFirst();
      if (entry.type() == Entry.COMMAND) {
        return new EntryReader().wrap(entry.payload()).firstSequence();
      }
    }
    return highest.sequence();
  }

  /** A new floor is itself an entry, so an idle shard stops once no change or segment expires. */
  private boolean isWorthLogging(RetentionFloor floor) {
    RetentionFloor current =
        RetentionFloor.decode(replica.getEvaluator().getSystemValue(SystemKeys.RETENTION_FLOOR));
    return floor.sequence() > current.sequence()
        || log.getSegmentRanges().stream()
            .anyMatch(
                range ->
                    current.index() <= range.start().index()
                        && range.start().index() < floor.index());
  }
}
