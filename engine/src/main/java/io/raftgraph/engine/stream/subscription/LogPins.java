package io.raftgraph.engine.stream.subscription;

import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.retention.RetentionFloor;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.stream.LeaderCommand;
import io.raftgraph.engine.stream.StreamCalls;
import io.raftgraph.engine.stream.StreamSettings;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Holds the retention floor for one lease after a stream has started at it. That gives a consumer
 * that reads faster than the log grows its distance from the floor. A pin is never renewed.
 */
final class LogPins {
  /** Starts with the index and the expiry time, as retention expects of every pin. */
  private record LogPin(long index, long expiryMs, long holdStartMs) {
    byte[] encode() {
      WireWriter output = new WireWriter().writeLong(index).writeLong(expiryMs);
      return output.writeByte(FORMAT_VERSION).writeLong(holdStartMs).toByteArray();
    }

    static LogPin decode(SystemValue value) {
      WireReader input = new WireReader(value.bytes());
      long index = input.readLong();
      long expiryMs = input.readLong();
      int version = input.readByte();
      if (version != FORMAT_VERSION) {
        throw new MalformedDataException("unsupported log pin format version " + version);
      }
      return new LogPin(index, expiryMs, input.readLong());
    }
  }

  private static final int FORMAT_VERSION = 1;
  private static final int MAX_PIN_COUNT = 1024;

  /** Otherwise a chain of starts could hold one floor indefinitely. */
  private static final int MAX_LEASES_PER_FLOOR = 5;

  private static final long EXPIRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private final ClusterClock clock;
  private final long leaseMs;

  private LogPins(EngineLoop loop, ClusterClock clock) {
    this.clock = clock;
    this.leaseMs = loop.getSettings().get(StreamSettings.SNAPSHOT_LEASE).toMillis();
  }

  static void install(EngineLoop loop, Replicas replicas, ClusterClock clock) {
    LogPins pins = new LogPins(loop, clock);
    LeaderCommand.register(
        replicas,
        MessageType.CREATE_LOG_PIN,
        (replica, request, _) -> pins.createPin(replica, request.readLong()));
    LeaderCommand.register(
        replicas,
        MessageType.DELETE_LOG_PIN,
        (replica, request, _) -> deletePin(replica, createKey(request.readLong())));
    loop.scheduleRepeating(EXPIRY_INTERVAL_NS, () -> replicas.getAll().forEach(pins::expirePins));
  }

  /** After a failure, the pin expires. */
  static void releasePin(EngineLoop loop, int shard, long pinId) {
    StreamCalls.callLeader(
        loop,
        shard,
        MessageType.DELETE_LOG_PIN,
        output -> output.writeLong(pinId),
        _ -> {},
        _ -> {});
  }

  /** Without cluster time or beyond the limits, the stream starts without a pin. */
  private void createPin(Replica replica, long pinId) {
    Map<String, SystemValue> pins = replica.getState().listSystemValues(SystemKeys.LOG_PIN_PREFIX);
    long index = RetentionFloor.read(replica.getState()).index();
    long nowMs = clock.getTimeMs();
    long holdStartMs =
        pins.values().stream()
            .map(LogPin::decode)
            .filter(pin -> pin.index() == index)
            .mapToLong(LogPin::holdStartMs)
            .reduce(nowMs, Math::min);
    long expiryMs = Math.min(nowMs + leaseMs, holdStartMs + MAX_LEASES_PER_FLOOR * leaseMs);
    if (clock.isSynchronized() && expiryMs > nowMs && pins.size() < MAX_PIN_COUNT) {
      replica
          .getEvaluator()
          .setSystemValue(createKey(pinId), new LogPin(index, expiryMs, holdStartMs).encode());
    }
  }

  private void expirePins(Replica replica) {
    if (replica.isLeader() && replica.getState().hasSystemValues(SystemKeys.LOG_PIN_PREFIX)) {
      replica.awaitWritable(Waiter.of(() -> deleteExpiredPins(replica), () -> {}));
    }
  }

  /** An expired pin stays for a lease, in which retention can act before a new chain starts. */
  private void deleteExpiredPins(Replica replica) {
    replica
        .getState()
        .listSystemValues(SystemKeys.LOG_PIN_PREFIX)
        .forEach(
            (key, value) -> {
              LogPin pin = LogPin.decode(value);
              long nowMs = clock.getTimeMs();
              if (pin.expiryMs() + leaseMs < clock.getExpiryTimeMs()) {
                deletePin(replica, key);
              } else if (clock.isConfirmed()
                  && pin.expiryMs() > nowMs + leaseMs + 2 * ClusterClock.TOLERANCE_MS) {
                // A pin from a cluster time that was ahead would last as long as that error.
                replica
                    .getEvaluator()
                    .setSystemValue(key, new LogPin(pin.index(), nowMs + leaseMs, nowMs).encode());
              }
            });
  }

  private static void deletePin(Replica replica, String key) {
    if (replica.getEvaluator().getSystemValue(key) != null) {
      replica.getEvaluator().setSystemValue(key, null);
    }
  }

  private static String createKey(long pinId) {
    return SystemKeys.LOG_PIN_PREFIX + Long.toHexString(pinId);
  }
}
