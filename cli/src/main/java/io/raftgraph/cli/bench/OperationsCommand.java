package io.raftgraph.cli.bench;

import static java.util.Objects.requireNonNull;

import io.raftgraph.bench.operations.ClientInterfaces;
import io.raftgraph.bench.operations.OperationCatalog;
import io.raftgraph.bench.operations.OperationTimer;
import io.raftgraph.bench.operations.SaturationBenchmark;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.SessionOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Times each operation with one request in flight, or measures the cost of a payment at saturation.
 */
@Command(
    name = "operations",
    description = "Times every operation through the Java client, gRPC, HTTP and the CLI.")
public final class OperationsCommand implements Callable<Integer> {
  @Option(
      names = "--supernode-edges",
      paramLabel = "N",
      description = "The degree of the vertex that the super_ operations use. Default: 5000000.")
  int supernodeDegree = 5_000_000;

  @Option(
      names = "--duration",
      paramLabel = "D",
      description = "The time for one operation through one interface. Default: 400ms.")
  Duration duration = Duration.ofMillis(400);

  @Option(
      names = "--interface",
      paramLabel = "java|grpc|http|cli",
      split = ",",
      description =
          "The interfaces to time. Default: all; with --variant production, java and grpc.")
  List<ClientInterfaces.Kind> kinds = List.of();

  @Option(
      names = "--executable",
      paramLabel = "FILE",
      description = "The CLI to time. Default: bin/raftgraph.")
  Path executable = Path.of("bin/raftgraph");

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description =
          "Instead, keeps N payments in flight, and reports the server CPU time of each. Skips the CLI.")
  @Nullable Integer concurrency;

  @Option(
      names = "--check",
      paramLabel = "separate|multi_read|response_fields",
      split = ",",
      description = "With --concurrency: the ways to send a risk check. Default: multi_read.")
  List<String> checkForms = List.of("multi_read");

  @Mixin ProfileOptions profile = new ProfileOptions();
  @Mixin ReportOptions output = new ReportOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    SessionOptions options = profile.createSessionOptions(output);
    output.requireUsage(
        options.cluster() instanceof SessionOptions.Launched,
        "--address is not supported: this benchmark starts its own cluster");
    output.requireUsage(supernodeDegree >= 1, "--supernode-edges must be at least 1");
    // The HTTP and CLI senders have neither TLS nor a token.
    List<ClientInterfaces.Kind> supportedKinds =
        options.variant().isProduction()
            ? List.of(ClientInterfaces.Kind.JAVA, ClientInterfaces.Kind.GRPC)
            : List.of(ClientInterfaces.Kind.values());
    output.requireUsage(
        supportedKinds.containsAll(kinds),
        "--variant production uses TLS, which only --interface java and grpc support");
    if (kinds.isEmpty()) {
      kinds = supportedKinds;
    }
    if (concurrency != null) {
      measureSaturation(options, concurrency);
      return 0;
    }
    output.requireUsage(
        !kinds.contains(ClientInterfaces.Kind.CLI) || Files.isExecutable(executable),
        "--executable must name the raftgraph script");
    OperationTimer timer = new OperationTimer(kinds, duration, output::printProgress);
    try (BenchmarkSession session = new BenchmarkSession(options, output::printProgress);
        ClientInterfaces interfaces = new ClientInterfaces(session.getAdminClient(), executable)) {
      OperationCatalog catalog = new OperationCatalog(session.getWorkload(), supernodeDegree);
      session.loadDataSet();
      session.getCpuPlan().pinGenerator();
      timer.timeOperations(interfaces, catalog.listDataSetOperations());
      output.printProgress("Loading a vertex with %,d edges".formatted(supernodeDegree));
      catalog.loadSupernode(session.createLoader());
      timer.timeOperations(interfaces, catalog.listSupernodeOperations());
    }
    output.printReport(
        Map.of("seed", options.seed(), "scale", options.scale(), "timings", timer.getTimings()),
        timer::formatTable);
    return 0;
  }

  private void measureSaturation(SessionOptions options, int paymentCount)
      throws IOException, InterruptedException {
    output.requireUsage(paymentCount >= 1, "--concurrency must be at least 1");
    List<SaturationBenchmark.Result> results = new ArrayList<>();
    try (BenchmarkSession session = new BenchmarkSession(options, output::printProgress);
        SaturationBenchmark benchmark = new SaturationBenchmark(session, paymentCount)) {
      var operations =
          new OperationCatalog(session.getWorkload(), supernodeDegree).listPaymentOperations();
      output.requireUsage(
          operations.keySet().containsAll(checkForms),
          "--check must be one of " + operations.keySet());
      session.loadDataSet();
      session.getCpuPlan().pinGenerator();
      for (String form : checkForms) {
        for (ClientInterfaces.Kind kind : kinds) {
          if (kind != ClientInterfaces.Kind.CLI) {
            results.add(
                benchmark.measureOperation(
                    kind, form, requireNonNull(operations.get(form)), duration));
          }
        }
      }
    }
    output.printReport(
        Map.of("seed", options.seed(), "scale", options.scale(), "results", results),
        () -> SaturationBenchmark.formatResults(results));
  }
}
