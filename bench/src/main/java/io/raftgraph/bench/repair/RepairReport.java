package io.raftgraph.bench.repair;

import io.raftgraph.bench.payments.PaymentsReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code raftgraph bench repair}. The first three figures describe the method {@code
 * PEERS} in the largest scenario, and are null if the trials that they need were not selected.
 *
 * @param speedup the catch-up time of {@code REPLAY} divided by that of {@code PEERS}
 */
public record RepairReport(
    @Nullable Double speedup,
    @Nullable Double leaderByteShare,
    @Nullable Double liveP99Ratio,
    long violationCount,
    long seed,
    long edgesPerShard,
    long missedWritesPerShard,
    int livePaymentsPerSecond,
    List<Trial> trials) {

  /**
   * One failure and catch-up.
   *
   * @param firstOpenMs from launching the nodes until their first replica is open
   * @param catchUpMs from launching the nodes until all replicas follow the live log
   * @param copiedBytes the file bytes that peers sent; 0 for {@code REPLAY}
   * @param applyMs the event loop time spent on applying copied entries, summed over the replicas
   * @param liveP99Ratio the p99 during the repair over the p99 before it; the worse of writes and
   *     checks
   */
  public record Trial(
      RepairScenario scenario,
      RepairMethod method,
      int replicaCount,
      long firstOpenMs,
      long catchUpMs,
      long copiedBytes,
      long snapshotCount,
      long applyMs,
      double leaderByteShare,
      double liveP99Ratio,
      PaymentsReport.Period before,
      PaymentsReport.Period during,
      long violationCount,
      List<String> violations) {}
}
