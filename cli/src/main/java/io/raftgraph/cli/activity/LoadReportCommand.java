package io.raftgraph.cli.activity;

import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.protocol.v1.ActivityServiceGrpc;
import io.raftgraph.protocol.v1.GetLoadRequest;
import io.raftgraph.protocol.v1.GetLoadResponse;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code raftgraph admin load}. */
@Command(
    name = "load",
    description = "Print the load of the last 10 to 20 s by principal, and the hottest vertices.")
public final class LoadReportCommand implements Runnable {
  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      description = "The most vertices in each list, up to 100. Default: 10.")
  int limit;

  @Mixin ClientOptions connection = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public void run() {
    GetLoadResponse response =
        connection.callMethod(
            ActivityServiceGrpc.getGetLoadMethod().toBuilder().setSafe(true).build(),
            GetLoadRequest.newBuilder().setLimit(limit).build());
    output.printMessage(response, () -> ActivityFormatter.formatLoad(response));
  }
}
