package io.raftgraph.testing.process;

import io.raftgraph.cli.cluster.ClusterOptions;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.shard.ShardSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.Map;
import java.util.SplittableRandom;

/** Runs random faults on real processes under checked load, one new cluster per round. */
public final class FaultSoak {
  /** Below the deduplication window, so that every write of a round can be retried at its end. */
  private static final Duration ROUND_DURATION = Duration.ofMinutes(2);

  private FaultSoak() {}

  /** Takes the duration and a directory for the clusters, which keeps the logs of the nodes. */
  public static void main(String[] arguments) {
    long deadlineNs = System.nanoTime() + Setting.parseDuration(arguments[0]).toNanos();
    Map<ProcessFault, Integer> faultCounts = new EnumMap<>(ProcessFault.class);
    long operationCount = 0;
    do {
      long seed = new SplittableRandom().nextLong(Long.MAX_VALUE);
      System.out.println("Starting the round with seed " + seed);
      operationCount += runRound(Path.of(arguments[1], "seed-" + seed), seed, faultCounts);
      System.out.println(
          "No violation in " + operationCount + " operations; faults: " + faultCounts);
    } while (System.nanoTime() < deadlineNs);
  }

  /** Makes checkpoints, WAL reuse and repair frequent. */
  public static void useSmallFiles(ClusterOptions options) {
    options
        .putSetting(ShardSettings.SEGMENT_SIZE.key(), "64KiB")
        .putSetting(ShardSettings.CHECKPOINT_LOG_SIZE.key(), "128KiB")
        .putSetting(ShardSettings.WAL_FILE_SIZE.key(), "256KiB")
        .putSetting(ShardSettings.WAL_REUSE_SIZE.key(), "512KiB")
        .putSetting(ShardSettings.TAIL_SIZE.key(), "4KiB")
        .putSetting(ShardSettings.MAX_REPLAY_ENTRIES.key(), "8");
  }

  private static int runRound(Path directory, long seed, Map<ProcessFault, Integer> faultCounts) {
    SplittableRandom random = new SplittableRandom(seed);
    int nodeCount = random.nextBoolean() ? 3 : 6;
    try (TestCluster cluster =
            TestCluster.startWithProxy(
                directory, options -> useSmallFiles(options.setNodeCount(nodeCount)));
        CheckedLoad load = new CheckedLoad(cluster, seed)) {
      long deadlineNs = System.nanoTime() + ROUND_DURATION.toNanos();
      while (System.nanoTime() < deadlineNs) {
        ProcessFault fault = ProcessFault.values()[random.nextInt(ProcessFault.values().length)];
        int nodeId = 1 + random.nextInt(nodeCount);
        System.out.println(Instant.now() + " " + fault + " node " + nodeId);
        fault.injectAndHeal(cluster, load, nodeId);
        faultCounts.merge(fault, 1, Integer::sum);
      }
      return load.stopAndCheck();
    }
  }
}
