package io.raftgraph.cli.bench;

import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.SessionOptions;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "load", description = "Writes the payments data set to a running, empty cluster.")
final class LoadCommand implements Callable<Integer> {
  @Mixin ProfileOptions profile = new ProfileOptions();
  @Mixin ReportOptions output = new ReportOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    output.requireUsage(profile.usesExternalCluster(), "--address is required");
    SessionOptions options = profile.createSessionOptions(output);
    try (BenchmarkSession session = new BenchmarkSession(options, output::printProgress)) {
      session.loadDataSet();
    }
    output.printReport(Map.of("seed", options.seed(), "scale", options.scale()));
    return 0;
  }
}
