package io.raftgraph.bench.payments;

import io.raftgraph.bench.load.RateSearch;
import io.raftgraph.bench.load.Schedule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the payments benchmark at a fixed rate, or searches for the rated load. */
public final class PaymentsBenchmark {
  private static final Duration PROBE_WARM_UP = Duration.ofSeconds(3);
  private static final Duration MAX_PROBE_DURATION = Duration.ofSeconds(10);

  /** The rates of the full runs of a search, relative to the highest rate that passed a probe. */
  private static final double[] CONFIRMATION_FACTORS = {0.9, 0.8, 0.68, 0.5, 0.3};

  /** How many failed full runs of a search are repeated because they do not count. */
  private static final int MAX_REPEATS = 2;

  /** A far overloaded probe leaves a backlog that disturbs the next ones. */
  private static final double PROBE_STEP_FACTOR = 1.4;

  /**
   * What one run does.
   *
   * @param loadsData false if an external cluster holds the data set already
   * @param historyFile for an external cluster: holds the writes of the earlier runs on its data
   * @param startTime the common start of the warm-up of several generators
   */
  public record Plan(
      Duration warmUp,
      Duration duration,
      Scenario scenario,
      boolean loadsData,
      @Nullable Path historyFile,
      @Nullable Instant startTime) {}

  private final SessionOptions options;
  private final Plan plan;
  private final Consumer<String> progress;
  private final List<PaymentsReport> searchReports = new ArrayList<>();

  public PaymentsBenchmark(SessionOptions options, Plan plan, Consumer<String> progress) {
    this.options = options;
    this.plan = plan;
    this.progress = progress;
  }

  public PaymentsReport runAtRate(int rate) throws IOException, InterruptedException {
    Schedule schedule = plan.scenario().createSchedule(rate, plan.warmUp(), plan.duration());
    try (BenchmarkSession session = startSession()) {
      prepareData(session);
      return completeRun(
          session, new PaymentRun(session, schedule, plan.startTime()), plan.scenario());
    }
  }

  /**
   * Estimates the capacity with short probes, then lowers the rate until a full run passes. Returns
   * the report of the last run. A violation in any run ends the search.
   */
  public PaymentsReport findMaxRate(int initialRate) throws IOException, InterruptedException {
    boolean external = options.cluster() instanceof SessionOptions.External;
    int capacity;
    try (BenchmarkSession session = startSession()) {
      prepareData(session);
      capacity = probeCapacity(session, initialRate);
      if (external) {
        confirmRate(capacity, rate -> runFullTrial(session, rate));
      }
    }
    if (!external) {
      confirmRate(capacity, this::runFullTrialOnNewCluster);
    }
    return searchReports
        .getLast()
        .withTrials(searchReports.stream().map(PaymentsReport.Trial::new).toList());
  }

  private int probeCapacity(BenchmarkSession session, int initialRate)
      throws IOException, InterruptedException {
    plan.scenario().prepareProbes(session);
    Duration duration = Collections.min(List.of(plan.duration(), MAX_PROBE_DURATION));
    return RateSearch.findMaxRate(
        initialRate,
        PROBE_STEP_FACTOR,
        rate ->
            !hasViolation()
                && runTrial(
                    session,
                    new Schedule(
                        rate, searchReports.isEmpty() ? plan.warmUp() : PROBE_WARM_UP, duration),
                    Scenario.STEADY));
  }

  private void confirmRate(int capacity, RateSearch.Trial trial)
      throws IOException, InterruptedException {
    int remainingRepeats = MAX_REPEATS;
    for (double factor : CONFIRMATION_FACTORS) {
      do {
        if (capacity == 0 || hasViolation() || trial.passesAt((int) (capacity * factor))) {
          return;
        }
      } while (!searchReports.getLast().counts() && remainingRepeats-- > 0);
    }
  }

  private boolean hasViolation() {
    return searchReports.stream().anyMatch(report -> report.violationCount() > 0);
  }

  private boolean runFullTrialOnNewCluster(int rate) throws IOException, InterruptedException {
    try (BenchmarkSession session = startSession()) {
      prepareData(session);
      return runFullTrial(session, rate);
    }
  }

  private boolean runFullTrial(BenchmarkSession session, int rate)
      throws IOException, InterruptedException {
    return runTrial(session, new Schedule(rate, plan.warmUp(), plan.duration()), plan.scenario());
  }

  private boolean runTrial(BenchmarkSession session, Schedule schedule, Scenario scenario)
      throws IOException, InterruptedException {
    PaymentRun run = session.startRun(schedule);
    run.enableStopOnFailure();
    PaymentsReport report = completeRun(session, run, scenario);
    searchReports.add(report);
    progress.accept(
        "%,d payments/s %s (write p99 %.1f ms, check p99.9 %.1f ms)"
            .formatted(
                schedule.getRate(),
                report.passed() ? "passed" : "failed " + report.failedLimits(),
                report.latency().write().p99Ms(),
                report.latency().check().p999Ms()));
    return report.passed();
  }

  private void prepareData(BenchmarkSession session) throws IOException {
    if (plan.loadsData()) {
      plan.scenario().prepareCluster(session);
      session.loadDataSet(plan.scenario().getInitialSchema(options.schema()));
    } else if (plan.historyFile() != null && Files.exists(plan.historyFile())) {
      session.getHistory().loadFile(plan.historyFile());
    }
    if (options.cluster() instanceof SessionOptions.External) {
      UnrecordedWrites.requireNone(session);
    }
  }

  private PaymentsReport completeRun(BenchmarkSession session, PaymentRun run, Scenario scenario)
      throws IOException, InterruptedException {
    Function<PaymentRun.Result, Scenario.Report> reporter = scenario.runScenario(session, run);
    PaymentRun.Result result = run.awaitResult();
    if (plan.historyFile() != null) {
      session.getHistory().saveFile(plan.historyFile());
    }
    return PaymentsReport.create(session, run.getSchedule(), result, reporter.apply(result));
  }

  private BenchmarkSession startSession() throws IOException, InterruptedException {
    return new BenchmarkSession(options, plan.scenario().needsNetworkFaults(), progress);
  }
}
