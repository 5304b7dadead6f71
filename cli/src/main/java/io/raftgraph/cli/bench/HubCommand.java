package io.raftgraph.cli.bench;

import io.raftgraph.bench.hub.HubBenchmark;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.SessionOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "hub",
    description =
        "Measures a 24-hour count, sum and maximum over one busy merchant. Exits with 1 after a wrong answer.")
final class HubCommand implements Callable<Integer> {
  /** With fewer, a window could be empty. */
  private static final int MIN_EDGE_COUNT = 100;

  @Option(
      names = "--edges",
      paramLabel = "N",
      description = "The merchant's edges. Default: 120000.")
  int edgeCount = 120_000;

  @Option(
      names = "--write-rate",
      paramLabel = "N",
      description = "New payments to the merchant per second. Default: 300.")
  int writeRate = 300;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description = "The queries in flight. Default: 64.")
  int concurrency = 64;

  @Option(
      names = "--duration",
      paramLabel = "D",
      description = "The time of the warm-up, and of the measurement. Default: 10s.")
  Duration duration = Duration.ofSeconds(10);

  @Option(names = "--scan", description = "Declare no window_aggregates, so that each query scans.")
  boolean isScan;

  @Mixin ProfileOptions profile = new ProfileOptions();
  @Mixin ReportOptions output = new ReportOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    SessionOptions options = profile.createSessionOptions(output);
    output.requireUsage(
        options.cluster() instanceof SessionOptions.Launched,
        "--address is not supported: this benchmark starts its own cluster");
    output.requireUsage(edgeCount >= MIN_EDGE_COUNT, "--edges must be at least " + MIN_EDGE_COUNT);
    output.requireUsage(concurrency >= 1, "--concurrency must be at least 1");
    output.requireUsage(writeRate >= 0, "--write-rate must not be negative");
    try (BenchmarkSession session = new BenchmarkSession(options, output::printProgress)) {
      HubBenchmark.Result result =
          new HubBenchmark(session, edgeCount).run(!isScan, concurrency, writeRate, duration);
      output.printReport(result, result::formatText);
      return result.violationCount() == 0 ? 0 : 1;
    }
  }
}
