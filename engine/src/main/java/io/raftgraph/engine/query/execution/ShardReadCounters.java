package io.raftgraph.engine.query.execution;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * For each shard, counts the reads that a node has coordinated and that used the shard. Each loop
 * counts in its own array, which a scrape reads without synchronization.
 */
public final class ShardReadCounters {
  private final MeterRegistry registry;
  private final long[][] countsByLoop;
  private final Set<Integer> registeredShards = ConcurrentHashMap.newKeySet();

  public ShardReadCounters(MeterRegistry registry, int loopCount, int shardCount) {
    this.registry = registry;
    this.countsByLoop = new long[loopCount][shardCount];
  }

  void countRead(int loopIndex, int shard) {
    if (countsByLoop[loopIndex][shard]++ == 0 && registeredShards.add(shard)) {
      registerCounter(shard);
    }
  }

  private void registerCounter(int shard) {
    FunctionCounter.builder(
            "raftgraph.shard.reads",
            countsByLoop,
            counts -> Stream.of(counts).mapToLong(loopCounts -> loopCounts[shard]).sum())
        .tag("shard", Integer.toString(shard))
        .register(registry);
  }
}
