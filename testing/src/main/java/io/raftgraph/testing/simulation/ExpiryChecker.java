package io.raftgraph.testing.simulation;

import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.retention.RetentionSettings;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.stream.StreamSettings;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.RetentionPolicy;
import io.raftgraph.protocol.v1.UpdateRetentionRequest;
import io.raftgraph.raft.Entry;
import io.raftgraph.testing.history.History;
import io.raftgraph.testing.history.Operation;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/**
 * Checks that each expiry of an edge, of retained changes or of a token was due, by true time and
 * by a policy that no acknowledged change had replaced.
 */
final class ExpiryChecker {
  /** Covers the error of the clock samples, and the interval in which an entry collects changes. */
  private static final long TOLERANCE_MS = 200;

  /** Wrong wall clocks may advance deletion time by 1 ms per interval. */
  private static final long CLOCK_SLEW_INTERVAL_MS = 10;

  private static final int SEGMENT_RECORD_HEADER_BYTES = 33;

  private final SimulatedCluster cluster;
  private final CommitObserver observer;
  private final History history;

  /** {@code history} must record every request that changes a policy. */
  ExpiryChecker(SimulatedCluster cluster, History history) {
    this.cluster = cluster;
    this.history = history;
    observer = cluster.observer;
  }

  /** Checks {@code entry}, which {@code replica} is the first to apply. */
  void checkCommit(Replica replica, Entry entry, long previousFloorSequence) {
    for (Change change : CommitObserver.decodeChanges(entry)) {
      if (change.getCause() == Change.Cause.EXPIRY
          && change.getOperation() == Change.Operation.DELETE_OUT_EDGE) {
        checkEdgeExpiry(change);
      }
    }
    RetentionFloor floor = RetentionFloor.read(replica.getState());
    if (floor.sequence() > previousFloorSequence) {
      checkFloor(replica, floor);
    }
  }

  /** Checks {@code TOKEN_EXPIRED} for a position that is at or after {@code sequence}. */
  void checkTokenExpiry(int shard, long sequence) {
    if (!isBelowFloor(shard, sequence)) {
      throw new PromiseViolation(
          "P6", "a token of shard", shard, "expired at the retained sequence", sequence);
    }
  }

  /** Checks {@code TOKEN_EXPIRED} in a snapshot that was requested at {@code requestTimeNs}. */
  void checkSnapshotExpiry(int shard, long requestTimeNs) {
    long leaseMs = cluster.settings.get(StreamSettings.SNAPSHOT_LEASE).toMillis();
    boolean mayHaveLostFile =
        observer.getLastResetNs(shard) >= requestTimeNs
            && (observer.isRebuilt(shard)
                || !Collections.disjoint(cluster.profile.faults(), DiskDamage.FAULTS));
    // A disk whose replica cannot be suspended ends snapshots. In a minority run, each one can be.
    boolean mayHaveFilledDisk =
        cluster.profile.faults().contains(Fault.LOW_DISK_SPACE)
            && cluster.lowDiskEndNs >= requestTimeNs;
    if (getMaxAgeMs(requestTimeNs) < leaseMs && !mayHaveLostFile && !mayHaveFilledDisk) {
      throw new PromiseViolation(
          "P6", "a snapshot of shard", shard, "expired within its lease of", leaseMs, "ms");
    }
  }

  boolean isBelowFloor(int shard, long sequence) {
    return sequence + 1 < observer.getHighestFloorSequence(shard);
  }

  private void checkEdgeExpiry(Change change) {
    String label = change.getEdge().getLabel();
    long ageMs =
        cluster.scheduler.getTrueTimeMs() + getToleranceMs() - change.getEdge().getTimestampMs();
    List<Operation> requests =
        listEffectiveChanges(
            operation ->
                operation.request() instanceof EdgeTtl ttl && ttl.getLabel().equals(label));
    if (requests.stream()
        .mapToLong(operation -> ((EdgeTtl) operation.request()).getTtlMs())
        .noneMatch(ttlMs -> ttlMs > 0 && ttlMs <= ageMs)) {
      throw new PromiseViolation("expiry", change, "was not due by any of", requests);
    }
    cluster.coverage.increment("expiry.edge_was_due");
  }

  private void checkFloor(Replica replica, RetentionFloor floor) {
    int shard = replica.getShard();
    List<Entry> log = observer.getEntries(replica);
    int lastExpiredIndex = (int) floor.index() - 1;
    while (CommitObserver.decodeChanges(log.get(lastExpiredIndex - 1)).isEmpty()) {
      lastExpiredIndex--;
    }
    // The survivor of a rebuild may lack the log.
    if (lastExpiredIndex <= cluster.logCopies.getLastDestroyedIndex(shard)
        || observer.isRebuilt(shard)) {
      return;
    }
    long ageMs = getMaxAgeMs(cluster.logCopies.getCreationTimeNs(shard, lastExpiredIndex));
    long laterBytes =
        log.subList(lastExpiredIndex, log.size()).stream()
            .mapToLong(entry -> SEGMENT_RECORD_HEADER_BYTES + entry.payload().length)
            .sum();
    List<RetentionPolicy> policies = listEffectiveRetentionPolicies();
    if (policies.stream()
        .noneMatch(
            policy ->
                policy.getTimeMs() <= ageMs
                    || (policy.getSizeBytes() > 0 && policy.getSizeBytes() <= laterBytes))) {
      throw new PromiseViolation(
          "P4",
          "shard %d dropped entry %d at an age of at most %d ms and with %d later bytes, under"
              .formatted(shard, lastExpiredIndex, ageMs, laterBytes),
          policies.toString().replace('\n', ' '));
    }
    cluster.coverage.increment("expiry.floor_was_due");
  }

  /** Requires that each update sets both fields. */
  private List<RetentionPolicy> listEffectiveRetentionPolicies() {
    List<Operation> updates =
        listEffectiveChanges(operation -> operation.request() instanceof UpdateRetentionRequest);
    List<RetentionPolicy> policies = new ArrayList<>();
    updates.forEach(
        update -> policies.add(((UpdateRetentionRequest) update.request()).getPolicy()));
    if (updates.stream().noneMatch(ExpiryChecker::isAcknowledged)) {
      policies.add(
          RetentionPolicy.newBuilder()
              .setTimeMs(cluster.settings.get(RetentionSettings.TIME).toMillis())
              .setSizeBytes(cluster.settings.get(RetentionSettings.SIZE))
              .build());
    }
    return policies;
  }

  /**
   * Returns the changes of one policy that may be in effect: those that had not ended before an
   * acknowledged change began.
   */
  private List<Operation> listEffectiveChanges(Predicate<Operation> isChange) {
    List<Operation> changes = history.getOperations().stream().filter(isChange).toList();
    long lastStartNs =
        changes.stream()
            .filter(ExpiryChecker::isAcknowledged)
            .mapToLong(Operation::startNs)
            .reduce(Long.MIN_VALUE, Math::max);
    return changes.stream()
        .filter(change -> change.endNs() > lastStartNs)
        .filter(change -> !change.hasFailedWith(ErrorCode.CONDITION_FAILED))
        .toList();
  }

  private static boolean isAcknowledged(Operation operation) {
    return !(operation.result() instanceof ErrorDetail);
  }

  private long getMaxAgeMs(long startNs) {
    return (cluster.scheduler.getNowNs() - startNs) / Scheduler.MILLISECOND_NS + getToleranceMs();
  }

  private long getToleranceMs() {
    long elapsedMs = cluster.scheduler.getNowNs() / Scheduler.MILLISECOND_NS;
    return TOLERANCE_MS
        + (cluster.hasReadWrongClock
            ? ClusterClock.TOLERANCE_MS + elapsedMs / CLOCK_SLEW_INTERVAL_MS
            : 0);
  }
}
