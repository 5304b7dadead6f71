package io.raftgraph.bench.payments;

import static java.util.Objects.requireNonNull;

import io.raftgraph.bench.breakdown.CounterHistory;
import io.raftgraph.bench.check.AnswerChecker;
import io.raftgraph.bench.check.Violations;
import io.raftgraph.bench.check.WriteChecker;
import io.raftgraph.bench.cluster.ClusterStatuses;
import io.raftgraph.bench.cluster.CpuTimes;
import io.raftgraph.bench.cluster.NodeCounters;
import io.raftgraph.bench.cluster.RaftGraphTarget;
import io.raftgraph.bench.cypher.CypherCheck;
import io.raftgraph.bench.cypher.CypherTarget;
import io.raftgraph.bench.load.LatencySeries;
import io.raftgraph.bench.load.PaymentLoad;
import io.raftgraph.bench.load.PaymentTarget;
import io.raftgraph.bench.load.Schedule;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.Variant;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.StatusResponse;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Payments and consumers in progress. One thread waits for points in time, injects faults and
 * finishes the run.
 */
public final class PaymentRun {
  /** The bound on the difference between the wall clocks of the generators' machines. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMillis(250);

  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration INDEX_TIMEOUT = Duration.ofMinutes(2);

  /** Per payment per second: twice what is allocated between two collections. */
  private static final long HEAP_BYTES_PER_RATE = 40 << 10;

  /** An estimate of the space for the accounts that one production check returns. */
  private static final long ACCOUNT_BYTES_PER_PAYMENT = 60;

  private static final int FILLER_BYTES = 250 << 10;

  /** The measurements of a finished run. */
  public record Result(
      PaymentLoad load,
      LatencySeries deliveryLatencies,
      AnswerChecker.Result answers,
      Violations violations,
      Map<String, Double> nodeCounters,
      CounterHistory counterHistory,
      Duration generatorCpuTime,
      double stealPercent,
      StatusResponse finalStatus,
      Duration checkingTime,
      Duration measuredTime) {}

  private final BenchmarkSession session;
  private final Schedule schedule;
  private final Violations violations = new Violations();
  private final NodeCounters counters = new NodeCounters();
  private final CounterHistory counterHistory = new CounterHistory();
  private final PaymentLoad load;
  private final ConsumerFleet consumers;
  private @Nullable Duration initialCpuTime;
  private CpuTimes initialMachineTimes = CpuTimes.readTimes();
  private boolean stopsOnFailure;

  /** Starts the warm-up at {@code startTime}, or as soon as possible if that is null. */
  PaymentRun(BenchmarkSession session, Schedule schedule, @Nullable Instant startTime)
      throws IOException, InterruptedException {
    this.session = session;
    this.schedule = schedule;
    Workload workload = session.getWorkload();
    load =
        new PaymentLoad(
            workload,
            schedule,
            session.getOptions().generator(),
            session.getOptions().parts(),
            MAX_CLOCK_SKEW,
            session.getHistory());
    growHeap(
        session.getOptions().generator().getSize(schedule.getRate()) * HEAP_BYTES_PER_RATE
            + (session.getOptions().variant().isProduction()
                ? session.getOptions().generator().getSize(schedule.getOperationCount())
                    * ACCOUNT_BYTES_PER_PAYMENT
                : 0));
    consumers = new ConsumerFleet(session, schedule, load, violations);
    List<PaymentTarget> targets =
        session.getRequestClients().stream().map(this::createTarget).toList();
    awaitIndexes();
    // A lagging read must not miss the end of the data set or of the previous run.
    Duration delay =
        startTime == null
            ? Duration.ofMillis(Variant.MAX_LAG_MS)
            : Duration.between(Instant.now(), startTime);
    if (delay.isNegative()) {
      consumers.stopAndCheck();
      throw new IOException(
          "the start time "
              + startTime
              + " passed before the generator was ready; choose a later one");
    }
    session.getCpuPlan().pinGenerator();
    session.reportProgress(
        "Running %,d payments/s for %d s after the warm-up"
            .formatted(schedule.getRate(), schedule.getDuration().toSeconds()));
    schedule.startClock(delay);
    load.start(targets);
  }

  private PaymentTarget createTarget(RaftGraphClient client) {
    Keys keys = session.getWorkload().getDataSet().getKeys();
    PaymentTarget target =
        new RaftGraphTarget(client, keys, session.getOptions().separatesReads(), violations);
    return usesCypher()
        ? new CypherTarget(target, session.getBoltDriver(), new CypherCheck(keys), violations)
        : target;
  }

  private boolean usesCypher() {
    return session.getOptions().checkFormat() == CheckFormat.CYPHER;
  }

  /**
   * Commits the heap that the run's garbage needs. Page faults would otherwise stall the threads
   * that measure latency.
   */
  private static void growHeap(long byteCount) {
    Runtime runtime = Runtime.getRuntime();
    runtime.gc();
    long availableBytes = runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory();
    byte[][] fillers = new byte[(int) (Math.min(byteCount, availableBytes / 2) / FILLER_BYTES)][];
    Arrays.parallelSetAll(fillers, _ -> new byte[FILLER_BYTES]);
    Arrays.fill(fillers, null);

    runtime.gc();
  }

  private void awaitIndexes() throws InterruptedException {
    long deadlineNs = System.nanoTime() + INDEX_TIMEOUT.toNanos();
    while (ClusterStatuses.isBuildingIndex(session.getAdminClient().getStatus())) {
      if (System.nanoTime() > deadlineNs) {
        session.reportProgress(
            "An index is still not ready after " + INDEX_TIMEOUT.toSeconds() + " s");
        return;
      }
      Thread.sleep(DRAIN_POLL_INTERVAL);
    }
  }

  /** Returns the growth of a counter, summed over all nodes, up to the latest status. */
  public double getCounter(String name) {
    return counters.getTotals().getOrDefault(name, 0.0);
  }

  public Violations getViolations() {
    return violations;
  }

  public Schedule getSchedule() {
    return schedule;
  }

  /** Ends the load as soon as the run can no longer meet the latency limits. */
  public void enableStopOnFailure() {
    stopsOnFailure = true;
  }

  /** Ends the load before the end of its schedule. */
  public void stopLoad() {
    load.getDriver().stop();
  }

  /**
   * Waits until {@code time} of the measured period. Returns false, and earlier, if the load was
   * stopped.
   */
  public boolean waitUntil(Duration time) throws InterruptedException {
    return pollUntil(time, this::sampleStatus);
  }

  /** Like {@link #waitUntil(Duration)}, without status requests. */
  public void sleepUntil(Duration time) throws InterruptedException {
    pollUntil(time, () -> {});
  }

  private boolean pollUntil(Duration time, Runnable poll) throws InterruptedException {
    if (initialCpuTime == null) {
      Thread.sleep(schedule.getMeasuredTime().negated());
      initialCpuTime = getProcessCpuTime();
      initialMachineTimes = CpuTimes.readTimes();
      sampleStatus();
    }
    while (!load.getDriver().isStopped() && schedule.getMeasuredTime().compareTo(time) < 0) {
      Thread.sleep(
          Collections.min(List.of(SAMPLE_INTERVAL, time.minus(schedule.getMeasuredTime()))));
      session.requireRunningNodes();
      poll.run();
      if (stopsOnFailure && !load.listFailedLimits(0).isEmpty()) {
        stopLoad();
      }
    }
    return !load.getDriver().isStopped();
  }

  /** Fetches the status and accumulates its counters. Returns empty if the request failed. */
  public Optional<StatusResponse> sampleStatus() {
    try {
      StatusResponse status = session.getAdminClient().getStatus();
      counters.addSample(status);
      counterHistory.addSample(schedule.getMeasuredTime(), counters.copyTotalsByNode());
      return Optional.of(status);
    } catch (RaftGraphException failure) {
      session.reportProgress("A status request failed: " + failure.getMessage());
      return Optional.empty();
    }
  }

  /** Waits for the end of the load and of the streams, and checks all that was recorded. */
  public Result awaitResult() throws IOException, InterruptedException {
    waitUntil(schedule.getDuration());
    load.getDriver().awaitCompletion();
    Duration measuredTime = schedule.getMeasuredTime();
    Duration cpuTime = getProcessCpuTime().minus(requireNonNull(initialCpuTime));
    double stealPercent = CpuTimes.readTimes().getStealPercentSince(initialMachineTimes);
    StatusResponse finalStatus = sampleStatus().orElse(StatusResponse.getDefaultInstance());
    Map<String, Double> nodeCounters = counters.getTotals();
    nodeCounters.keySet().removeIf(name -> name.contains("{"));
    drainStreams();
    consumers.stopAndCheck();
    session.getCpuPlan().unpinGenerator();
    session.reportProgress("Checking answers and streams");
    long checkingStartNs = System.nanoTime();
    new WriteChecker(session.getWorkload(), session.getHistory(), violations).checkWrites();
    AnswerChecker checker =
        new AnswerChecker(
            session.getWorkload(),
            session.getHistory(),
            AnswerChecker.DEFAULT_STEP_BUDGET,
            violations);
    if (usesCypher()) {
      checker.ignoreTruncation();
    }
    AnswerChecker.Result answers = checker.checkAnswers(load.getAnswers());
    return new Result(
        load,
        consumers.getDeliveryLatencies(),
        answers,
        violations,
        nodeCounters,
        counterHistory,
        cpuTime,
        stealPercent,
        finalStatus,
        Duration.ofNanos(System.nanoTime() - checkingStartNs),
        measuredTime);
  }

  /** Waits until the shards have stopped changing and every consumer has reached their ends. */
  private void drainStreams() throws InterruptedException {
    // Writes of other generators, and those with an unknown outcome, may still take effect.
    boolean allWritesEnded =
        session.getOptions().generator().count() == 1
            && !load.getFailures().containsKey(ErrorCode.OUTCOME_UNKNOWN);
    long idlePeriodNs = allWritesEnded ? 0 : LatencySeries.FAILURE_LATENCY.toNanos();
    long deadlineNs = schedule.getElapsedNs() + DRAIN_TIMEOUT.toNanos();
    long[] previousSequences = new long[0];
    long idleSinceNs = 0;
    while (schedule.getElapsedNs() < deadlineNs) {
      session.requireRunningNodes();
      long[] sequences = ClusterStatuses.getLastSequences(session.getAdminClient().getStatus());
      if (!Arrays.equals(sequences, previousSequences)) {
        previousSequences = sequences;
        idleSinceNs = schedule.getElapsedNs();
      } else if (schedule.getElapsedNs() - idleSinceNs >= idlePeriodNs
          && consumers.countUndeliveredChanges(sequences) == 0) {
        return;
      }
      Thread.sleep(DRAIN_POLL_INTERVAL);
    }
    violations.addViolation(
        "%d changes were undelivered %d s after the run"
            .formatted(
                consumers.countUndeliveredChanges(previousSequences), DRAIN_TIMEOUT.toSeconds()));
  }

  private static Duration getProcessCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
