package io.raftgraph.cli.bench;

import io.raftgraph.bench.operations.ShapesBenchmark;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.SessionOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "shapes",
    description =
        "Measures other reads than a risk check, without and with the traversal index. Exits with 1 if their answers differ.")
final class ShapesCommand implements Callable<Integer> {
  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description = "The reads in flight. Default: 512.")
  int concurrency = 512;

  @Option(
      names = "--duration",
      paramLabel = "D",
      description = "The time for one shape with one schema. Default: 3s.")
  Duration duration = Duration.ofSeconds(3);

  @Mixin ProfileOptions profile = new ProfileOptions();
  @Mixin ReportOptions output = new ReportOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    // Three shapes return whole transfers.
    profile.schemaName = Objects.requireNonNullElse(profile.schemaName, "index-paid");
    SessionOptions options = profile.createSessionOptions(output);
    output.requireUsage(
        options.cluster() instanceof SessionOptions.Launched && options.schema().hasIndex(),
        "this benchmark starts its own cluster, and needs a --schema with an index");
    output.requireUsage(concurrency >= 1, "--concurrency must be at least 1");
    try (BenchmarkSession session = new BenchmarkSession(options, output::printProgress)) {
      List<ShapesBenchmark.Result> results =
          new ShapesBenchmark(session, concurrency, duration).run();
      long violationCount =
          results.stream().mapToLong(ShapesBenchmark.Result::differentCount).sum();
      output.printReport(
          Map.of("seed", options.seed(), "results", results, "violation_count", violationCount),
          () -> ShapesBenchmark.formatResults(results));
      return violationCount == 0 ? 0 : 1;
    }
  }
}
