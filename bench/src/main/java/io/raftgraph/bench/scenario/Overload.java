package io.raftgraph.bench.scenario;

import io.raftgraph.bench.cluster.NodeCounters;
import io.raftgraph.bench.load.LatencySeries;
import io.raftgraph.bench.load.PaymentPart;
import io.raftgraph.bench.load.Schedule;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.PaymentRun;
import io.raftgraph.bench.payments.Period;
import io.raftgraph.bench.payments.Scenario;
import io.raftgraph.bench.payments.SessionOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** From 20% of the run on, the rate is {@code factor} times as high for {@code burstSeconds}. */
public record Overload(double factor, int burstSeconds) implements Scenario {
  private static final double MIN_GOODPUT_PERCENT = 80;
  private static final int MAX_RECOVERY_SECONDS = 2;

  /** A second is normal if it has this share of the timely requests per second before the burst. */
  private static final double NORMAL_SHARE = 0.98;

  /** The cluster has recovered at the first of this many consecutive normal seconds. */
  private static final int NORMAL_SECONDS = 3;

  /** The requests per second that succeeded, and those that did so within their latency limit. */
  public record Goodput(
      long successfulWrites, long timelyWrites, long successfulChecks, long timelyChecks) {}

  /**
   * The effect of the burst.
   *
   * @param electionCount from its start to the end of the run
   * @param recoverySeconds from its end; null if the run ended first
   */
  public record Effect(
      double factor,
      Period latency,
      Goodput before,
      Goodput during,
      Goodput after,
      long electionCount,
      @Nullable Integer recoverySeconds) {}

  public static int getStartSecond(Duration duration) {
    return (int) duration.toSeconds() / 5;
  }

  @Override
  public Schedule createSchedule(int rate, Duration warmUp, Duration duration) {
    return new Schedule(
        rate,
        warmUp,
        duration,
        new Schedule.Burst(
            Duration.ofSeconds(getStartSecond(duration)),
            Duration.ofSeconds(burstSeconds),
            factor));
  }

  @Override
  public Function<PaymentRun.Result, Report> runScenario(BenchmarkSession session, PaymentRun run)
      throws InterruptedException {
    Schedule schedule = run.getSchedule();
    int startSecond = getStartSecond(schedule.getDuration());
    Phase before = new Phase("before", 0, startSecond);
    Phase during = new Phase("during", startSecond, startSecond + burstSeconds);
    Phase after = new Phase("after", during.toSecond(), (int) schedule.getDuration().toSeconds());
    // A status request that the burst delays would count its elections as earlier ones.
    run.waitUntil(Duration.ofSeconds(startSecond).minusMillis(200));
    double earlierElections = run.getCounter(NodeCounters.ELECTIONS);
    session.reportProgress(
        "Sending %,.0f payments/s for %d s".formatted(factor * schedule.getRate(), burstSeconds));
    return result -> {
      Effect effect =
          new Effect(
              factor,
              Period.summarize(result, during),
              measureGoodput(result, before),
              measureGoodput(result, during),
              measureGoodput(result, after),
              Math.round(run.getCounter(NodeCounters.ELECTIONS) - earlierElections),
              findRecoverySeconds(result, measureGoodput(result, before), after));
      return new Report(
          Map.of("overload", effect),
          List.of(before, during, after),
          listFailedLimits(effect, session.getOptions(), schedule.getRate()));
    };
  }

  private static List<String> listFailedLimits(Effect effect, SessionOptions options, int rate) {
    List<String> failedLimits = new ArrayList<>();
    double minGoodput = MIN_GOODPUT_PERCENT / 100 * options.generator().getSize(rate);
    if (effect.electionCount > 0) {
      failedLimits.add("no election");
    }
    if (options.parts().contains(PaymentPart.CHECKS) && effect.during.timelyChecks < minGoodput) {
      failedLimits.add("timely checks at 80% of the rate");
    }
    if (options.parts().contains(PaymentPart.WRITES) && effect.during.timelyWrites < minGoodput) {
      failedLimits.add("timely writes at 80% of the rate");
    }
    if (effect.recoverySeconds == null || effect.recoverySeconds > MAX_RECOVERY_SECONDS) {
      failedLimits.add("normal 2 s after the burst");
    }
    return failedLimits;
  }

  private static @Nullable Integer findRecoverySeconds(
      PaymentRun.Result result, Goodput normal, Phase after) {
    int normalCount = 0;
    for (int second = after.fromSecond(); second < after.toSecond(); second++) {
      Goodput goodput = measureGoodput(result, new Phase("", second, second + 1));
      normalCount =
          goodput.timelyChecks >= NORMAL_SHARE * normal.timelyChecks
                  && goodput.timelyWrites >= NORMAL_SHARE * normal.timelyWrites
              ? normalCount + 1
              : 0;
      if (normalCount == NORMAL_SECONDS) {
        return second + 1 - NORMAL_SECONDS - after.fromSecond();
      }
    }
    return null;
  }

  private static Goodput measureGoodput(PaymentRun.Result result, Phase phase) {
    int from = phase.fromSecond();
    int to = phase.toSecond();
    LatencySeries writes = result.load().getWriteLatencies();
    LatencySeries checks = result.load().getCheckLatencies();
    return new Goodput(
        writes.countSuccesses(from, to) / (to - from),
        writes.summarizeSeconds(from, to).countTimely() / (to - from),
        checks.countSuccesses(from, to) / (to - from),
        checks.summarizeSeconds(from, to).countTimely() / (to - from));
  }
}
