package io.raftgraph.engine.stream;

import io.raftgraph.engine.runtime.Setting;
import java.time.Duration;
import java.util.List;

/** The node settings of streams and consumer groups. */
public final class StreamSettings {
  public static final Setting<Duration> LINGER =
      Setting.ofDuration(
          "stream.linger",
          "10ms",
          "The interval between the batches of a busy stream, at most 150ms. An idle stream sends at once.");
  public static final Setting<Boolean> ADAPTIVE_LINGER =
      Setting.ofBoolean(
          "stream.linger.adaptive",
          true,
          "Whether a busy event loop lingers up to 10 times as long, and a lightly loaded one a tenth as long.");
  public static final Setting<Long> BATCH_SIZE =
      Setting.ofSize(
          "stream.batch.size",
          "32KiB",
          "The size at which a batch is complete, at most 1MiB. A stalled subscription holds one batch.");
  public static final Setting<Long> CACHE_SIZE =
      Setting.ofSize(
          "stream.cache.size",
          "96MiB",
          "The heap that a node uses for the recent log entries of shards that have subscriptions.");
  public static final Setting<Long> HISTORY_RATE =
      Setting.ofSize(
          "stream.history.rate",
          "128MiB",
          "The bytes per second that all streams of a node may read from segments, and separately from snapshots.");
  public static final Setting<Long> CATCH_UP_RATE =
      Setting.ofSize(
          "stream.catch_up.rate",
          "256MiB",
          "The most bytes per second that one event loop sends to subscriptions that are starting or behind, beyond the rate of new changes. It starts at an eighth of this.");

  public static final Setting<Integer> MAX_SUBSCRIPTIONS =
      Setting.ofCount(
          "stream.subscriptions.max",
          20_000,
          "The number of open subscriptions above which a node answers OVERLOADED.");
  public static final Setting<Duration> MAX_LAG =
      Setting.ofDuration(
          "stream.lag.max", "2s", "The lag above which a replica stops serving streams.");
  public static final Setting<Duration> SNAPSHOT_LEASE =
      Setting.ofDuration(
          "stream.snapshot.lease",
          "1m",
          "How long a snapshot and the log after it are kept after their release, and how long a start at earliest holds the log.");
  public static final Setting<Duration> SNAPSHOT_MAX_TIME =
      Setting.ofDuration(
          "stream.snapshot.time.max",
          "6h",
          "The time after which a snapshot that its reader has not released ends, and no longer holds the log.");
  public static final Setting<Duration> SESSION_TIMEOUT =
      Setting.ofDuration(
          "stream.group.session.timeout",
          "10s",
          "The silence after which a member of a consumer group loses its shards.");

  public static final Setting<Duration> PROCESSING_TIMEOUT =
      Setting.ofDuration(
          "stream.group.processing.timeout",
          "1m",
          "The time that a member's handler may spend on one batch before the member loses its shards to the other members.");

  public static final List<Setting<?>> SETTINGS =
      List.of(
          LINGER,
          ADAPTIVE_LINGER,
          BATCH_SIZE,
          CACHE_SIZE,
          HISTORY_RATE,
          CATCH_UP_RATE,
          MAX_SUBSCRIPTIONS,
          MAX_LAG,
          SNAPSHOT_LEASE,
          SNAPSHOT_MAX_TIME,
          SESSION_TIMEOUT,
          PROCESSING_TIMEOUT);

  private StreamSettings() {}
}
