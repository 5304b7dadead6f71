package io.raftgraph.cli.bench;

import io.raftgraph.bench.payments.Profile;
import io.raftgraph.bench.repair.RepairBenchmark;
import io.raftgraph.bench.repair.RepairMethod;
import io.raftgraph.bench.repair.RepairReport;
import io.raftgraph.bench.repair.RepairScenario;
import io.raftgraph.cli.cluster.ClusterOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "repair",
    description = {
      "Measures the catch-up of a replica, a node and a rack under live load. Exits with 1 if a promise was violated.",
      "Here --shards defaults to 3, and the box profile gives each shard 9.4 million edges."
    })
final class RepairCommand implements Callable<Integer> {
  private static final int DEFAULT_SHARD_COUNT = 3;
  private static final int DEFAULT_RATE = 5000;
  private static final int MAX_RATE = 1_000_000;

  @Option(
      names = "--scenario",
      split = ",",
      paramLabel = "replica|node|rack",
      description = "What fails. Default: each in turn.")
  List<RepairScenario> scenarios = new ArrayList<>(List.of(RepairScenario.values()));

  @Option(
      names = "--method",
      split = ",",
      paramLabel = "peers|leader|replay",
      description =
          "Files from all peers, files from the leader, or entry replay. Default: each in turn.")
  List<RepairMethod> methods = new ArrayList<>(List.of(RepairMethod.values()));

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Live payments per second. Default: 5000, or 400 with the smoke profile.")
  @Nullable Integer rate;

  @Option(
      names = "--missed-writes",
      paramLabel = "N",
      description =
          "The writes per shard that the failed nodes miss. Default: a tenth of its edges.")
  @Nullable Long missedWrites;

  @Option(
      names = "--cold-cache",
      description = "The failed nodes return without a page cache, as after a reboot.")
  boolean hasColdCache;

  @Option(
      names = "--idle-time",
      paramLabel = "DURATION",
      description =
          "The pause before each trial, in which checkpoints end. Default: the profile's warm-up.")
  @Nullable Duration idleTime;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description = "How often each method runs, in alternating order. Default: 2.")
  int roundCount = 2;

  @Mixin ProfileOptions profile = new ProfileOptions();
  @Mixin ReportOptions output = new ReportOptions();

  RepairCommand() {
    profile.shardCount = DEFAULT_SHARD_COUNT;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    int liveRate =
        Objects.requireNonNullElse(
            rate, Math.min(DEFAULT_RATE, profile.getProfile().initialSearchRate));
    output.requireUsage(
        !profile.usesExternalCluster(), "--address is not supported: the benchmark kills nodes");
    output.requireUsage(
        liveRate >= 1 && liveRate <= MAX_RATE, "--rate must be from 1 to " + MAX_RATE);
    output.requireUsage(
        missedWrites == null || missedWrites >= 0, "--missed-writes must not be negative");
    output.requireUsage(roundCount >= 1, "--rounds must be at least 1");
    if (profile.scale == null && profile.getProfile() == Profile.BOX) {
      profile.scale = (double) profile.shardCount / ClusterOptions.DEFAULT_SHARD_COUNT;
    }
    var plan =
        new RepairBenchmark.Plan(
            new TreeSet<>(scenarios),
            new TreeSet<>(methods),
            roundCount,
            liveRate,
            profile.getProfile().warmUp,
            Objects.requireNonNullElse(idleTime, profile.getProfile().warmUp),
            missedWrites,
            hasColdCache);
    RepairReport report =
        new RepairBenchmark(profile.createSessionOptions(output), plan, output::printProgress)
            .run();
    output.printReport(report);
    return report.violationCount() == 0 ? 0 : 1;
  }
}
