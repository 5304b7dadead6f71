package io.raftgraph.engine.stream;

import io.raftgraph.engine.shard.Replica;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Measures the ages of the {@link SnapshotPin}s of one loop's replicas with the monotonic clock, so
 * that no step of cluster time extends them. A restart resets the ages, so they are lower bounds.
 */
final class SnapshotPinAges {
  private record PinKey(int shard, String key) {}

  /** When this loop first saw a pin, and its release; {@link Long#MAX_VALUE} before that. */
  private record Times(long firstSeenNs, long releaseNs) {}

  private Map<PinKey, Times> timesByPin = Map.of();
  private long lastUpdateNs;

  /** Must be called periodically. */
  void updateAges(Iterable<Replica> replicas, long nowNs) {
    Map<PinKey, Times> updatedTimes = new HashMap<>();
    for (Replica replica : replicas) {
      replica
          .getState()
          .listSystemValues(SnapshotPin.KEY_PREFIX)
          .forEach(
              (key, value) -> {
                PinKey pinKey = new PinKey(replica.getShard(), key);
                Times times = timesByPin.getOrDefault(pinKey, new Times(nowNs, Long.MAX_VALUE));
                long releaseNs =
                    SnapshotPin.decode(value).isActive()
                        ? Long.MAX_VALUE
                        : Math.min(times.releaseNs(), nowNs);
                updatedTimes.put(pinKey, new Times(times.firstSeenNs(), releaseNs));
              });
    }
    timesByPin = updatedTimes;
    lastUpdateNs = nowNs;
  }

  long getAgeMs(int shard, String key) {
    Times times = timesByPin.get(new PinKey(shard, key));
    return times == null ? 0 : TimeUnit.NANOSECONDS.toMillis(lastUpdateNs - times.firstSeenNs());
  }

  /** Returns the time since the release of a pin, or -1 if none was seen. */
  long getReleaseAgeMs(int shard, String key) {
    Times times = timesByPin.get(new PinKey(shard, key));
    return times == null || times.releaseNs() == Long.MAX_VALUE
        ? -1
        : TimeUnit.NANOSECONDS.toMillis(lastUpdateNs - times.releaseNs());
  }
}
