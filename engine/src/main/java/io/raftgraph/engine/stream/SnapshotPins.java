package io.raftgraph.engine.stream;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ErrorCode;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Creates, renews and expires the {@link SnapshotPin}s of the shards that one loop leads. */
final class SnapshotPins {
  private static final int MAX_PIN_COUNT = 1024;

  /** Each view may keep a superseded snapshot and its deltas in memory. */
  private static final int MAX_VIEW_COUNT = 4;

  private static final long EXPIRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private record Leadership(long term, long startNs, long lastCheckNs) {}

  private final Map<Integer, Leadership> leadershipsByShard = new HashMap<>();
  private final ClusterClock clock;
  private final SnapshotViews views;
  private final SnapshotPinAges ages;
  private final long leaseMs;
  private final long maxTimeMs;

  private SnapshotPins(
      EngineLoop loop, ClusterClock clock, SnapshotViews views, SnapshotPinAges ages) {
    this.clock = clock;
    this.views = views;
    this.ages = ages;
    this.leaseMs = loop.getSettings().get(StreamSettings.SNAPSHOT_LEASE).toMillis();
    this.maxTimeMs = loop.getSettings().get(StreamSettings.SNAPSHOT_MAX_TIME).toMillis();
  }

  static void install(
      EngineLoop loop,
      Replicas replicas,
      ClusterClock clock,
      SnapshotViews views,
      SnapshotPinAges ages) {
    SnapshotPins pins = new SnapshotPins(loop, clock, views, ages);
    replicas.addListener(views);
    LeaderCommand.register(
        replicas,
        StreamCalls.CREATE_PIN,
        (replica, request, _) ->
            pins.createPin(replica, request.readLong(), request.readBoolean()));
    LeaderCommand.register(
        replicas,
        StreamCalls.UPDATE_PIN,
        (replica, request, _) ->
            pins.updatePin(replica, request.readLong(), request.readBoolean()));
    LeaderCommand.register(
        replicas,
        StreamCalls.FIND_SNAPSHOT,
        (replica, request, reply) -> pins.findStart(replica, request.readLong()).writeTo(reply));
    loop.scheduleRepeating(EXPIRY_INTERVAL_NS, () -> replicas.getAll().forEach(pins::expirePins));
  }

  private void createPin(Replica replica, long pinId, boolean mustBeCurrent) {
    String key = SnapshotPin.createKey(pinId);
    if (replica.getEvaluator().getSystemValue(key) != null) {
      return;
    }
    Map<String, SnapshotPin> pins = listPins(replica);
    if (pins.size() >= MAX_PIN_COUNT) {
      throw createOverloadedError(replica);
    }
    long nowMs = clock.getTimeMs();
    SnapshotPin current =
        pins.values().stream()
            .filter(pin -> countLaterChanges(replica, pin) == 0)
            .findFirst()
            .orElse(null);
    // The consumer of an inactive pin may still buffer its rows, so sharing precedes eviction.
    boolean isFull = views.getViews(replica).size() >= MAX_VIEW_COUNT;
    SnapshotPin recent =
        pins.values().stream()
            .filter(pin -> (pin.isActive() || isFull) && isRecent(replica, pin))
            .findFirst()
            .orElse(null);
    long index = replica.getRaft().lastIndex() + 1;
    SnapshotPin pin;
    if (current != null) {
      pin = new SnapshotPin(current.index(), getCreationTimeMs(), nowMs + leaseMs, true, 0, index);
    } else if (recent != null && !mustBeCurrent) {
      // With its own creation time, a chain of bootstraps could hold one index indefinitely.
      pin = new SnapshotPin(recent.index(), recent.createdMs(), nowMs + leaseMs, true, 0, index);
    } else {
      evictViewIfFull(replica, pins);
      // The freeze adds a delta layer that every read visits until a checkpoint merges it.
      replica.requestCheckpoint();
      pin =
          new SnapshotPin(
              replica.getLastEvaluatedIndex(),
              getCreationTimeMs(),
              nowMs + leaseMs,
              true,
              0,
              index);
    }
    replica.getEvaluator().setSystemValue(key, pin.encode());
  }

  /** The deletion limit does not follow clocks that are behind, which would end a pin early. */
  private long getCreationTimeMs() {
    return Math.max(clock.getTimeMs(), clock.getDeletionLimitMs());
  }

  /** Returns the number of changes after the view of {@code pin}; the maximum if it has no view. */
  private long countLaterChanges(Replica replica, SnapshotPin pin) {
    SnapshotView view = views.getViews(replica).get(pin.index());
    return view == null || view.getPosition().historyId() != replica.getHistoryId()
        ? Long.MAX_VALUE
        : replica.getState().getNextSequence() - 1 - view.getPosition().sequence();
  }

  private boolean isRecent(Replica replica, SnapshotPin pin) {
    long retainedChangeCount =
        replica.getState().getNextSequence() - RetentionFloor.read(replica.getState()).sequence();
    return countLaterChanges(replica, pin) <= retainedChangeCount
        && Math.abs(getCreationTimeMs() - pin.createdMs()) < maxTimeMs / MAX_VIEW_COUNT;
  }

  /** Deletes the pins of the oldest view whose bootstraps have all finished. */
  private void evictViewIfFull(Replica replica, Map<String, SnapshotPin> pins) {
    Set<Long> indexes = new LinkedHashSet<>(views.getViews(replica).keySet());
    if (indexes.size() < MAX_VIEW_COUNT) {
      return;
    }
    pins.values().stream()
        .filter(SnapshotPin::isActive)
        .forEach(pin -> indexes.remove(pin.index()));
    long evictedIndex =
        indexes.stream().findFirst().orElseThrow(() -> createOverloadedError(replica));
    deletePins(replica, pin -> pin.index() == evictedIndex);
  }

  private ResumeToken findStart(Replica replica, long pinId) {
    SystemValue value = replica.getState().getSystemValue(SnapshotPin.createKey(pinId));
    SnapshotView view =
        value == null ? null : views.getViews(replica).get(SnapshotPin.decode(value).index());
    if (view == null) {
      throw new RaftGraphException(
          StreamErrors.createUnavailableError(replica.getShard(), "holds the new snapshot"));
    }
    return new SnapshotCursor(pinId, 0, ByteString.EMPTY).applyTo(view.getPosition());
  }

  private void updatePin(Replica replica, long pinId, boolean isActive) {
    String key = SnapshotPin.createKey(pinId);
    SystemValue value = replica.getEvaluator().getSystemValue(key);
    if (value != null) {
      SnapshotPin pin = SnapshotPin.decode(value);
      long expiryMs = Math.min(clock.getTimeMs() + leaseMs, pin.createdMs() + maxTimeMs);
      replica
          .getEvaluator()
          .setSystemValue(
              key,
              new SnapshotPin(
                      pin.index(),
                      pin.createdMs(),
                      expiryMs,
                      isActive,
                      pin.createdVersion(),
                      pin.createdIndex())
                  .encode());
    }
  }

  private void expirePins(Replica replica) {
    if (replica.isLeader()
        && !replica.getState().listSystemValues(SnapshotPin.KEY_PREFIX).isEmpty()) {
      replica.awaitWritable(Waiter.of(() -> deleteExpiredPins(replica), () -> {}));
    }
  }

  /**
   * No renewal succeeds without a leader, so a new or resumed one first leaves a lease for
   * renewals. Repeated changes of leader add at most one lease in total.
   */
  private void deleteExpiredPins(Replica leader) {
    long nowNs = leader.getLoop().getNowNs();
    Leadership leadership = leadershipsByShard.get(leader.getShard());
    long startNs =
        leadership != null
                && leadership.term() == leader.getTerm()
                && nowNs - leadership.lastCheckNs() < 3 * EXPIRY_INTERVAL_NS
            ? leadership.startNs()
            : nowNs;
    leadershipsByShard.put(leader.getShard(), new Leadership(leader.getTerm(), startNs, nowNs));
    boolean isNewLeader = nowNs - startNs < TimeUnit.MILLISECONDS.toNanos(leaseMs);
    leader
        .getEvaluator()
        .listSystemValues(SnapshotPin.KEY_PREFIX)
        .forEach(
            (key, value) -> {
              SnapshotPinAges.Age age = ages.getAge(leader, key, value);
              if (age.sinceRenewalMs() >= (isNewLeader ? 2 * leaseMs : leaseMs)
                  || age.sinceCreationMs() >= maxTimeMs
                  || SnapshotPin.decode(value).createdMs() + maxTimeMs < clock.getExpiryTimeMs()) {
                leader.getEvaluator().setSystemValue(key, null);
              }
            });
  }

  private static void deletePins(Replica replica, Predicate<SnapshotPin> filter) {
    listPins(replica)
        .forEach(
            (key, pin) -> {
              if (filter.test(pin)) {
                replica.getEvaluator().setSystemValue(key, null);
              }
            });
  }

  /** Returns the applied pins, with the updates and deletes that are pending for them. */
  private static Map<String, SnapshotPin> listPins(Replica replica) {
    Map<String, SnapshotPin> pins = new TreeMap<>();
    for (String key : replica.getState().listSystemValues(SnapshotPin.KEY_PREFIX).keySet()) {
      SystemValue value = replica.getEvaluator().getSystemValue(key);
      if (value != null) {
        pins.put(key, SnapshotPin.decode(value));
      }
    }
    return pins;
  }

  private static RaftGraphException createOverloadedError(Replica replica) {
    return new RaftGraphException(
        ErrorCode.OVERLOADED,
        "shard " + replica.getShard() + " serves too many snapshots; retry when one has finished");
  }
}
