package io.raftgraph.bench.reconnect;

import io.raftgraph.bench.check.Violations;
import io.raftgraph.bench.cluster.ClientGroup;
import io.raftgraph.bench.cluster.ClusterStatuses;
import io.raftgraph.bench.load.Schedule;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.PaymentRun;
import io.raftgraph.bench.payments.Period;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Under payment load, crashes a node that serves consumers of all shards, and later restarts all of
 * them at once. A fifth of them were stopped for longer than retention, and half of those then read
 * snapshots. The others stop one after another, so their tokens have different ages.
 */
public final class ReconnectBenchmark {
  private static final int CRASH_PERCENT = 20;
  private static final int STEADY_PERCENT = 35;
  private static final int BEHIND_STOP_PERCENT = 60;
  private static final int STORM_PERCENT = 80;
  private static final int RETENTION_PERCENT = 55;
  private static final int MIN_STORM_SECONDS = 3;
  private static final long RESUME_LIMIT_MS = 2000;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final BenchmarkSession session;
  private final Schedule schedule;
  private final List<TrackedConsumer> consumers;
  private final List<TrackedConsumer> expiredConsumers;
  private final List<TrackedConsumer> snapshotConsumers;
  private final List<TrackedConsumer> validConsumers;
  private long crashSilenceMs;
  private long stormResumeMs;
  private @Nullable Long catchUpMs;

  /** The cluster of {@code session} must be idle, with the retention of {@link #getRetention}. */
  public ReconnectBenchmark(
      BenchmarkSession session,
      Schedule schedule,
      int consumerCount,
      List<Change.Operation> operations) {
    this.session = session;
    this.schedule = schedule;
    int shardCount = getLastSequences().length;
    consumers =
        Stream.generate(() -> new TrackedConsumer(shardCount, operations))
            .limit(consumerCount)
            .toList();
    expiredConsumers = consumers.subList(0, consumerCount / 10);
    snapshotConsumers = consumers.subList(expiredConsumers.size(), 2 * expiredConsumers.size());
    snapshotConsumers.forEach(TrackedConsumer::enableResets);
    validConsumers = consumers.subList(2 * expiredConsumers.size(), consumerCount);
  }

  /** Returns the {@code log.retention.time} for a run of {@code duration}. */
  public static Duration getRetention(Duration duration) {
    return duration.multipliedBy(RETENTION_PERCENT).dividedBy(100);
  }

  public ReconnectReport run() throws IOException, InterruptedException {
    PaymentRun run;
    try (ClientGroup stormClients = connectClients()) {
      try (ClientGroup clients = connectClients()) {
        startConsumers(clients);
        stopConsumers(expiredConsumers);
        stopConsumers(snapshotConsumers);
        run = session.startRun(schedule);
        session.getCpuPlan().isolateClients(session.getRequestClients());
        crashNode(run);
        stopValidConsumersInTurn(run);
        session.reportProgress("Reconnecting all consumers");
      }
      runStorm(run, stormClients);
      PaymentRun.Result result = run.awaitResult();
      checkConsumers(result.violations());
      return createReport(result);
    }
  }

  private void crashNode(PaymentRun run) throws IOException, InterruptedException {
    run.waitUntil(Duration.ofSeconds(getSecond(CRASH_PERCENT)));
    int nodeId = session.listNodesOfFailingRack().getFirst();
    session.reportProgress("Killing node " + nodeId);
    validConsumers.forEach(TrackedConsumer::resetSilence);
    session.getControl().killNodes(List.of(nodeId));
    run.waitUntil(Duration.ofSeconds(getSecond(STEADY_PERCENT)));
    crashSilenceMs =
        TimeUnit.NANOSECONDS.toMillis(
            validConsumers.stream()
                .mapToLong(TrackedConsumer::getMaxSilenceNs)
                .max()
                .orElseThrow());
  }

  /** Returns at the time of the storm. */
  private void stopValidConsumersInTurn(PaymentRun run) throws InterruptedException {
    Duration start = Duration.ofSeconds(getSecond(BEHIND_STOP_PERCENT));
    Duration end = Duration.ofSeconds(getSecond(STORM_PERCENT));
    Duration interval = end.minus(start).dividedBy(validConsumers.size());
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < validConsumers.size(); index++) {
        run.waitUntil(start.plus(interval.multipliedBy(index)));
        executor.execute(validConsumers.get(index).getConsumer()::close);
      }
    }
    stopConsumers(validConsumers);
    run.waitUntil(end);
  }

  private void runStorm(PaymentRun run, ClientGroup clients) throws InterruptedException {
    long[] sequences = getLastSequences();
    Duration startTime = schedule.getMeasuredTime();
    startConsumers(clients);
    stormResumeMs = schedule.getMeasuredTime().minus(startTime).toMillis();
    while (catchUpMs == null && schedule.getMeasuredTime().compareTo(schedule.getDuration()) < 0) {
      if (haveReached(sequences)) {
        catchUpMs = schedule.getMeasuredTime().minus(startTime).toMillis();
      }
      run.waitUntil(schedule.getMeasuredTime().plus(POLL_INTERVAL));
    }
  }

  /** Returns when each consumer has a position on every shard, or has failed. */
  private void startConsumers(ClientGroup clients) {
    CompletableFuture.allOf(
            IntStream.range(0, consumers.size())
                .mapToObj(
                    index ->
                        consumers
                            .get(index)
                            .start(clients.getClients().get(index))
                            .getStarted()
                            .handle((_, _) -> true))
                .toArray(CompletableFuture<?>[]::new))
        .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .join();
  }

  /** Throws the failure of a consumer that had stopped by itself. */
  private static void stopConsumers(List<TrackedConsumer> stoppedConsumers) {
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      stoppedConsumers.forEach(consumer -> executor.execute(consumer.getConsumer()::close));
    }
    stoppedConsumers.forEach(consumer -> consumer.getConsumer().getCompletion().join());
  }

  private void checkConsumers(Violations violations) throws InterruptedException {
    long[] sequences = getLastSequences();
    Duration deadline = schedule.getMeasuredTime().plus(TIMEOUT);
    for (TrackedConsumer consumer : validConsumers) {
      waitUntil(() -> consumer.hasReached(sequences) || findFailure(consumer) != null, deadline);
      if (!consumer.hasReached(sequences) || findFailure(consumer) != null) {
        violations.addViolation(
            "a valid consumer did not reach the end; its failure: " + findFailure(consumer));
      } else if (!Arrays.equals(consumer.getHashes(), validConsumers.getFirst().getHashes())) {
        violations.addViolation("two consumers received different changes");
      }
    }
    for (TrackedConsumer consumer : snapshotConsumers) {
      waitUntil(() -> consumer.hasRecovered(sequences) || findFailure(consumer) != null, deadline);
      if (!consumer.hasRecovered(sequences) || findFailure(consumer) != null) {
        violations.addViolation(
            "a consumer did not advance in its snapshots; its failure: " + findFailure(consumer));
      }
    }
    for (TrackedConsumer consumer : expiredConsumers) {
      if (!(findFailure(consumer) instanceof RaftGraphException error)
          || error.getCode() != ErrorCode.TOKEN_EXPIRED) {
        violations.addViolation("an expired consumer did not get TOKEN_EXPIRED");
      }
    }
    consumers.forEach(consumer -> consumer.getConsumer().close());
  }

  private void waitUntil(BooleanSupplier condition, Duration deadline) throws InterruptedException {
    while (!condition.getAsBoolean() && schedule.getMeasuredTime().compareTo(deadline) < 0) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private ReconnectReport createReport(PaymentRun.Result result) {
    int stormSecond = getSecond(STORM_PERCENT);
    int stormEnd =
        catchUpMs == null
            ? getSecond(100)
            : stormSecond + (int) Math.max(MIN_STORM_SECONDS, Math.ceilDiv(catchUpMs, 1000));
    Period steady =
        Period.summarize(result, getSecond(STEADY_PERCENT), getSecond(BEHIND_STOP_PERCENT));
    Period storm = Period.summarize(result, stormSecond, stormEnd);
    double ratio = storm.computeP99Ratio(steady);
    long resumeMs = Math.max(crashSilenceMs, stormResumeMs);
    long violationCount = result.violations().getCount();
    List<String> failedLimits = listFailedLimits(steady, storm, resumeMs, violationCount);
    return new ReconnectReport(
        failedLimits.isEmpty(),
        failedLimits,
        resumeMs,
        Math.ceil(100 * ratio) / 100,
        violationCount,
        crashSilenceMs,
        stormResumeMs,
        catchUpMs,
        schedule.getRate(),
        consumers.size(),
        validConsumers.size(),
        expiredConsumers.size(),
        snapshotConsumers.size(),
        session.getOptions().seed(),
        Period.summarize(result, 0, getSecond(CRASH_PERCENT)),
        Period.summarize(result, getSecond(CRASH_PERCENT), getSecond(STEADY_PERCENT)),
        steady,
        storm,
        IntStream.range(0, getSecond(100))
            .mapToObj(second -> Period.summarize(result, second, second + 1).write().p99Ms())
            .toList(),
        result.violations().getExamples());
  }

  private static List<String> listFailedLimits(
      Period steady, Period storm, long resumeMs, long violationCount) {
    List<String> failedLimits = new ArrayList<>(storm.listFailedRatioLimits(steady));
    if (resumeMs > RESUME_LIMIT_MS) {
      failedLimits.add("consumers resume within 2 s");
    }
    if (violationCount > 0) {
      failedLimits.add("no violation");
    }
    return failedLimits;
  }

  private ClientGroup connectClients() {
    int threadCount = Math.clamp(session.getCpuPlan().getGeneratorCoreCount() / 2, 1, 6);
    return new ClientGroup(
        session.getControl().createClientBuilder(), consumers.size(), threadCount);
  }

  private boolean haveReached(long[] sequences) {
    return validConsumers.stream().allMatch(consumer -> consumer.hasReached(sequences));
  }

  private long[] getLastSequences() {
    return ClusterStatuses.getLastSequences(session.getAdminClient().getStatus());
  }

  private int getSecond(int percent) {
    return (int) (schedule.getDuration().toSeconds() * percent / 100);
  }

  private static @Nullable Throwable findFailure(TrackedConsumer consumer) {
    CompletableFuture<@Nullable Void> completion = consumer.getConsumer().getCompletion();
    return completion.isCompletedExceptionally() ? completion.exceptionNow() : null;
  }
}
