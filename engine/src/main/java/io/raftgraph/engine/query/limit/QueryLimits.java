package io.raftgraph.engine.query.limit;

import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.runtime.Settings;
import java.time.Duration;

/** The settings that limit the time, the work and the memory of reads. */
public final class QueryLimits {
  public static final Setting<Duration> TIMEOUT =
      Setting.ofDuration("query.timeout", "5s", "The timeout of a read without timeout_ms.");
  public static final Setting<Integer> MAX_EDGES_EXAMINED =
      Setting.ofCount(
          "query.max_edges_examined", 10_000_000, "The edges that one read may examine.");
  public static final Setting<Long> MAX_MEMORY =
      Setting.ofSize(
          "query.max_memory", "32MiB", "The size of one read's intermediate results and response.");
  public static final Setting<Long> LOOP_MEMORY =
      Setting.ofSize(
          "query.loop_memory", "64MiB", "Per event loop: the memory of all reads in progress.");
  public static final Setting<Integer> SLICE_EDGES =
      Setting.ofCount(
          "query.slice_edges",
          1024,
          "The edges that a read processes before it yields the event loop.");

  /** Buffers are indexed by int. */
  private static final long MAX_QUERY_BYTES = 512 << 20;

  private QueryLimits() {}

  /** Returns the memory limit of one read. */
  public static int getMaxQueryBytes(Settings settings) {
    // A read that runs alone must reach its own limit first, so that its error is not retried.
    return (int)
        Math.min(
            settings.get(MAX_MEMORY), Math.min(settings.get(LOOP_MEMORY) / 2, MAX_QUERY_BYTES));
  }
}
