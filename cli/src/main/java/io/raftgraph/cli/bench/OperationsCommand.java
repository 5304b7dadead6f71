package io.raftgraph.cli.bench;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import io.raftgraph.bench.load.LatencySummary;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.SessionOptions;
import io.raftgraph.cli.bench.operations.ClientInterfaces;
import io.raftgraph.cli.bench.operations.OperationCatalog;
import io.raftgraph.cli.bench.operations.SaturationBenchmark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import org.HdrHistogram.Histogram;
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
  /** {@code error} is the failure that ended the measurement, whose own latency is included. */
  private record Timing(
      String operation,
      ClientInterfaces.Kind client,
      LatencySummary latency,
      @Nullable String error) {}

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

  private final List<Timing> timings = new ArrayList<>();
  private int requestCount;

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
    try (BenchmarkSession session = new BenchmarkSession(options, output::printProgress);
        ClientInterfaces interfaces = new ClientInterfaces(session.getAdminClient(), executable)) {
      OperationCatalog catalog = new OperationCatalog(session.getWorkload(), supernodeDegree);
      session.loadDataSet();
      session.getCpuPlan().pinGenerator();
      timeOperations(interfaces, catalog.listDataSetOperations());
      output.printProgress("Loading a vertex with %,d edges".formatted(supernodeDegree));
      catalog.loadSupernode(session.createLoader());
      timeOperations(interfaces, catalog.listSupernodeOperations());
    }
    output.printReport(
        Map.of("seed", options.seed(), "scale", options.scale(), "timings", timings),
        this::formatTable);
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
        () -> formatResults(results));
  }

  private static String formatResults(List<SaturationBenchmark.Result> results) {
    StringBuilder table =
        new StringBuilder("check            client  payments/s  CPU us  cores  response B  failed");
    for (SaturationBenchmark.Result result : results) {
      table.append(
          "%n%-16s %-6s %11.0f %7.1f %6.2f %11d %7d"
              .formatted(
                  result.operation(),
                  result.client(),
                  result.paymentsPerSecond(),
                  result.serverCpuUs(),
                  result.serverCores(),
                  result.responseBytes(),
                  result.failureCount()));
    }
    return table.toString();
  }

  private void timeOperations(
      ClientInterfaces interfaces, Map<String, IntFunction<Message>> operations)
      throws InterruptedException {
    for (Map.Entry<String, IntFunction<Message>> operation : operations.entrySet()) {
      for (ClientInterfaces.Kind kind : kinds) {
        if (kind != ClientInterfaces.Kind.CLI) {
          // Warms up the JIT compilers. A CLI process is always cold.
          timeOperation(interfaces, kind, operation);
        }
        Timing timing = timeOperation(interfaces, kind, operation);
        timings.add(timing);
        if (timing.error() != null) {
          output.printProgress(
              timing.operation() + " through " + kind + " failed: " + timing.error());
        }
      }
    }
  }

  private Timing timeOperation(
      ClientInterfaces interfaces,
      ClientInterfaces.Kind kind,
      Map.Entry<String, IntFunction<Message>> operation)
      throws InterruptedException {
    Histogram latencies = new Histogram(2);
    String error = null;
    long endNs = System.nanoTime() + duration.toNanos();
    do {
      Message request = operation.getValue().apply(requestCount++);
      long startNs = System.nanoTime();
      try {
        interfaces.sendRequest(kind, request);
      } catch (IOException | RuntimeException failure) {
        error = failure.toString();
      }
      latencies.recordValue((System.nanoTime() - startNs) / 1000);
    } while (error == null && System.nanoTime() < endNs);
    return new Timing(operation.getKey(), kind, LatencySummary.fromMicroseconds(latencies), error);
  }

  private String formatTable() {
    StringBuilder table = new StringBuilder("p50 ms (! failed)");
    kinds.forEach(kind -> table.append("%9s ".formatted(kind)));
    for (Timing timing : timings) {
      if (timing.client() == kinds.getFirst()) {
        table.append("%n%-17s".formatted(timing.operation()));
      }
      table.append(
          "%9.2f%s".formatted(timing.latency().p50Ms(), timing.error() == null ? " " : "!"));
    }
    return table.toString();
  }
}
