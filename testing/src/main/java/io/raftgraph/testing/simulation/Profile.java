package io.raftgraph.testing.simulation;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The shape of one run. Sizes are tiny, so that checkpoints, WAL reuse, retention and repair happen
 * all the time. Each run enables a random subset of the faults, which finds more than enabling all.
 */
record Profile(
    int nodeCount,
    int shardCount,
    int replicaCount,
    int vertexCount,
    int clientCount,
    long networkDelayNs,
    long diskDelayNs,
    long faultIntervalNs,
    List<Fault> faults,
    Map<String, String> settings) {

  private static final SortedMap<String, List<String>> SETTING_CHOICES =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry("raft.tail.size", List.of("1KiB", "4KiB", "2MiB")),
              Map.entry("raft.replay.entries", List.of("2", "8", "16", "1000000")),
              Map.entry("raft.quiescence.delay", List.of("0ms", "200ms", "5s")),
              Map.entry("log.entry.interval", List.of("0ms", "3ms", "50ms")),
              Map.entry("log.segment.size", List.of("1KiB", "4KiB", "16KiB")),
              Map.entry("log.retention.size", List.of("4KiB", "16KiB", "1GiB")),
              Map.entry("log.retention.time", List.of("1s", "4s", "24h", "24h")),
              Map.entry("wal.file.size", List.of("16KiB", "64KiB")),
              Map.entry("wal.purge.interval", List.of("300ms", "2s", "1h")),
              Map.entry("wal.reuse.size", List.of("16KiB", "64KiB", "512KiB")),
              Map.entry("checkpoint.log.size", List.of("2KiB", "8KiB", "32KiB")),
              Map.entry("node.dead.timeout", List.of("3s", "30m", "30m")),
              Map.entry("query.list_cache.size", List.of("1KiB", "64KiB", "64KiB")),
              Map.entry("query.slice_edges", List.of("17", "1024")),
              Map.entry("write.wait_for_source.idle_timeout", List.of("1ms", "200ms", "5m")),
              Map.entry("write.outbox.size", List.of("1KiB", "4MiB", "4MiB")),
              Map.entry("write.uncommitted.size", List.of("2KiB", "8MiB", "8MiB")),
              Map.entry("repair.sources", List.of("all", "all", "all", "leader")),
              Map.entry("repair.compression", List.of("all", "none")),
              Map.entry("repair.rate", List.of("64KiB", "512MiB")),
              Map.entry("repair.chunk.size", List.of("1KiB", "256KiB")),
              Map.entry("scrub.interval", List.of("2s", "30s")),
              Map.entry("stream.batch.size", List.of("1KiB", "32KiB")),
              Map.entry("stream.cache.size", List.of("2KiB", "16KiB", "1MiB")),
              Map.entry("stream.group.session.timeout", List.of("2s", "2s", "10s")),
              Map.entry("stream.snapshot.lease", List.of("3s", "1m"))));

  static Profile draw(Scheduler scheduler) {
    SplittableRandom random = scheduler.getRandom();
    int replicaCount = scheduler.drawChance(0.9) ? 3 : scheduler.drawElement(List.of(1, 5));
    Map<String, String> settings = new TreeMap<>();
    SETTING_CHOICES.forEach((key, choices) -> settings.put(key, scheduler.drawElement(choices)));
    if ("3s".equals(settings.get("stream.snapshot.lease"))) {
      // Otherwise the first abandoned snapshot would suspend retention for the rest of the run.
      settings.put("stream.snapshot.time.max", "6s");
    }
    List<Fault> faults =
        Arrays.stream(Fault.values())
            .filter(fault -> fault == Fault.CRASH || scheduler.drawChance(0.4))
            .toList();
    int shardCount = scheduler.drawChance(0.1) ? random.nextInt(4, 17) : random.nextInt(1, 4);
    return new Profile(
        replicaCount + scheduler.drawElement(List.of(0, 0, 1, 2)),
        shardCount,
        replicaCount,
        scheduler.drawChance(shardCount > 3 ? 0.6 : 0.15) ? 32 : random.nextInt(2, 9),
        random.nextInt(2, 7),
        scheduler.drawElement(List.of(50, 500, 3000)) * Scheduler.MICROSECOND_NS,
        scheduler.drawElement(List.of(100, 1000, 8000)) * Scheduler.MICROSECOND_NS,
        random.nextInt(200, 1500) * Scheduler.MILLISECOND_NS,
        faults,
        settings);
  }

  /** With {@code hasIndex}, every node is an index node. */
  static Profile draw(Scheduler scheduler, boolean hasIndex) {
    Profile profile = draw(scheduler);
    if (hasIndex) {
      Map<String, String> settings = profile.settings;
      settings.put("node.traversal_index", "true");
      settings.put("index.checkpoint.interval", scheduler.drawElement(List.of("1s", "10m")));
      settings.put("index.build.rate", scheduler.drawElement(List.of("256KiB", "256MiB")));
      settings.put("index.page.size", scheduler.drawElement(List.of("1KiB", "256KiB")));
    }
    return profile;
  }

  /**
   * Returns a profile with few shards, a spare node in each rack, and mostly {@link
   * ShardPartitions}.
   */
  static Profile drawForBarriers(Scheduler scheduler, boolean hasIndex) {
    Profile drawn = draw(scheduler, hasIndex);
    Map<String, String> settings = new TreeMap<>(drawn.settings);
    // A replica that misses a configuration then gets it from a repair.
    settings.putAll(
        Map.of("raft.tail.size", "1KiB", "raft.replay.entries", "2", "repair.rate", "512MiB"));
    return new Profile(
        6,
        Math.min(2, drawn.shardCount),
        3,
        drawn.vertexCount,
        3 * drawn.clientCount,
        drawn.networkDelayNs,
        drawn.diskDelayNs,
        Scheduler.SECOND_NS,
        List.of(
            Fault.LEADER_PARTITION,
            Fault.PARTITION_DURING_MOVE,
            scheduler.drawElement(drawn.faults)),
        settings);
  }

  /**
   * Returns a profile with one shard, and often more nodes outside the metadata group than in it.
   */
  static Profile drawForCredentials(Scheduler scheduler) {
    Profile drawn = draw(scheduler);
    return new Profile(
        scheduler.getRandom().nextInt(3, 8),
        1,
        3,
        drawn.vertexCount,
        drawn.clientCount,
        drawn.networkDelayNs,
        drawn.diskDelayNs,
        drawn.faultIntervalNs,
        drawn.faults,
        drawn.settings);
  }

  boolean hasIndex() {
    return settings.containsKey("node.traversal_index");
  }

  /** Doubles the rate of faults; all the added ones are {@code frequentFault}. */
  Profile withFrequentFault(Fault frequentFault) {
    return withFaults(
        faultIntervalNs / 2,
        faults.stream().flatMap(fault -> Stream.of(fault, frequentFault)).toList());
  }

  Profile withFaults(long newIntervalNs, List<Fault> newFaults) {
    return new Profile(
        nodeCount,
        shardCount,
        replicaCount,
        vertexCount,
        clientCount,
        networkDelayNs,
        diskDelayNs,
        newIntervalNs,
        newFaults,
        settings);
  }
}
