package io.raftgraph.engine.retention;

import io.raftgraph.engine.runtime.Setting;
import java.time.Duration;
import java.util.List;

/** The node settings of log retention and disk space. */
public final class RetentionSettings {
  /** The value of a size that is derived from the disk. */
  static final long AUTO = 0;

  public static final Setting<Duration> TIME =
      Setting.ofDuration(
          "log.retention.time",
          "24h",
          "How long a change stays available to streams. 'raftgraph admin retention' overrides it.");
  public static final Setting<Long> SIZE =
      new Setting<>(
          "log.retention.size",
          "auto",
          "The retained log per shard. auto lets all logs on a host use a third of the space available to them, on the fullest disk of the shard.",
          RetentionSettings::parseSize);
  public static final Setting<Long> DISK_RESERVE =
      new Setting<>(
          "disk.reserve",
          "auto",
          "The free disk space below which puts get STORAGE_FULL. auto is the size of the node's largest replica plus 1GiB, or plus a quarter of a disk that is smaller than 4GiB.",
          RetentionSettings::parseSize);

  public static final List<Setting<?>> SETTINGS = List.of(TIME, SIZE, DISK_RESERVE);

  private RetentionSettings() {}

  private static long parseSize(String text) {
    return text.equals("auto") ? AUTO : Math.max(1, Setting.parseSize(text));
  }
}
