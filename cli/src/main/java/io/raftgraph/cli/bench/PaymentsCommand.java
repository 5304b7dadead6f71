package io.raftgraph.cli.bench;

import io.raftgraph.bench.cluster.CpuPlan;
import io.raftgraph.bench.cluster.SlowFault;
import io.raftgraph.bench.load.Schedule;
import io.raftgraph.bench.payments.PaymentsBenchmark;
import io.raftgraph.bench.payments.PaymentsReport;
import io.raftgraph.bench.payments.Scenario;
import io.raftgraph.bench.payments.SessionOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "payments",
    description =
        "Runs payments, risk checks and consumers. Exits with 1 if a promise was violated.")
final class PaymentsCommand implements Callable<Integer> {
  @Option(
      names = "--rate",
      paramLabel = "N",
      description =
          "Payments per second, of all generators together. With --find-max: the first rate to try.")
  @Nullable Integer rate;

  @Option(
      names = "--find-max",
      description = "Searches for the highest rate that meets the limits.")
  boolean findsMax;

  @Option(
      names = "--scenario",
      paramLabel = "rack-restart|steady|slow-node",
      description = "Default: rack-restart, or steady with --address.")
  @Nullable String scenario;

  @Option(
      names = "--faults",
      paramLabel = "pauses|cpu|delay|bandwidth",
      split = ",",
      description =
          "With slow-node: the faults to draw from. Default: all, but cpu only for pinned nodes.")
  List<SlowFault> faults = new ArrayList<>();

  @Option(
      names = "--duration",
      paramLabel = "D",
      description = "The measured time. The rack is down from 20%% to 60%% of it.")
  @Nullable Duration duration;

  @Option(
      names = "--warm-up",
      paramLabel = "D",
      description = "The time before that, in which the rate rises from 0.")
  @Nullable Duration warmUp;

  @Option(
      names = "--skip-load",
      description = "With --address and --seed: the cluster holds the data set already.")
  boolean skipsLoad;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description =
          "With --address: records this run's writes, which a later run on the same data needs.")
  @Nullable Path historyFile;

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "With --generators: when all of them begin the warm-up.")
  @Nullable Long startTimeSeconds;

  @Mixin ProfileOptions profile = new ProfileOptions();
  @Mixin ReportOptions output = new ReportOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    output.requireUsage(findsMax || rate != null, "--rate or --find-max is required");
    int initialRate = Objects.requireNonNullElse(rate, profile.getProfile().initialSearchRate);
    SessionOptions options = profile.createSessionOptions(output);
    PaymentsBenchmark benchmark =
        new PaymentsBenchmark(
            options, createPlan(initialRate, createScenario(options)), output::printProgress);
    PaymentsReport report =
        findsMax ? benchmark.findMaxRate(initialRate) : benchmark.runAtRate(initialRate);
    output.printReport(report);
    return report.violationCount() == 0 ? 0 : 1;
  }

  private Scenario createScenario(SessionOptions options) throws IOException {
    output.requireUsage(
        faults.isEmpty() || "slow-node".equals(scenario), "--faults requires --scenario slow-node");
    output.requireUsage(
        scenario == null || List.of("rack-restart", "steady", "slow-node").contains(scenario),
        "--scenario must be rack-restart, steady or slow-node");
    if (!(options.cluster() instanceof SessionOptions.Launched cluster)) {
      output.requireUsage(
          scenario == null || scenario.equals("steady"),
          "with --address, use --scenario steady, and inject the faults yourself");
      return new Scenario.Steady();
    }
    if (!"slow-node".equals(scenario)) {
      return "steady".equals(scenario) ? new Scenario.Steady() : new Scenario.RackOutage();
    }
    boolean isPinned =
        CpuPlan.create(cluster.nodeCount(), cluster.coresPerNode()).getCoresPerNode() > 0;
    List<SlowFault> possibleFaults =
        Arrays.stream(SlowFault.values())
            .filter(fault -> isPinned || fault != SlowFault.CPU)
            .toList();
    output.requireUsage(
        possibleFaults.containsAll(faults),
        "--faults cpu requires nodes that are pinned with --cores");
    return new Scenario.SlowNode(faults.isEmpty() ? possibleFaults : faults);
  }

  private PaymentsBenchmark.Plan createPlan(int initialRate, Scenario runScenario) {
    boolean external = profile.usesExternalCluster();
    output.requireUsage(
        !skipsLoad || (external && profile.seed != null),
        "--skip-load requires --address and --seed");
    output.requireUsage(
        profile.generatorCount == 1 || (skipsLoad && startTimeSeconds != null && !findsMax),
        "--generators requires --skip-load and --start-at, and excludes --find-max; run 'raftgraph bench load' first");
    PaymentsBenchmark.Plan plan =
        new PaymentsBenchmark.Plan(
            Objects.requireNonNullElse(warmUp, profile.getProfile().warmUp),
            Objects.requireNonNullElse(duration, profile.getProfile().duration),
            runScenario,
            !skipsLoad,
            historyFile,
            startTimeSeconds == null ? null : Instant.ofEpochSecond(startTimeSeconds));
    output.requireUsage(
        Schedule.isValid(initialRate, plan.warmUp(), plan.duration()), Schedule.REQUIREMENTS);
    return plan;
  }
}
