package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.raft.RaftOptions;
import io.raftgraph.storage.StorageOptions;
import java.time.Duration;
import java.util.List;

/** The settings of replication and of the files of a replica. */
public final class ShardSettings {
  public static final Setting<Duration> HEARTBEAT_INTERVAL =
      Setting.ofDuration(
              "raft.heartbeat.interval", "100ms", "The period of heartbeats and retransmissions.")
          .requirePositive();
  public static final Setting<Duration> ELECTION_TIMEOUT =
      Setting.ofDuration(
              "raft.election.timeout",
              "750ms",
              "The silence after which followers elect another leader.")
          .requirePositive();
  static final Setting<Duration> QUIESCENCE_DELAY =
      Setting.ofDuration(
          "raft.quiescence.delay",
          "5s",
          "The time without a write after which a shard sends only one heartbeat per second.");
  public static final Setting<Long> TAIL_SIZE =
      Setting.ofSize(
          "raft.tail.size",
          "2MiB",
          "The applied entries per shard that a leader keeps in memory for a lagging follower. Beyond 64 replicas per node, they share 64 times this size.");
  public static final Setting<Integer> MAX_REPLAY_ENTRIES =
      Setting.ofCount(
          "raft.replay.entries",
          256,
          "The entries beyond raft.tail.size that a leader resends; a follower that lacks more copies files.");
  public static final Setting<Boolean> BULK_COMPRESSION =
      Setting.ofBoolean(
          "log.bulk.compression",
          true,
          "Whether a leader shortens log entries with many changes, as those of imports.");

  /**
   * 3ms saves about 2% of the CPU. It is off because it adds 2 to 3 ms to a write; turn it on if
   * CPU limits the cluster (journal/entry-interval.md).
   */
  static final Setting<Duration> ENTRY_INTERVAL =
      Setting.ofDuration(
          "log.entry.interval",
          "0ms",
          "The longest time after a log entry for which a busy leader collects changes while that entry commits. 3ms saves CPU and raises write latency.");

  public static final Setting<Long> SEGMENT_SIZE =
      Setting.ofSize(
              "log.segment.size",
              "16MiB",
              "The size of a log segment. It must be equal on all nodes.")
          .requirePositive();
  public static final Setting<Long> WAL_FILE_SIZE =
      Setting.ofSize("wal.file.size", "16MiB", "The size of one file of the write-ahead log.")
          .requirePositive();
  public static final Setting<Long> WAL_REUSE_SIZE =
      Setting.ofSize(
          "wal.reuse.size",
          "64MiB",
          "The WAL bytes after which segments are synced and WAL files are reused.");
  public static final Setting<Long> CHECKPOINT_LOG_SIZE =
      Setting.ofSize(
          "checkpoint.log.size",
          "96MiB",
          "The least log size of a shard between checkpoints. A quarter of the snapshot's size applies if that is more.");
  public static final Setting<Long> CHECKPOINT_RATE =
      Setting.ofSize(
          "checkpoint.rate",
          "48MiB",
          "The snapshot bytes that a node writes per second, unless checkpoints fall behind.");

  static final Setting<Duration> WAL_PURGE_INTERVAL =
      Setting.ofDuration(
          "wal.purge.interval",
          "1h",
          "How often all WAL files are replaced, which bounds how long they hold erased data. Less than 100ms counts as 100ms.");

  public static final List<Setting<?>> SETTINGS =
      List.of(
          WAL_PURGE_INTERVAL,
          HEARTBEAT_INTERVAL,
          ELECTION_TIMEOUT,
          QUIESCENCE_DELAY,
          TAIL_SIZE,
          MAX_REPLAY_ENTRIES,
          BULK_COMPRESSION,
          ENTRY_INTERVAL,
          SEGMENT_SIZE,
          WAL_FILE_SIZE,
          WAL_REUSE_SIZE,
          CHECKPOINT_LOG_SIZE,
          CHECKPOINT_RATE);

  private static final int UNSCALED_REPLICA_COUNT = 64;

  private ShardSettings() {}

  /** Beyond {@link #UNSCALED_REPLICA_COUNT} replicas per node, their byte limits shrink. */
  static RaftOptions createRaftOptions(Settings settings, int replicasPerNode) {
    int divisor = Math.max(1, Math.ceilDiv(replicasPerNode, UNSCALED_REPLICA_COUNT));
    RaftOptions defaults = RaftOptions.DEFAULTS;
    return new RaftOptions(
        settings.get(HEARTBEAT_INTERVAL).toNanos(),
        settings.get(ELECTION_TIMEOUT).toNanos(),
        settings.get(QUIESCENCE_DELAY).toNanos(),
        defaults.diskStallTimeoutNs(),
        defaults.commitDelayNs(),
        (int) Math.min(defaults.maxMessageBytes(), defaults.maxInFlightBytes() / divisor),
        defaults.maxInFlightBytes() / divisor,
        defaults.maxUnappliedBytes() / divisor,
        settings.get(TAIL_SIZE) / divisor,
        settings.get(MAX_REPLAY_ENTRIES));
  }

  public static StorageOptions createStorageOptions(Settings settings, int replicaCount) {
    return new StorageOptions(
        settings.get(WAL_FILE_SIZE),
        settings.get(WAL_REUSE_SIZE),
        settings.get(SEGMENT_SIZE),
        replicaCount > 1);
  }
}
