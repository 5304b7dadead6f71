package io.raftgraph.server.metrics;

import io.micrometer.core.instrument.Gauge;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.raft.Configuration;
import io.raftgraph.storage.segment.LogPosition;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/**
 * Gauges over the replicas of a node. Each loop samples its own, so a scrape touches no replica.
 */
public final class ReplicaMetrics {
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final double MS_PER_SECOND = 1000;

  private ReplicaMetrics() {}

  /** Registers the gauges. Called before the loops run. */
  public static void install(Node node) {
    // An alert needs the series to exist before its first increment.
    node.getPlatform().getMeterRegistry().counter("raftgraph.replicas.quarantined");
    registerSum(node, "raftgraph.replicas", _ -> 1);
    registerSum(node, "raftgraph.replicas.leading", replica -> replica.isLeader() ? 1 : 0);
    registerSum(node, "raftgraph.replicas.recovering", replica -> replica.isCurrent() ? 0 : 1);
    registerSum(
        node,
        "raftgraph.replicas.repairing",
        replica -> replica.getRepairProgress() == null ? 0 : 1);
    registerSum(
        node,
        "raftgraph.replicas.leaderless",
        replica -> replica.getRaft().leaderId() == Configuration.NO_NODE ? 1 : 0);
    registerSum(
        node, "raftgraph.replicas.quiescent", replica -> replica.getRaft().isQuiescent() ? 1 : 0);
    registerSum(node, "raftgraph.replica.lag.entries", Replica::getLagEntries);
    registerGauge(
        node,
        "raftgraph.retention.effective.seconds",
        ReplicaMetrics::getRetainedSeconds,
        values -> values.min().orElse(Double.POSITIVE_INFINITY));
  }

  /** Returns the age of the start of the replica's log; infinity if nothing was deleted from it. */
  private static double getRetainedSeconds(Replica replica) {
    LogPosition start = replica.getLog().getStart();
    return start.index() == 0
        ? Double.POSITIVE_INFINITY
        : (replica.getLoop().getWallTimeMs() - start.timeMs()) / MS_PER_SECOND;
  }

  private static void registerSum(Node node, String name, ToDoubleFunction<Replica> value) {
    registerGauge(node, name, value, DoubleStream::sum);
  }

  private static void registerGauge(
      Node node,
      String name,
      ToDoubleFunction<Replica> value,
      ToDoubleFunction<DoubleStream> aggregate) {
    Map<Integer, Double> samplesByLoop = new ConcurrentHashMap<>();
    for (EngineLoop loop : node.getLoops()) {
      Replicas replicas = loop.getServices().get(Replicas.class);
      loop.scheduleRepeating(
          SAMPLE_INTERVAL_NS,
          () ->
              samplesByLoop.put(
                  loop.getIndex(),
                  aggregate.applyAsDouble(replicas.getAll().stream().mapToDouble(value))));
    }
    Gauge.builder(
            name,
            () ->
                aggregate.applyAsDouble(
                    samplesByLoop.values().stream().mapToDouble(Double::doubleValue)))
        .register(node.getPlatform().getMeterRegistry());
  }
}
