package io.raftgraph.bench.repair;

import io.raftgraph.bench.payments.Period;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code raftgraph bench repair}. The first six figures are the means over the rounds
 * of the method {@code PEERS} in the largest scenario, and are null if the trials that they need
 * were not selected.
 *
 * @param fullServiceSpeedup the {@code fullServiceMs} of {@code REPLAY} divided by that of {@code
 *     PEERS}
 * @param speedup the {@code repairMs} of {@code REPLAY} divided by that of {@code PEERS}
 * @param speedupFromLaunch the same for {@code catchUpMs}, which includes the restart
 * @param finalRestartMs after all trials, from launching the killed node with the most replicas
 *     until all of them are current, without live load
 * @param finalRestartEntries the entries after that node's snapshots, which it must read
 */
public record RepairReport(
    @Nullable Double fullServiceMs,
    @Nullable Double fullServiceSpeedup,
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
   * @param repairMs from the first open replica until all have applied everything and follow the
   *     live log
   * @param catchUpMs the same, from launching the nodes
   * @param fullServiceMs from the launch until the nodes also lead as many shards as before
   * @param copiedBytes the file bytes that peers sent; 0 for {@code REPLAY}
   * @param liveP99Ratio the p99 from the launch until full service, over the p99 before it; the
   *     worse of writes and checks
   */
  public record Trial(
      RepairScenario scenario,
      RepairMethod method,
      int replicaCount,
      long restartMs,
      long repairMs,
      long catchUpMs,
      long fullServiceMs,
      long copiedBytes,
      long snapshotCount,
      double leaderByteShare,
      double liveP99Ratio,
      Period before,
      Period during,
      long violationCount,
      List<String> violations) {}
}
