package io.raftgraph.server.metrics;

import com.sun.management.OperatingSystemMXBean;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.ReplicaViews;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The size and the changes of each shard on a node, and their share of its memory. Each loop
 * samples its own replicas, so a scrape touches no replica.
 */
public final class ShardMetrics implements MultiCollector {
  /** A checkpoint holds a shard's old and new snapshot at once. */
  private static final int MEMORY_PER_GRAPH_BYTE = 2;

  private record Sample(int shard, long graphBytes, long changeCount) {}

  private final Map<Integer, List<Sample>> samplesByLoop = new ConcurrentHashMap<>();
  private final long listCacheBytes;

  public ShardMetrics(Settings settings) {
    listCacheBytes = settings.get(ReplicaViews.LIST_CACHE_SIZE);
  }

  /** Called on the loop that owns {@code replicas}. */
  void sampleReplicas(int loopIndex, List<Replica> replicas) {
    samplesByLoop.put(
        loopIndex,
        replicas.stream()
            .filter(replica -> !replica.isMetadataGroup() && !replica.isClosed())
            .map(
                replica ->
                    new Sample(
                        replica.getShard(),
                        replica.getState().getGraph().getMemoryBytes(),
                        replica.getState().getNextSequence() - 1))
            .toList());
  }

  @Override
  public MetricSnapshots collect() {
    var sizes =
        GaugeSnapshot.builder()
            .name("raftgraph_shard_graph_bytes")
            .help("The replica's snapshot and deltas.");
    var changes =
        CounterSnapshot.builder()
            .name("raftgraph_shard_changes")
            .help("The changes that the replica has applied.");
    long graphBytes = 0;
    for (List<Sample> samples : samplesByLoop.values()) {
      for (Sample sample : samples) {
        Labels labels = Labels.of("shard", Integer.toString(sample.shard()));
        sizes.dataPoint(
            GaugeDataPointSnapshot.builder()
                .labels(labels)
                .value((double) sample.graphBytes())
                .build());
        changes.dataPoint(
            CounterDataPointSnapshot.builder()
                .labels(labels)
                .value((double) sample.changeCount())
                .build());
        graphBytes += sample.graphBytes();
      }
    }
    var ratio =
        GaugeSnapshot.builder()
            .name("raftgraph_graph_memory_ratio")
            .help("The node's graph memory, as a fraction of what the machine can hold.")
            .dataPoint(
                GaugeDataPointSnapshot.builder()
                    .value((double) graphBytes / getCapacityBytes())
                    .build());
    return MetricSnapshots.of(sizes.build(), changes.build(), ratio.build());
  }

  private long getCapacityBytes() {
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.max(
        1,
        (machineBytes - Runtime.getRuntime().maxMemory() - listCacheBytes) / MEMORY_PER_GRAPH_BYTE);
  }
}
