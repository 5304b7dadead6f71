package io.raftgraph.engine.stream.snapshot;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.stream.CompletionCounter;
import io.raftgraph.engine.stream.StreamCalls;
import io.raftgraph.engine.stream.StreamSettings;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.ReadPins;
import io.raftgraph.protocol.ResumeToken;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Finds the pins that had an open stream recently. A shard at its limit of snapshots, or with a
 * full disk, evicts others, or else readers that were killed would block backups and writes until
 * their pins end. Owned by one loop.
 */
public final class SnapshotReads {
  private static final long QUERY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_REPORT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private record PinKey(int shard, long pinId) {}

  private final EngineLoop loop;
  private final long windowNs;
  private final Map<PinKey, Long> lastReadNsByPin = new HashMap<>();
  private final BitSet queriedShards = new BitSet();

  SnapshotReads(EngineLoop loop, Replicas replicas) {
    this.loop = loop;
    this.windowNs = loop.getSettings().get(StreamSettings.SNAPSHOT_LEASE).toNanos();
    replicas.registerCallHandler(
        MessageType.LIST_READ_PINS,
        (replica, caller, _) -> {
          ReadPins.Builder reply = ReadPins.newBuilder();
          lastReadNsByPin.keySet().stream()
              .filter(pin -> pin.shard() == replica.getShard())
              .forEach(pin -> reply.addPinIds(pin.pinId()));
          caller.reply().writeMessage(reply.build());
        });
    replicas.registerCallHandler(
        MessageType.RECORD_PIN_READ,
        (replica, caller, request) -> {
          recordRead(replica.getShard(), request.readLong());
          caller.reply();
        });
  }

  /** Tells any replica that an open stream depends on the pin of {@code token}. */
  public static void reportRead(EngineLoop loop, ResumeToken token) {
    loop.getCalls()
        .callAnyReplica(
            token.shard(),
            MessageType.RECORD_PIN_READ,
            loop.getNowNs() + StreamCalls.TIMEOUT_NS,
            ShardCall.of(output -> output.writeLong(SnapshotPin.getId(token)), _ -> {}, _ -> {}));
  }

  /** Returns an interval of {@link #reportRead} that tolerates one lost report. */
  public long getReportIntervalNs() {
    return Math.max(MIN_REPORT_INTERVAL_NS, windowNs / 3);
  }

  public void recordRead(int shard, long pinId) {
    lastReadNsByPin.put(new PinKey(shard, pinId), loop.getNowNs());
  }

  /** Must be called periodically. */
  void removeOldReads() {
    lastReadNsByPin.values().removeIf(readNs -> loop.getNowNs() - readNs > windowNs);
  }

  /**
   * Passes the keys of the recently read pins to {@code onWritable}, unless a query of that shard
   * is running or {@code leader} steps down. A member that does not answer serves no reader.
   */
  void queryReadPins(Replica leader, Consumer<Set<String>> onWritable) {
    int shard = leader.getShard();
    if (queriedShards.get(shard)) {
      return;
    }
    queriedShards.set(shard);
    Set<String> keys = new HashSet<>();
    Runnable onAnswered =
        () -> {
          queriedShards.clear(shard);
          if (!leader.isClosed()) {
            leader.awaitWritable(Waiter.of(() -> onWritable.accept(keys), () -> {}));
          }
        };
    List<Integer> members = leader.getRaft().configuration().members();
    CompletionCounter counter = new CompletionCounter(members.size(), onAnswered, _ -> {});
    for (int nodeId : members) {
      ShardCall call =
          ShardCall.of(
              _ -> {},
              reply -> {
                for (long pinId : reply.readMessage(ReadPins.parser()).getPinIdsList()) {
                  keys.add(SnapshotPin.createKey(pinId));
                }
                counter.succeed();
              },
              _ -> counter.succeed());
      loop.getCalls()
          .callNode(
              nodeId, shard, MessageType.LIST_READ_PINS, loop.getNowNs() + QUERY_TIMEOUT_NS, call);
    }
  }
}
