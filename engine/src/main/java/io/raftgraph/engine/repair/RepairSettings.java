package io.raftgraph.engine.repair;

import io.raftgraph.engine.runtime.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of repair, backfill and scrub. */
public final class RepairSettings {
  /** The replicas that a repair copies from. */
  public enum SourcePolicy {
    ALL,
    /**
     * Keeps repair traffic off followers. Off by default because the leader, the busiest replica,
     * then sends every byte; turn it on to compare the methods. See journal/repair.md.
     */
    LEADER
  }

  /** The sources that a repair asks to compress what they send. */
  public enum Compression {
    NONE,
    OTHER_HOSTS,
    ALL
  }

  public static final Setting<Compression> COMPRESSION =
      Setting.ofEnum(
          "repair.compression",
          Compression.OTHER_HOSTS,
          "The sources that compress the repair data for this node: none, other_hosts or all.");
  public static final Setting<Long> RATE =
      Setting.ofSize(
          "repair.rate",
          "1GiB",
          "The repair bytes per second that a node sends, and that it receives. A busy node sends less, but at least twice its write rate.");
  public static final Setting<Long> BACKFILL_RATE =
      Setting.ofSize(
          "repair.backfill.rate",
          "32MiB",
          "The bytes per second at which a node copies older retained segments after a repair.");
  public static final Setting<Long> CHUNK_SIZE =
      Setting.ofSize(
          "repair.chunk.size", "256KiB", "The segment bytes that one repair request asks for.");
  public static final Setting<SourcePolicy> SOURCES =
      Setting.ofEnum(
          "repair.sources",
          SourcePolicy.ALL,
          "The replicas that a repair copies from: all or leader.");

  public static final Setting<Long> SCRUB_RATE =
      Setting.ofSize(
          "scrub.rate",
          "16MiB",
          "The bytes per second at which a node verifies the checksums of its files.");
  public static final Setting<Duration> SCRUB_INTERVAL =
      Setting.ofDuration("scrub.interval", "30s", "The pause between two passes of the scrub.");

  public static final List<Setting<?>> SETTINGS =
      List.of(RATE, BACKFILL_RATE, CHUNK_SIZE, SOURCES, COMPRESSION, SCRUB_RATE, SCRUB_INTERVAL);

  private RepairSettings() {}
}
