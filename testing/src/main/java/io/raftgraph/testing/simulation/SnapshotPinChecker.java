package io.raftgraph.testing.simulation;

import io.raftgraph.engine.shard.PinnedCheckpoints;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.stream.StreamSettings;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.storage.SnapshotId;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Checks that nothing renews a snapshot's pin, that no pin outlasts its release or its maximum
 * time, and that each replica stores exactly its latest and the pinned snapshot files.
 */
final class SnapshotPinChecker {
  /** A pin is written at its creation and at its release. */
  private static final int MAX_WRITE_COUNT = 2;

  /** Covers the intervals of the leader's checks. */
  private static final long TOLERANCE_NS = 3 * Scheduler.SECOND_NS;

  private record PinKey(int shard, long historyId, String key) {}

  private record PinRecord(long createdNs, long lastWriteNs, long version, int writeCount) {}

  private final SimulatedCluster cluster;
  private final Map<PinKey, PinRecord> recordsByPin = new HashMap<>();

  SnapshotPinChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Checks the entry that {@code replica} is the first to apply. */
  void checkCommit(Replica replica) {
    Map<String, SystemValue> pins = listPins(replica);
    // A retransmitted call may create a deleted pin again, which then is a new pin.
    recordsByPin
        .keySet()
        .removeIf(pin -> pin.equals(createKey(replica, pin.key())) && !pins.containsKey(pin.key()));
    pins.forEach((key, value) -> recordPin(createKey(replica, key), value));
  }

  private void recordPin(PinKey key, SystemValue value) {
    long nowNs = cluster.scheduler.getNowNs();
    PinRecord pin =
        recordsByPin.computeIfAbsent(key, _ -> new PinRecord(nowNs, nowNs, value.version(), 1));
    if (pin.version() == value.version()) {
      return;
    }
    if (pin.writeCount() == MAX_WRITE_COUNT) {
      throw new PromiseViolation("erasure", key, "was renewed");
    }
    recordsByPin.put(key, new PinRecord(pin.createdNs(), nowNs, value.version(), MAX_WRITE_COUNT));
    cluster.coverage.increment("snapshot.pin_released");
  }

  /** Returns what a healed cluster must still resolve. */
  List<String> findUnmetConditions() {
    List<String> unmetConditions = new ArrayList<>();
    for (SimulatedProcess process : cluster.getProcesses()) {
      process.forEachReplica(
          replica -> {
            checkFiles(replica, unmetConditions);
            listPins(replica).keySet().stream()
                .filter(key -> isOverdue(replica, key))
                .forEach(key -> unmetConditions.add(createKey(replica, key) + " is overdue"));
          });
    }
    return unmetConditions;
  }

  private void checkFiles(Replica replica, List<String> unmetConditions) {
    Set<Long> expectedIndexes = PinnedCheckpoints.listIndexes(replica.getState());
    long latestIndex = replica.getAppliedState().getSnapshotId().index();
    Set<Long> storedIndexes = new TreeSet<>();
    replica.getShardLog().getSnapshots().list().stream()
        .map(SnapshotId::index)
        .filter(index -> index < latestIndex || expectedIndexes.contains(index))
        .forEach(storedIndexes::add);
    if (!storedIndexes.equals(expectedIndexes)) {
      unmetConditions.add(
          "the snapshots %s are pinned, and %s are stored, in %s"
              .formatted(expectedIndexes, storedIndexes, Convergence.describeReplica(replica)));
    }
  }

  /** The restart of a replica resets the ages that it measures. */
  private boolean isOverdue(Replica replica, String key) {
    PinRecord pin = recordsByPin.get(createKey(replica, key));
    if (pin == null) {
      return false;
    }
    long resetNs = cluster.observer.getLastResetNs(replica.getShard());
    long endNs =
        Math.max(resetNs, pin.createdNs())
            + cluster.settings.get(StreamSettings.SNAPSHOT_MAX_TIME).toNanos();
    if (pin.writeCount() == MAX_WRITE_COUNT) {
      long leaseNs = cluster.settings.get(StreamSettings.SNAPSHOT_LEASE).toNanos();
      endNs = Math.min(endNs, Math.max(resetNs, pin.lastWriteNs()) + leaseNs);
    }
    return cluster.scheduler.getNowNs() > endNs + TOLERANCE_NS;
  }

  private static Map<String, SystemValue> listPins(Replica replica) {
    return replica.getState().listSystemValues(SystemKeys.SNAPSHOT_PIN_PREFIX);
  }

  private static PinKey createKey(Replica replica, String key) {
    return new PinKey(replica.getShard(), replica.getHistoryId(), key);
  }
}
