package io.raftgraph.engine.stream.snapshot;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.clock.UptimeClock;
import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.PinnedCheckpoints;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.stream.LeaderCommand;
import io.raftgraph.engine.stream.SnapshotCursor;
import io.raftgraph.engine.stream.StreamCalls;
import io.raftgraph.engine.stream.StreamErrors;
import io.raftgraph.engine.stream.StreamSettings;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.engine.wire.proto.CreatePinRequest;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Creates, releases and expires the {@link SnapshotPin}s of the shards that one loop leads. */
public final class SnapshotPins {
  private static final int MAX_PIN_COUNT = 1024;

  /** Each view keeps a superseded snapshot file on every replica. */
  private static final int MAX_VIEW_COUNT = 4;

  private static final long EXPIRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private final UptimeClock uptime;
  private final SnapshotViews views;
  private final IntPredicate isAnyDiskAtReserve;
  private final long leaseMs;
  private final long maxTimeMs;

  private SnapshotPins(
      EngineLoop loop, ClusterClock clock, SnapshotViews views, IntPredicate isAnyDiskAtReserve) {
    this.isAnyDiskAtReserve = isAnyDiskAtReserve;
    this.uptime = clock.getUptime();
    this.views = views;
    this.leaseMs = loop.getSettings().get(StreamSettings.SNAPSHOT_LEASE).toMillis();
    this.maxTimeMs = loop.getSettings().get(StreamSettings.SNAPSHOT_MAX_TIME).toMillis();
  }

  /** {@code isAnyDiskAtReserve} takes a shard. */
  public static void install(
      EngineLoop loop,
      Replicas replicas,
      ClusterClock clock,
      SnapshotViews views,
      IntPredicate isAnyDiskAtReserve) {
    SnapshotPins pins = new SnapshotPins(loop, clock, views, isAnyDiskAtReserve);
    LeaderCommand.register(
        replicas,
        MessageType.CREATE_PIN,
        (replica, body, _) -> {
          CreatePinRequest request = body.readMessage(CreatePinRequest.parser());
          pins.createPin(replica, request.getPinId(), request.getCurrent());
        });
    LeaderCommand.register(
        replicas,
        MessageType.RELEASE_PIN,
        (replica, request, _) -> releasePin(replica, request.readLong(), clock.getUptime()));
    LeaderCommand.register(
        replicas,
        MessageType.FIND_SNAPSHOT,
        (replica, request, reply) -> pins.findStart(replica, request.readLong()).writeTo(reply));
    loop.scheduleRepeating(EXPIRY_INTERVAL_NS, () -> replicas.getAll().forEach(pins::expirePins));
  }

  /** Makes the shard's leader release the pin that {@code token} names, if any. */
  public static void requestRelease(
      EngineLoop loop, ResumeToken token, Runnable onDone, Consumer<ErrorDetail> onFailure) {
    long pinId = SnapshotPin.getId(token);
    if (pinId == 0) {
      onDone.run();
    } else {
      requestRelease(loop, token.shard(), pinId, onDone, onFailure);
    }
  }

  /** Makes the leader of {@code shard} release the pin {@code pinId}, if it exists. */
  public static void requestRelease(
      EngineLoop loop, int shard, long pinId, Runnable onDone, Consumer<ErrorDetail> onFailure) {
    StreamCalls.sendChange(
        loop,
        shard,
        MessageType.RELEASE_PIN,
        output -> output.writeLong(pinId),
        _ -> onDone.run(),
        onFailure);
  }

  /** Ignores a pin that is released or absent. Requires {@link Replica#isWritable}. */
  public static void releasePin(Replica leader, long pinId, UptimeClock uptime) {
    String key = SnapshotPin.createKey(pinId);
    SystemValue value = leader.getEvaluator().getSystemValue(key);
    SnapshotPin pin = value == null ? null : SnapshotPin.decode(value);
    if (pin != null && pin.isActive()) {
      uptime.advanceTo(pin.writeUptimeMs());
      leader.getEvaluator().setSystemValue(key, pin.rewriteAt(uptime.getTimeMs(), false).encode());
    }
  }

  private void createPin(Replica replica, long pinId, boolean mustBeCurrent) {
    String key = SnapshotPin.createKey(pinId);
    if (replica.getEvaluator().getSystemValue(key) != null) {
      return;
    }
    Map<String, SnapshotPin> pins = listPins(replica);
    if (pins.size() >= MAX_PIN_COUNT) {
      throw refuseAndEvictIdlePins(replica);
    }
    advanceUptime(pins.values());
    long nowMs = uptime.getTimeMs();
    SnapshotPin current =
        pins.values().stream()
            .filter(pin -> countLaterChanges(replica, pin) == 0)
            .findFirst()
            .orElse(null);
    // The consumer of an inactive pin may still buffer its rows, so sharing precedes eviction.
    boolean isFull = listIndexes(pins.values()).size() >= MAX_VIEW_COUNT;
    SnapshotPin recent =
        pins.values().stream()
            .filter(pin -> (pin.isActive() || isFull) && isRecent(replica, pin))
            .findFirst()
            .orElse(null);
    SnapshotPin pin;
    if (current != null) {
      pin = new SnapshotPin(current.index(), nowMs, nowMs, true);
    } else if (recent != null && !mustBeCurrent) {
      // With its own creation time, a chain of bootstraps could hold one index indefinitely.
      pin = new SnapshotPin(recent.index(), recent.startUptimeMs(), nowMs, true);
    } else {
      if (isFull && !evictOldestView(replica, (_, other) -> !other.isActive())) {
        throw refuseAndEvictIdlePins(replica);
      }
      replica.requestCheckpoint();
      pin = new SnapshotPin(replica.getLastEvaluatedIndex(), nowMs, nowMs, true);
    }
    replica.getEvaluator().setSystemValue(key, pin.encode());
  }

  /** A restart of all nodes can set uptime back, but not behind {@code pins}. */
  private void advanceUptime(Collection<SnapshotPin> pins) {
    pins.forEach(pin -> uptime.advanceTo(pin.writeUptimeMs()));
  }

  /**
   * Returns the number of applied changes after the view of {@code pin}; the maximum if it has no
   * view.
   */
  private long countLaterChanges(Replica replica, SnapshotPin pin) {
    if (pin.index() > replica.getAppliedIndex()) {
      return 0;
    }
    SnapshotView view = views.getViews(replica).get(pin.index());
    return view == null || view.getPosition().historyId() != replica.getHistoryId()
        ? Long.MAX_VALUE
        : replica.getState().getNextSequence() - 1 - view.getPosition().sequence();
  }

  private boolean isRecent(Replica replica, SnapshotPin pin) {
    long retainedChangeCount =
        replica.getState().getNextSequence() - RetentionFloor.read(replica.getState()).sequence();
    return countLaterChanges(replica, pin) <= retainedChangeCount
        && pin.hasUptimes()
        && uptime.getAgeMs(pin.startUptimeMs()) < maxTimeMs / MAX_VIEW_COUNT;
  }

  private static SortedSet<Long> listIndexes(Collection<SnapshotPin> pins) {
    return pins.stream().map(SnapshotPin::index).collect(Collectors.toCollection(TreeSet::new));
  }

  /** Deletes the pins of the oldest view whose pins are all evictable; false if there is none. */
  private static boolean evictOldestView(
      Replica leader, BiPredicate<String, SnapshotPin> isEvictable) {
    Map<String, SnapshotPin> pins = listPins(leader);
    SortedSet<Long> indexes = listIndexes(pins.values());
    pins.forEach(
        (key, pin) -> {
          if (!isEvictable.test(key, pin)) {
            indexes.remove(pin.index());
          }
        });
    return !indexes.isEmpty()
        && PinnedCheckpoints.deletePins(leader, index -> index == indexes.first());
  }

  /** Returns the error for a shard at a limit, and frees abandoned pins for the caller's retry. */
  private RaftGraphException refuseAndEvictIdlePins(Replica leader) {
    views.getReads().queryReadPins(leader, readKeys -> evictIdlePins(leader, readKeys));
    return new RaftGraphException(
        ErrorCode.OVERLOADED,
        "shard " + leader.getShard() + " serves too many snapshots; retry when one has finished");
  }

  private void evictIdlePins(Replica leader, Set<String> readKeys) {
    Map<String, SnapshotPin> pins = listPins(leader);
    BiPredicate<String, SnapshotPin> isIdle = createIdlePredicate(leader, readKeys);
    if (pins.size() >= MAX_PIN_COUNT) {
      pins.forEach(
          (key, pin) -> {
            if (isIdle.test(key, pin)) {
              leader.getEvaluator().setSystemValue(key, null);
            }
          });
    } else if (listIndexes(pins.values()).size() >= MAX_VIEW_COUNT) {
      evictOldestView(leader, (key, pin) -> !pin.isActive() || isIdle.test(key, pin));
    }
  }

  /** The file of the latest checkpoint would stay without its pins. */
  private void evictIdleSupersededView(Replica leader, Set<String> readKeys) {
    Set<Long> supersededIndexes = leader.getAppliedState().listSupersededPinIndexes();
    evictOldestView(
        leader,
        createIdlePredicate(leader, readKeys)
            .and((_, pin) -> supersededIndexes.contains(pin.index())));
  }

  private BiPredicate<String, SnapshotPin> createIdlePredicate(
      Replica leader, Set<String> readKeys) {
    advanceUptime(listPins(leader).values());
    return (key, pin) -> !readKeys.contains(key) && uptime.getAgeMs(pin.writeUptimeMs()) >= leaseMs;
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

  private void expirePins(Replica replica) {
    if (replica.isLeader()
        && !replica.getState().listSystemValues(SystemKeys.SNAPSHOT_PIN_PREFIX).isEmpty()) {
      replica.awaitWritable(Waiter.of(() -> deleteExpiredPins(replica), () -> {}));
      if (isAnyDiskAtReserve.test(replica.getShard())) {
        views
            .getReads()
            .queryReadPins(replica, readKeys -> evictIdleSupersededView(replica, readKeys));
      }
    }
  }

  private void deleteExpiredPins(Replica leader) {
    Map<String, SnapshotPin> pins = listPins(leader);
    advanceUptime(pins.values());
    pins.forEach(
        (key, pin) -> {
          if (!pin.hasUptimes()) {
            leader
                .getEvaluator()
                .setSystemValue(key, pin.rewriteAt(uptime.getTimeMs(), pin.isActive()).encode());
          } else if (uptime.getAgeMs(pin.startUptimeMs()) >= maxTimeMs
              || (!pin.isActive() && uptime.getAgeMs(pin.writeUptimeMs()) >= leaseMs)) {
            leader.getEvaluator().setSystemValue(key, null);
          }
        });
  }

  /** Returns the pins, including the changes that are not applied yet. */
  private static Map<String, SnapshotPin> listPins(Replica leader) {
    Map<String, SnapshotPin> pins = new TreeMap<>();
    leader
        .getEvaluator()
        .listSystemValues(SystemKeys.SNAPSHOT_PIN_PREFIX)
        .forEach((key, value) -> pins.put(key, SnapshotPin.decode(value)));
    return pins;
  }
}
