package io.raftgraph.testing.simulation;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Tracks when each log entry was created, and which machines hold it, also while they are down. */
final class LogCopies {
  private record IndexRange(long firstIndex, long lastIndex) {
    static final IndexRange EMPTY = new IndexRange(1, 0);

    boolean contains(long index) {
      return firstIndex <= index && index <= lastIndex;
    }
  }

  private static final class ShardCopies {
    final Map<Integer, IndexRange> rangesByNode = new HashMap<>();

    /** By index: when a log first reached it. */
    final TreeMap<Long, Long> creationTimesNs = new TreeMap<>(Map.of(0L, 0L));

    long lastCreatedIndex;
    long lastDestroyedIndex;
  }

  private final SimulatedCluster cluster;
  private final List<ShardCopies> shards;

  LogCopies(SimulatedCluster cluster) {
    this.cluster = cluster;
    shards = Stream.generate(ShardCopies::new).limit(cluster.profile.shardCount() + 1L).toList();
  }

  /** Must be called soon after {@code replica} has begun an entry. */
  void recordLastIndex(Replica replica) {
    ShardCopies copies = shards.get(replica.getShard());
    long lastIndex =
        replica.isLeader() ? replica.getLastEvaluatedIndex() : replica.getRaft().lastIndex();
    if (lastIndex > copies.lastCreatedIndex) {
      copies.lastCreatedIndex = lastIndex;
      copies.creationTimesNs.put(lastIndex, cluster.scheduler.getNowNs());
    }
  }

  /** Must be called before the process of {@code replica} ends. */
  void recordRange(Replica replica) {
    shards
        .get(replica.getShard())
        .rangesByNode
        .put(
            replica.getLoop().getNodeId(),
            new IndexRange(replica.getLog().getFirstIndex(), replica.getAppliedIndex()));
  }

  /** Returns when the first entry with {@code index} was created, even if another replaced it. */
  long getCreationTimeNs(int shard, long index) {
    return requireNonNull(shards.get(shard).creationTimesNs.ceilingEntry(index)).getValue();
  }

  /** Returns the last index whose only copy was on a disk when that was damaged, or 0. */
  long getLastDestroyedIndex(int shard) {
    return shards.get(shard).lastDestroyedIndex;
  }

  /**
   * Finds the entries that damage to {@code machine} may destroy. A majority holds each committed
   * entry, unless a replica has skipped it by installing a snapshot.
   */
  void recordDamage(Machine machine) {
    cluster.getProcesses().forEach(process -> process.forEachReplica(this::recordRange));
    Topology topology = cluster.findNewestTopology().orElse(null);
    for (int shard = 0; shard < shards.size(); shard++) {
      ShardCopies copies = shards.get(shard);
      List<Integer> nodeIds =
          topology == null
              ? List.copyOf(copies.rangesByNode.keySet())
              : topology.getPlacement(shard).getNodesList();
      List<IndexRange> otherRanges =
          nodeIds.stream()
              .filter(nodeId -> nodeId != machine.nodeId)
              .map(nodeId -> copies.rangesByNode.getOrDefault(nodeId, IndexRange.EMPTY))
              .toList();
      otherRanges.stream()
          .mapToLong(range -> range.firstIndex() - 1)
          .filter(index -> otherRanges.stream().noneMatch(range -> range.contains(index)))
          .forEach(index -> copies.lastDestroyedIndex = Math.max(copies.lastDestroyedIndex, index));
    }
  }
}
