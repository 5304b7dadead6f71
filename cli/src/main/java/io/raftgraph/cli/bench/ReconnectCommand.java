package io.raftgraph.cli.bench;

import io.raftgraph.bench.load.Schedule;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.Profile;
import io.raftgraph.bench.payments.SessionOptions;
import io.raftgraph.bench.reconnect.ReconnectBenchmark;
import io.raftgraph.bench.reconnect.ReconnectReport;
import io.raftgraph.engine.retention.RetentionSettings;
import io.raftgraph.engine.stream.StreamSettings;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.server.config.ServerSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "reconnect",
    description =
        "Crashes a node under load with consumers on all shards, then reconnects all of them at once. Exits with 1 if a promise was violated.")
final class ReconnectCommand implements Callable<Integer> {
  private static final int DEFAULT_RATE = 2000;
  private static final int MIN_CACHE_KIB = 1024;
  private static final Duration MIN_DURATION = Duration.ofSeconds(15);

  @Option(
      names = "--rate",
      paramLabel = "N",
      description =
          "Payments per second. Each consumer follows all of them. Default: 2000; smoke 400.")
  @Nullable Integer rate;

  @Option(
      names = "--duration",
      paramLabel = "D",
      description = "The measured time, at least 15s. Default: 60s.")
  Duration duration = Duration.ofMinutes(1);

  @Option(
      names = "--warm-up",
      paramLabel = "D",
      description = "The time before that, in which the rate rises from 0.")
  @Nullable Duration warmUp;

  @Option(
      names = "--operations",
      paramLabel = "OPERATION",
      split = ",",
      description =
          "The consumers receive only these operations, such as PUT_VERTEX. Default: all.")
  Change.Operation[] operations = {};

  @Mixin ProfileOptions profile = new ProfileOptions();
  @Mixin ReportOptions output = new ReportOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    output.requireUsage(
        !profile.usesExternalCluster(), "this benchmark kills a node, so it cannot use --address");
    output.requireUsage(duration.compareTo(MIN_DURATION) >= 0, "--duration must be at least 15s");
    Schedule schedule = createSchedule(profile.getProfile());
    profile.launcher.settings.putIfAbsent(
        RetentionSettings.TIME.key(), ReconnectBenchmark.getRetention(duration).toMillis() + "ms");
    // As after an outage of minutes, most tokens precede the entries that nodes keep in memory.
    profile.launcher.settings.putIfAbsent(
        StreamSettings.CACHE_SIZE.key(), Math.max(MIN_CACHE_KIB, schedule.getRate()) + "KiB");
    profile.launcher.settings.putIfAbsent(ServerSettings.EVENT_LOOPS.key(), "2");
    SessionOptions options = profile.createSessionOptions(output);
    // One more consumer records the changes for the answer checker.
    SessionOptions liveOptions = options.withConsumers(1, 1);
    try (BenchmarkSession session = new BenchmarkSession(liveOptions, output::printProgress)) {
      session.loadDataSet();
      ReconnectReport report =
          new ReconnectBenchmark(session, schedule, profile.consumerCount, List.of(operations))
              .run();
      output.printReport(report);
      return report.violationCount() == 0 ? 0 : 1;
    }
  }

  private Schedule createSchedule(Profile defaults) {
    int paymentRate =
        Objects.requireNonNullElse(rate, Math.min(DEFAULT_RATE, defaults.initialSearchRate));
    Duration warmUpTime = Objects.requireNonNullElse(warmUp, defaults.warmUp);
    output.requireUsage(Schedule.isValid(paymentRate, warmUpTime, duration), Schedule.REQUIREMENTS);
    return new Schedule(paymentRate, warmUpTime, duration);
  }
}
