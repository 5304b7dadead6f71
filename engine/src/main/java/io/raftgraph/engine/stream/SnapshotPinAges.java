package io.raftgraph.engine.stream;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.raft.Configuration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Measures the ages of the {@link SnapshotPin}s of one loop's replicas with the monotonic clock, so
 * that no step of cluster time changes them. No renewal succeeds during a pause or without a
 * leader, so that time does not count.
 */
final class SnapshotPinAges {
  private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private record PinKey(int shard, String key) {}

  /** The lower bounds for the time since a pin was created and since it got {@code version}. */
  record Age(long version, long sinceCreationMs, long sinceRenewalMs) {}

  private Map<PinKey, Age> ages = Map.of();
  private long lastUpdateNs;

  static SnapshotPinAges install(EngineLoop loop, Replicas replicas) {
    SnapshotPinAges pinAges = new SnapshotPinAges();
    loop.scheduleRepeating(INTERVAL_NS, () -> pinAges.updateAges(replicas, loop.getNowNs()));
    return pinAges;
  }

  Age getAge(Replica replica, String key, SystemValue value) {
    return advanceAge(new PinKey(replica.getShard(), key), value.version(), 0);
  }

  private Age advanceAge(PinKey key, long version, long elapsedMs) {
    Age age = ages.get(key);
    return age == null
        ? new Age(version, 0, 0)
        : new Age(
            version,
            age.sinceCreationMs() + elapsedMs,
            age.version() == version ? age.sinceRenewalMs() + elapsedMs : 0);
  }

  private void updateAges(Replicas replicas, long nowNs) {
    long elapsedNs = nowNs - lastUpdateNs;
    lastUpdateNs = nowNs;
    Map<PinKey, Age> updatedAges = new HashMap<>();
    for (Replica replica : replicas.getAll()) {
      boolean wasRenewable =
          elapsedNs < 3 * INTERVAL_NS && replica.getRaft().leaderId() != Configuration.NO_NODE;
      long elapsedMs = wasRenewable ? TimeUnit.NANOSECONDS.toMillis(elapsedNs) : 0;
      replica
          .getState()
          .listSystemValues(SnapshotPin.KEY_PREFIX)
          .forEach(
              (key, value) -> {
                PinKey pinKey = new PinKey(replica.getShard(), key);
                updatedAges.put(pinKey, advanceAge(pinKey, value.version(), elapsedMs));
              });
    }
    ages = updatedAges;
  }
}
