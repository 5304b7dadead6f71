package io.raftgraph.cli.admin;

import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.StatusResponse;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code raftgraph status}. */
@Command(
    name = "status",
    description = "Show what is wrong and what to do about it, then nodes and shards.")
public final class StatusCommand implements Callable<Integer> {
  private static final Duration WATCH_INTERVAL = Duration.ofSeconds(1);
  private static final String CLEAR_SCREEN = "\033[H\033[2J";

  @Option(names = "--watch", description = "Refresh every second until interrupted.")
  boolean watch;

  @Option(names = "--shards", description = "List every shard, not only those that are degraded.")
  boolean listAllShards;

  @Mixin ClientOptions connection = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws InterruptedException {
    try (RaftGraphClient client = connection.connect()) {
      printStatus(client.getStatus());
      while (watch && !output.getWriter().checkError()) {
        Thread.sleep(WATCH_INTERVAL);
        try {
          printStatus(client.getStatus());
        } catch (RaftGraphException e) {
          output.getErrorWriter().println("error: " + e.getMessage());
        }
      }
    }
    return 0;
  }

  private void printStatus(StatusResponse status) {
    String prefix = watch && CommandLine.Help.Ansi.AUTO.enabled() ? CLEAR_SCREEN : "";
    output.printMessage(status, () -> prefix + StatusFormatter.formatStatus(status, listAllShards));
  }
}
