package io.raftgraph.bench.repair;

import io.raftgraph.bench.payments.PaymentsReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code raftgraph bench repair}. The first four figures describe the method {@code
 * PEERS} in the largest scenario, and are null if the trials that they need were not selected.
 *
 * @param speedup the {@code repairMs} of {@code REPLAY} divided by that of {@code PEERS}
 * @param speedupFromLaunch the same for {@code catchUpMs}, which includes the restart
 * @param finalRestartMs after all trials, from launching the killed node with the most replicas
 *     until all of them are current, without live load
 * @param finalRestartEntries the entries after that node's snapshots, which it must read
 */
public record RepairReport(
    @Nullable Double speedup,
    @Nullable Double speedupFromLaunch,
    @Nullable Double leaderByteShare,
    @Nullable Double liveP99Ratio,
    long violationCount,
    long finalRestartMs,
    long finalRestartEntries,
    long seed,
    long edgesPerShard,
    long missedWritesPerShard,
    int livePaymentsPerSecond,
    List<Trial> trials) {

  /**
   * One failure and catch-up.
   *
   * @param restartMs from launching the nodes until all their replicas are open
   * @param repairMs from the first open replica until all follow the live log and answer reads
   * @param catchUpMs the same, from launching the nodes
   * @param backlogMs the time after that until no replica has a backlog
   * @param copiedBytes the file bytes that peers sent; 0 for {@code REPLAY}
   * @param liveP99Ratio the p99 from the launch until the end of the backlog, over the p99 before
   *     it; the worse of writes and checks
   */
  public record Trial(
      RepairScenario scenario,
      RepairMethod method,
      int replicaCount,
      long restartMs,
      long repairMs,
      long catchUpMs,
      long backlogMs,
      long copiedBytes,
      long snapshotCount,
      double leaderByteShare,
      double liveP99Ratio,
      PaymentsReport.Period before,
      PaymentsReport.Period during,
      long violationCount,
      List<String> violations) {}
}
