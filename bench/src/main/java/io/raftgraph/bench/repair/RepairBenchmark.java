package io.raftgraph.bench.repair;

import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.SessionOptions;
import io.raftgraph.bench.repair.RepairReport.Trial;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.SortedSet;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Compares the methods of catching up. Each gets a new cluster with the same data, and their order
 * alternates between rounds.
 */
public final class RepairBenchmark {
  /**
   * What to measure.
   *
   * @param steadyTime the live load before the restart; its last third is the baseline
   * @param idleTime the pause before each trial
   * @param missedWrites per shard; null selects a tenth of a shard's edges
   * @param hasColdCache whether the failed nodes return without a page cache
   */
  public record Plan(
      SortedSet<RepairScenario> scenarios,
      SortedSet<RepairMethod> methods,
      int roundCount,
      int rate,
      Duration steadyTime,
      Duration idleTime,
      @Nullable Long missedWrites,
      boolean hasColdCache) {}

  private final SessionOptions options;
  private final Plan plan;
  private final Consumer<String> progress;

  public RepairBenchmark(SessionOptions options, Plan plan, Consumer<String> progress) {
    this.options = options;
    this.plan = plan;
    this.progress = progress;
  }

  public RepairReport run() throws IOException, InterruptedException {
    List<RepairTrials.Result> results = new ArrayList<>();
    for (int round = 0; round < plan.roundCount(); round++) {
      for (RepairMethod method : round % 2 == 0 ? plan.methods() : plan.methods().reversed()) {
        try (BenchmarkSession session = new BenchmarkSession(options, progress)) {
          results.add(new RepairTrials(session, plan).runTrials(method));
        }
      }
    }
    return createReport(results);
  }

  private RepairReport createReport(List<RepairTrials.Result> results) {
    List<Trial> trials = results.stream().flatMap(result -> result.trials().stream()).toList();
    RepairTrials.Result first = results.getFirst();
    return new RepairReport(
        computeMean(trials, RepairMethod.PEERS, Trial::fullServiceMs),
        computeSpeedup(trials, Trial::fullServiceMs),
        computeSpeedup(trials, Trial::repairMs),
        computeSpeedup(trials, Trial::catchUpMs),
        computeMean(trials, RepairMethod.PEERS, Trial::leaderByteShare),
        computeMean(trials, RepairMethod.PEERS, Trial::liveP99Ratio),
        trials.stream().mapToLong(Trial::violationCount).sum()
            + results.stream().mapToLong(RepairTrials.Result::divergentShardCount).sum(),
        first.finalRestartMs(),
        first.finalRestartEntries(),
        options.seed(),
        first.edgesPerShard(),
        first.missedWritesPerShard(),
        plan.rate(),
        trials);
  }

  private @Nullable Double computeSpeedup(List<Trial> trials, ToDoubleFunction<Trial> timeMs) {
    Double peersMs = computeMean(trials, RepairMethod.PEERS, timeMs);
    Double replayMs = computeMean(trials, RepairMethod.REPLAY, timeMs);
    return peersMs == null || replayMs == null ? null : replayMs / Math.max(1, peersMs);
  }

  /**
   * Returns the mean over the rounds in the largest scenario, or null if {@code method} did not
   * run.
   */
  private @Nullable Double computeMean(
      List<Trial> trials, RepairMethod method, ToDoubleFunction<Trial> figure) {
    OptionalDouble mean =
        trials.stream()
            .filter(
                trial -> trial.method() == method && trial.scenario() == plan.scenarios().last())
            .mapToDouble(figure)
            .average();
    return mean.isPresent() ? mean.getAsDouble() : null;
  }
}
