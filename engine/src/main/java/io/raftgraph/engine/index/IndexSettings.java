package io.raftgraph.engine.index;

import io.raftgraph.engine.runtime.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of the traversal index. */
public final class IndexSettings {
  public static final Setting<Boolean> IS_INDEX_NODE =
      Setting.ofBoolean(
          "node.traversal_index",
          false,
          "Whether this node holds the traversal index that the schema declares. Set it on one node per rack.");
  public static final Setting<Boolean> HOLDS_REPLICAS =
      Setting.ofBoolean(
          "node.holds_replicas",
          true,
          "Whether the cluster places replicas on this node. false makes a dedicated index node. The cluster map records it when the node joins.");
  public static final Setting<Long> MEMORY_SIZE =
      Setting.ofMemorySize(
              "index.memory.size",
              "The most native memory of the traversal index. A node whose index needs more drops it, and reads the shards.")
          .requirePositive();
  public static final Setting<Long> BUILD_RATE =
      Setting.ofSize(
              "index.build.rate",
              "256MiB",
              "Per node and second: the rows and log entries that it reads for the traversal indexes that are being built, and as much for the ready ones. An index node also writes missing and overdue checkpoints at this rate.")
          .requirePositive();
  public static final Setting<Long> PAGE_SIZE =
      Setting.ofSize(
              "index.page.size",
              "1MiB",
              "The rows or changes that a node sends at once for such an index, up to 4MiB.")
          .requirePositive();
  public static final Setting<Duration> CHECKPOINT_INTERVAL =
      Setting.ofDuration(
              "index.checkpoint.interval",
              "10m",
              "The longest time between two checkpoints of a changed shard of the index. After a restart, the node replays the logs from there.")
          .requirePositive();
  public static final List<Setting<?>> SETTINGS =
      List.of(
          IS_INDEX_NODE, HOLDS_REPLICAS, MEMORY_SIZE, BUILD_RATE, PAGE_SIZE, CHECKPOINT_INTERVAL);

  private IndexSettings() {}
}
