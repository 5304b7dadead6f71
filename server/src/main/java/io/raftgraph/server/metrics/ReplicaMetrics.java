package io.raftgraph.server.metrics;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.raftgraph.engine.Engine;
import io.raftgraph.engine.metadata.StatusService;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.Role;
import io.raftgraph.storage.segment.LogPosition;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Gauges over the replicas of a node. Each loop samples its own, so a scrape touches no replica.
 */
public final class ReplicaMetrics {
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final double MS_PER_SECOND = 1000;

  private final Map<EngineLoop, Replicas> replicasByLoop = new LinkedHashMap<>();
  private final MeterRegistry registry;

  private ReplicaMetrics(Engine engine) {
    Node node = engine.getNode();
    registry = node.getPlatform().getMeterRegistry();
    node.getLoops().forEach(loop -> replicasByLoop.put(loop, engine.getReplicas(loop)));
  }

  /** Registers the gauges. Called before the loops run. */
  public static void install(Engine engine, ShardMetrics shardMetrics) {
    ReplicaMetrics metrics = new ReplicaMetrics(engine);
    metrics.registerGauges();
    metrics.registerUnreachableShards(engine.getNode().getControlLoop());
    metrics.replicasByLoop.forEach(
        (loop, replicas) ->
            loop.scheduleRepeating(
                SAMPLE_INTERVAL_NS,
                () -> shardMetrics.sampleReplicas(loop.getIndex(), replicas.getAll())));
  }

  private void registerGauges() {
    // An alert needs the series to exist before its first increment.
    registry.counter("raftgraph.replicas.quarantined");
    registerSum("raftgraph.replicas", _ -> 1);
    registerSum("raftgraph.replicas.leading", replica -> replica.isLeader() ? 1 : 0);
    registerSum(
        "raftgraph.replicas.recovering",
        replica -> replica.getRaft().role() == Role.RECOVERING ? 1 : 0);
    registerSum(
        "raftgraph.replicas.repairing", replica -> replica.getRepairProgress() == null ? 0 : 1);
    registerSum(
        "raftgraph.replicas.leaderless",
        replica ->
            replica.getRaft().leaderId() == Configuration.NO_NODE
                    && !replica.getRaft().isSuspendedForCapacity()
                ? 1
                : 0);
    registerSum("raftgraph.replicas.quiescent", replica -> replica.getRaft().isQuiescent() ? 1 : 0);
    registerSum(
        "raftgraph.replicas.confirmable",
        replica ->
            replica.getRaft().isConfirmable()
                    && (replica.getRaft().isOnlyVoter()
                        || !replica.getRaft().getAwaitedVoters().isEmpty())
                ? 1
                : 0);
    registerSum("raftgraph.replica.lag.entries", Replica::getLagEntries);
    registerGauge(
        "raftgraph.retention.effective.seconds",
        ReplicaMetrics::getRetainedSeconds,
        values -> values.min().orElse(Double.POSITIVE_INFINITY));
  }

  /** Includes the shards of other nodes: one without a running replica reports nothing itself. */
  private void registerUnreachableShards(EngineLoop loop) {
    AtomicLong shardCount = new AtomicLong();
    loop.scheduleRepeating(
        SAMPLE_INTERVAL_NS,
        () ->
            shardCount.set(
                IntStream.range(0, loop.getTopology().getShardCount())
                    .filter(shard -> !StatusService.reachesMajority(loop, shard))
                    .count()));
    Gauge.builder("raftgraph.shards.unreachable", shardCount::get).register(registry);
  }

  /** Returns the age of the start of the replica's log; infinity if nothing was deleted from it. */
  private static double getRetainedSeconds(Replica replica) {
    LogPosition start = replica.getLog().getStart();
    return start.index() == 0
        ? Double.POSITIVE_INFINITY
        : (replica.getLoop().getWallTimeMs() - start.timeMs()) / MS_PER_SECOND;
  }

  private void registerSum(String name, ToDoubleFunction<Replica> value) {
    registerGauge(name, value, DoubleStream::sum);
  }

  private void registerGauge(
      String name, ToDoubleFunction<Replica> value, ToDoubleFunction<DoubleStream> aggregate) {
    Map<Integer, Double> samplesByLoop = new ConcurrentHashMap<>();
    replicasByLoop.forEach(
        (loop, replicas) ->
            loop.scheduleRepeating(
                SAMPLE_INTERVAL_NS,
                () ->
                    samplesByLoop.put(
                        loop.getIndex(),
                        aggregate.applyAsDouble(replicas.getAll().stream().mapToDouble(value)))));
    Gauge.builder(
            name,
            () ->
                aggregate.applyAsDouble(
                    samplesByLoop.values().stream().mapToDouble(Double::doubleValue)))
        .register(registry);
  }
}
