package io.raftgraph.bench.scenario;

import com.google.common.util.concurrent.Futures;
import io.raftgraph.bench.cluster.NodeCounters;
import io.raftgraph.bench.load.Schedule;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.PaymentRun;
import io.raftgraph.bench.payments.Period;
import io.raftgraph.bench.payments.Scenario;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.function.Function;

/**
 * A scenario in which an activity begins after a third of the run. The report compares the live
 * latency during the activity with that before it.
 */
public abstract class Disturbance implements Scenario {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /**
   * The effect of the activity. One that outlasts the run ends without load.
   *
   * @param liveP99Ratio write or risk check p99 during it over that before it, whichever is larger
   */
  public record Effect(
      Period before,
      Period during,
      double seconds,
      boolean endedUnderLoad,
      long electionCount,
      double liveP99Ratio) {}

  /** Runs on its own thread, and returns when the activity has ended. */
  abstract void runActivity(BenchmarkSession session, PaymentRun run)
      throws IOException, InterruptedException;

  /**
   * Returns true if the activity must hardly affect the load, and false if the usual limits apply.
   */
  abstract boolean isBackgroundWork();

  @Override
  public final Function<PaymentRun.Result, Report> runScenario(
      BenchmarkSession session, PaymentRun run) throws IOException, InterruptedException {
    Schedule schedule = run.getSchedule();
    int runSeconds = (int) schedule.getDuration().toSeconds();
    int startSecond = runSeconds / 3;
    run.waitUntil(Duration.ofSeconds(startSecond));
    double earlierElections = run.getCounter(NodeCounters.ELECTIONS);
    FutureTask<Duration> activity =
        new FutureTask<>(
            () -> {
              runActivity(session, run);
              return schedule.getMeasuredTime();
            });
    Thread.ofPlatform().name("disturbance").daemon().start(activity);
    while (!activity.isDone() && schedule.getMeasuredTime().toSeconds() < runSeconds) {
      run.waitUntil(schedule.getMeasuredTime().plus(POLL_INTERVAL));
    }
    long electionCount = Math.round(run.getCounter(NodeCounters.ELECTIONS) - earlierElections);
    double endSeconds = Futures.getChecked(activity, IOException.class).toMillis() / 1e3;

    Phase before = new Phase("before", 0, startSecond);
    Phase during =
        new Phase("during", startSecond, Math.min(runSeconds, (int) Math.ceil(endSeconds)));
    return result -> {
      Period normal = Period.summarize(result, before);
      Period disturbed = Period.summarize(result, during);
      double ratio = Math.round(100 * disturbed.computeP99Ratio(normal)) / 100.0;
      Effect effect =
          new Effect(
              normal,
              disturbed,
              Math.round(10 * (endSeconds - startSecond)) / 10.0,
              endSeconds <= runSeconds,
              electionCount,
              ratio);
      return new Report(
          Map.of("disturbance", effect),
          List.of(before, during),
          isBackgroundWork() ? disturbed.listFailedRatioLimits(normal) : null);
    };
  }

  /** Sleeps for a third of the run. */
  static void sleepThroughPhase(PaymentRun run) throws InterruptedException {
    Thread.sleep(run.getSchedule().getDuration().dividedBy(3));
  }
}
