package io.raftgraph.comparisons.harness;

import io.raftgraph.bench.cluster.CpuPlan;
import io.raftgraph.bench.cluster.CpuTimes;
import io.raftgraph.bench.load.RateSearch;
import io.raftgraph.bench.load.Schedule;
import io.raftgraph.bench.payments.Profile;
import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.cli.bench.LauncherOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every comparison. */
public final class ComparisonOptions {
  public static final int NODE_COUNT = 3;
  private static final int MAX_STEAL_PERCENT = 5;

  /** One measurement. */
  public interface Trial {
    /** Returns whether the latency limits were met. */
    boolean runSchedule(Schedule schedule) throws IOException, InterruptedException;
  }

  private enum Side {
    BOTH,
    PEER,
    RAFTGRAPH
  }

  @Option(names = "--side", description = "What to measure: ${COMPLETION-CANDIDATES}.")
  private Side side = Side.BOTH;

  @Option(names = "--cores", description = "The cores of all servers together.")
  public int serverCoreCount = 24;

  @Option(names = "--threads", description = "The generator's request threads.")
  public int threadCount = 4;

  @Option(names = "--scale", description = "The size of the data set.")
  public double scale = Profile.BOX.scale;

  @Option(names = "--seed", description = "The seed of the data and the traffic.")
  public long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(names = "--duration", description = "The measured time of one trial.")
  public Duration duration = Duration.ofSeconds(6);

  @Option(names = "--warm-up", description = "The warm-up of each cluster.")
  public Duration warmUp = Duration.ofSeconds(30);

  @Option(names = "--step", description = "The factor between a search's rates before it bisects.")
  private double stepFactor = 2;

  @Option(
      names = "--steal-retries",
      description =
          "How many failed trials of a search are repeated because steal time exceeded "
              + MAX_STEAL_PERCENT
              + "%%.")
  private int stealRetryCount = 8;

  @Mixin public LauncherOptions launcher = new LauncherOptions();

  public boolean includesPeer() {
    return side != Side.RAFTGRAPH;
  }

  public boolean includesRaftGraph() {
    return side != Side.PEER;
  }

  public Workload createWorkload() {
    return new Workload(new DataSet(seed, scale));
  }

  /**
   * Divides the server cores among {@link #NODE_COUNT} nodes. Call it before anything is pinned.
   */
  public CpuPlan createCpuPlan() throws IOException {
    return CpuPlan.create(NODE_COUNT, serverCoreCount / NODE_COUNT);
  }

  /**
   * Returns the schedule of a trial whose result is discarded, so that cold code costs no side a
   * trial.
   */
  public Schedule createWarmUpSchedule(int rate) {
    return new Schedule(rate, warmUp, Duration.ofSeconds(1));
  }

  public Schedule createSchedule(int rate) {
    return new Schedule(rate, Duration.ofSeconds(2), duration);
  }

  /** Warms a cluster up, and returns the highest rate at which {@code trial} passes. */
  public int findMaxRate(int initialRate, Trial trial) throws IOException, InterruptedException {
    trial.runSchedule(createWarmUpSchedule(initialRate));
    return searchRates(initialRate, trial);
  }

  /** Like {@link #findMaxRate}, for a cluster that is warm. */
  public int searchRates(int initialRate, Trial trial) throws IOException, InterruptedException {
    AtomicInteger remainingRetryCount = new AtomicInteger(stealRetryCount);
    return RateSearch.findMaxRate(
        initialRate,
        stepFactor,
        rate -> {
          while (true) {
            CpuTimes start = CpuTimes.readTimes();
            boolean passed = trial.runSchedule(createSchedule(rate));
            double stealPercent = CpuTimes.readTimes().getStealPercentSince(start);
            System.err.printf("  %s, steal %.0f%%%n", passed ? "passed" : "failed", stealPercent);
            if (passed
                || stealPercent <= MAX_STEAL_PERCENT
                || remainingRetryCount.getAndDecrement() <= 0) {
              return passed;
            }
          }
        });
  }

  /** Describes the conditions, for the first line of a result. */
  public String describeSetup(CpuPlan cpuPlan) {
    return "seed=%d scale=%s pinned_server_cores=%d trial_seconds=%d"
        .formatted(seed, scale, cpuPlan.getCoresPerNode() * NODE_COUNT, duration.toSeconds());
  }
}
