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
  public static final Setting<Long> MEMORY_SIZE =
      Setting.ofSize(
              "index.memory.size",
              "16GiB",
              "The most native memory of the traversal index. A node whose index needs more drops it, and reads the shards.")
          .requirePositive();
  public static final Setting<Long> BUILD_RATE =
      Setting.ofSize(
              "index.build.rate",
              "256MiB",
              "Per node and second: the rows and log entries that it reads for the traversal indexes that are being built or catching up.")
          .requirePositive();
  public static final Setting<Duration> CHECKPOINT_INTERVAL =
      Setting.ofDuration(
              "index.checkpoint.interval",
              "10m",
              "How often an index node saves each changed shard of its index. After a restart, it replays the logs from there.")
          .requirePositive();
  public static final List<Setting<?>> SETTINGS =
      List.of(IS_INDEX_NODE, MEMORY_SIZE, BUILD_RATE, CHECKPOINT_INTERVAL);

  private IndexSettings() {}
}
