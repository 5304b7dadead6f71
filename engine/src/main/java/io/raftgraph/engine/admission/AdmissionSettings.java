package io.raftgraph.engine.admission;

import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.runtime.Settings;
import java.time.Duration;
import java.util.List;

/** The node settings of admission. */
public final class AdmissionSettings {
  public static final Setting<Integer> MAX_ACTIVE_REQUESTS =
      Setting.ofCount(
          "admission.max_active_requests",
          2048,
          "Per event loop: unanswered reads that started in the last 200 ms, besides four times as many writes. A saturated loop lowers it.");
  public static final Setting<Duration> TARGET_DELAY =
      Setting.ofDuration(
          "admission.target_delay",
          "4ms",
          "How long work may wait for a saturated event loop, which queues or refuses further requests. A higher value gives more throughput.");
  public static final Setting<Duration> BULK_TARGET_DELAY =
      Setting.ofDuration(
          "admission.bulk_target_delay",
          "700us",
          "The delay of the event loops above which bulk requests and background work slow down, while there are live requests.");

  public static final List<Setting<?>> SETTINGS =
      List.of(MAX_ACTIVE_REQUESTS, TARGET_DELAY, BULK_TARGET_DELAY);

  private AdmissionSettings() {}

  static long getBulkTargetDelayNs(Settings settings) {
    return Math.max(1, settings.get(BULK_TARGET_DELAY).toNanos());
  }
}
