package io.raftgraph.engine.write;

import io.raftgraph.engine.activity.RecentLoad;
import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.lifecycle.Deletions;
import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.retention.ClusterCapacity;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.log.EntryCompression;
import io.raftgraph.protocol.v1.WriteRequest;
import java.time.Duration;
import java.util.List;

/** Installs the write path and defines its settings. */
public final class Writes {
  static final Setting<Duration> DEDUPLICATION_WINDOW =
      Setting.ofDuration(
          "write.deduplication.window",
          "5m",
          "How long a shard remembers a request_id. Use the same value on all nodes.");
  static final Setting<Long> DEDUPLICATION_MEMORY =
      Setting.ofSize(
          "write.deduplication.memory",
          "1GiB",
          "Off-heap memory per shard for remembered requests; beyond it writes get OVERLOADED.");
  static final Setting<Duration> DEFAULT_TIMEOUT =
      Setting.ofDuration("write.timeout", "5s", "The timeout of a write without timeout_ms.");
  static final Setting<Long> IN_FLIGHT_SIZE =
      Setting.ofSize(
          "write.inflight.size",
          "16MiB",
          "Unanswered write requests per event loop; beyond it writes get OVERLOADED.");
  static final Setting<Long> UNCOMMITTED_SIZE =
      Setting.ofSize(
          "write.uncommitted.size",
          "8MiB",
          "Uncommitted log entries per shard; beyond it writes get OVERLOADED.");
  static final Setting<Long> OUTBOX_SIZE =
      Setting.ofSize(
          "write.outbox.size",
          "4MiB",
          "Edge changes per shard that their target shards have not saved; beyond it changes of edges to"
              + " the lagging shards get OVERLOADED.");

  public static final List<Setting<?>> SETTINGS =
      List.of(
          DEDUPLICATION_WINDOW,
          DEDUPLICATION_MEMORY,
          Mirrors.SOURCE_WAIT_IDLE_TIMEOUT,
          DEFAULT_TIMEOUT,
          IN_FLIGHT_SIZE,
          UNCOMMITTED_SIZE,
          OUTBOX_SIZE,
          ChangeBudget.LIMIT,
          MemoryLimit.LIMIT);

  private Writes() {}

  public static void install(
      EngineLoop loop,
      Replicas replicas,
      ClusterClock clock,
      Mirrors mirrors,
      ClusterCapacity capacity,
      MemoryLimit memoryLimit,
      ChangeBudget changeBudget,
      RecentLoad load) {
    EntryCompression.loadLibrary();
    long maxOutboxBytes = loop.getSettings().get(OUTBOX_SIZE);
    Deletions deletions =
        new Deletions(
            replicas,
            mirrors,
            (leader, targets) ->
                WriteAdmission.checkOutbox(
                    leader, mirrors.getSender(leader), targets, maxOutboxBytes));
    DeduplicationWindow window =
        new DeduplicationWindow(clock, loop.getSettings().get(DEDUPLICATION_WINDOW));
    WriteCoordinator coordinator = new WriteCoordinator(loop, clock, window, capacity, load);
    loop.getEndpoints()
        .registerEncoded(
            WriteRequest.class,
            (bytes, offset, length, _, context) ->
                coordinator.handleRequest(bytes, offset, length, context));
    KeyClaims.install(loop);
    memoryLimit.monitorLoop(loop, replicas);
    changeBudget.monitorLoop(loop, replicas);

    WriteAdmission admission = new WriteAdmission(loop.getSettings(), capacity, deletions);
    ShardWriteHandler writeHandler =
        new ShardWriteHandler(
            loop, clock, window, replicas, admission, mirrors, deletions, changeBudget);
    new ClaimHandler(
        replicas,
        admission,
        writeHandler,
        new DeferredClaims(loop, replicas, window, loop.getSettings().get(DEDUPLICATION_WINDOW)));
    LeaderCalls.register(
        replicas, MessageType.SHARD_WRITE, ShardWriteHandler::probeCall, writeHandler::handleCall);
  }
}
