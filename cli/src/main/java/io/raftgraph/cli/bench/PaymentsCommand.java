package io.raftgraph.cli.bench;

import io.raftgraph.bench.load.Schedule;
import io.raftgraph.bench.payments.PaymentsBenchmark;
import io.raftgraph.bench.payments.PaymentsReport;
import io.raftgraph.bench.payments.SessionOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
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

  @Mixin ScenarioOptions scenario = new ScenarioOptions();

  @Option(
      names = "--duration",
      paramLabel = "D",
      description =
          "The measured time. The rack is down from 20%% to 60%% of it. Default: that of the profile, but 1m for overload and the scenarios after it.")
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
    output.requireUsage(
        !findsMax || scenario.allowsSearch(),
        "--find-max needs --scenario rack-restart, steady or slow-node");
    int initialRate = Objects.requireNonNullElse(rate, profile.getProfile().initialSearchRate);
    if (!scenario.movesReplicas()) {
      profile.applyRatedLayout();
    }
    SessionOptions options = profile.createSessionOptions(output);
    PaymentsBenchmark benchmark =
        new PaymentsBenchmark(options, createPlan(initialRate, options), output::printProgress);
    PaymentsReport report =
        findsMax ? benchmark.findMaxRate(initialRate) : benchmark.runAtRate(initialRate);
    output.printReport(report);
    return report.violationCount() == 0 ? 0 : 1;
  }

  private PaymentsBenchmark.Plan createPlan(int initialRate, SessionOptions options)
      throws IOException {
    Duration measuredTime =
        Objects.requireNonNullElse(duration, scenario.getDefaultDuration(profile.getProfile()));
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
            measuredTime,
            scenario.createScenario(options, measuredTime, output),
            !skipsLoad,
            historyFile,
            startTimeSeconds == null ? null : Instant.ofEpochSecond(startTimeSeconds));
    output.requireUsage(
        Schedule.isValid(scenario.getPeakRate(initialRate), plan.warmUp(), plan.duration()),
        Schedule.REQUIREMENTS);
    return plan;
  }
}
