package io.raftgraph.engine.retention;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The suspended replicas of a node, and the room that their return needs. Thread-safe; only a
 * shard's loop changes its entry.
 */
final class Suspensions {
  /** By how much a repair would grow a replica. {@code memoryBytes} may be negative. */
  record Growth(long diskBytes, long memoryBytes) {}

  private record Suspension(long startNs, Growth growth) {}

  private final Map<Integer, Suspension> suspensionsByShard = new ConcurrentSkipListMap<>();
  private final Set<Integer> openShards = ConcurrentHashMap.newKeySet();
  private final DiskSpace disk;
  private final MemoryUsage memory;

  Suspensions(MeterRegistry registry, DiskSpace disk, MemoryUsage memory) {
    this.disk = disk;
    this.memory = memory;
    disk.setPendingRepairSource(this::sumDiskGrowthBytes);
    registry.gauge("raftgraph.replicas.suspended", suspensionsByShard, Map::size);
    registry.gauge("raftgraph.replicas.refusing.puts", this, Suspensions::countRefusingReplicas);
  }

  void markOpen(int shard) {
    openShards.add(shard);
  }

  void markClosed(int shard) {
    removeSuspension(shard);
    openShards.remove(shard);
  }

  boolean isOpen(int shard) {
    return openShards.contains(shard);
  }

  private int countRefusingReplicas() {
    return disk.isFull() || memory.isExceeded() ? openShards.size() - suspensionsByShard.size() : 0;
  }

  private long sumDiskGrowthBytes() {
    return suspensionsByShard.values().stream()
        .mapToLong(suspension -> suspension.growth().diskBytes())
        .sum();
  }

  /** Adds {@code shard}, or updates its {@code growth} and keeps its start time. */
  void recordSuspension(int shard, long nowNs, Growth growth) {
    suspensionsByShard.merge(
        shard,
        new Suspension(nowNs, growth),
        (first, _) -> new Suspension(first.startNs(), growth));
  }

  void removeSuspension(int shard) {
    suspensionsByShard.remove(shard);
  }

  boolean contains(int shard) {
    return suspensionsByShard.containsKey(shard);
  }

  Set<Integer> listShards() {
    return suspensionsByShard.keySet();
  }

  long getLongestDurationNs(long nowNs) {
    return suspensionsByShard.values().stream()
        .mapToLong(suspension -> nowNs - suspension.startNs())
        .reduce(0, Math::max);
  }

  /**
   * Returns whether the node has room for the repairs of the suspended replicas, with {@code
   * growth} for {@code shard}. The margins keep a replica that returns from being suspended again
   * at once.
   */
  boolean hasRoomForRepairs(int shard, Growth growth) {
    long diskBytes = growth.diskBytes();
    long memoryBytes = growth.memoryBytes();
    for (Map.Entry<Integer, Suspension> entry : suspensionsByShard.entrySet()) {
      if (entry.getKey() != shard) {
        diskBytes += entry.getValue().growth().diskBytes();
        memoryBytes += entry.getValue().growth().memoryBytes();
      }
    }
    return disk.hasRoomFor(diskBytes) && memory.hasHeadroom(memoryBytes);
  }
}
