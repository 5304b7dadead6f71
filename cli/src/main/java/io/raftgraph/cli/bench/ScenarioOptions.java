package io.raftgraph.cli.bench;

import io.raftgraph.bench.cluster.ClusterShape;
import io.raftgraph.bench.cluster.CpuPlan;
import io.raftgraph.bench.cluster.SlowFault;
import io.raftgraph.bench.payments.Profile;
import io.raftgraph.bench.payments.Scenario;
import io.raftgraph.bench.payments.SessionOptions;
import io.raftgraph.bench.scenario.CpuShortage;
import io.raftgraph.bench.scenario.FullDisk;
import io.raftgraph.bench.scenario.IndexBuild;
import io.raftgraph.bench.scenario.IndexNodeLoss;
import io.raftgraph.bench.scenario.LiveImport;
import io.raftgraph.bench.scenario.MemoryShortage;
import io.raftgraph.bench.scenario.NodeAddition;
import io.raftgraph.bench.scenario.Overload;
import io.raftgraph.bench.scenario.RackRestart;
import io.raftgraph.bench.scenario.SlowNodes;
import io.raftgraph.bench.scenario.SnapshotBootstrap;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select the scenario of {@code bench payments}. */
final class ScenarioOptions {
  private static final Duration SHORT_DURATION = Duration.ofMinutes(1);

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      description =
          "rack-restart, steady, slow-node, overload, import, snapshot, add-nodes, index-build, index-loss, full-disk, low-memory or cpu-steal. Default: rack-restart, or steady with --address.")
  @Nullable String name;

  @Option(
      names = "--faults",
      paramLabel = "pauses|cpu|delay|bandwidth",
      split = ",",
      description =
          "With slow-node: the faults to draw from. Default: all, but cpu only for pinned nodes.")
  List<SlowFault> faults = new ArrayList<>();

  @Option(
      names = "--burst-factor",
      paramLabel = "X",
      description = "With overload: the multiple of --rate. Default: 3.")
  double burstFactor = 3;

  @Option(
      names = "--burst-duration",
      paramLabel = "D",
      description = "With overload: how long that lasts. Default: 20s.")
  Duration burstDuration = Duration.ofSeconds(20);

  @Option(
      names = "--cached-share",
      paramLabel = "X",
      description =
          "With low-memory: the share of its snapshots that a node can cache. Default: 0.85.")
  double cachedShare = 0.85;

  /** Returns whether the scenario is judged by the latency limits. */
  boolean allowsSearch() {
    return name == null || List.of("rack-restart", "steady", "slow-node").contains(name);
  }

  /** Returns whether the scenario needs more than three nodes with replicas. */
  boolean movesReplicas() {
    return "add-nodes".equals(name);
  }

  Duration getDefaultDuration(Profile profile) {
    return allowsSearch() ? profile.duration : SHORT_DURATION;
  }

  int getPeakRate(int rate) {
    return "overload".equals(name) ? (int) (rate * burstFactor) : rate;
  }

  Scenario createScenario(SessionOptions options, Duration duration, ReportOptions output)
      throws IOException {
    output.requireUsage(
        faults.isEmpty() || "slow-node".equals(name), "--faults requires --scenario slow-node");
    if ("overload".equals(name)) {
      return createOverload(duration, output);
    }
    if (!(options.cluster() instanceof SessionOptions.Launched cluster)) {
      output.requireUsage(
          name == null || name.equals("steady"),
          "with --address, use --scenario steady or overload, and inject the faults yourself");
      return Scenario.STEADY;
    }
    output.requireUsage(
        allowsSearch() || duration.toSeconds() >= 3, "--duration must be at least 3s");
    boolean isPinned =
        CpuPlan.create(cluster.nodeCount(), cluster.coresPerNode()).getCoresPerNode() > 0;
    return switch (Objects.requireNonNullElse(name, "rack-restart")) {
      case "rack-restart" -> new RackRestart();
      case "steady" -> Scenario.STEADY;
      case "slow-node" -> createSlowNodes(isPinned, output);
      case "import" -> new LiveImport();
      case "snapshot" -> new SnapshotBootstrap();
      case "add-nodes" -> {
        output.requireUsage(
            cluster.nodeCount() > ClusterShape.RACK_COUNT,
            "--scenario add-nodes needs at least 4 --nodes");
        yield new NodeAddition(cluster.nodeCount());
      }
      case "index-build", "index-loss" -> {
        output.requireUsage(
            cluster.indexNodeCount() > 0, "--scenario " + name + " needs an index node");
        yield "index-build".equals(name) ? new IndexBuild() : new IndexNodeLoss();
      }
      case "full-disk" -> new FullDisk();
      case "low-memory" -> {
        output.requireUsage(cachedShare > 0, "--cached-share must be positive");
        yield new MemoryShortage(cachedShare);
      }
      case "cpu-steal" -> {
        output.requireUsage(
            isPinned, "--scenario cpu-steal requires nodes that are pinned with --cores");
        yield new CpuShortage();
      }
      default -> throw output.createUsageError("--scenario " + name + " is unknown; see --help");
    };
  }

  private Scenario createOverload(Duration duration, ReportOptions output) {
    int startSecond = Overload.getStartSecond(duration);
    output.requireUsage(burstFactor >= 1, "--burst-factor must be at least 1");
    output.requireUsage(
        startSecond >= 1
            && burstDuration.toSeconds() >= 1
            && startSecond + burstDuration.toSeconds() < duration.toSeconds(),
        "--duration must be at least 5s, and --burst-duration from 1s to less than 80% of it");
    return new Overload(burstFactor, (int) burstDuration.toSeconds());
  }

  private Scenario createSlowNodes(boolean isPinned, ReportOptions output) {
    List<SlowFault> possibleFaults =
        Arrays.stream(SlowFault.values())
            .filter(fault -> isPinned || fault != SlowFault.CPU)
            .toList();
    output.requireUsage(
        possibleFaults.containsAll(faults),
        "--faults cpu requires nodes that are pinned with --cores");
    return new SlowNodes(faults.isEmpty() ? possibleFaults : faults);
  }
}
