package io.raftgraph.cli.request;

import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.TimeOrder;
import io.raftgraph.protocol.v1.VertexId;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code raftgraph find-paths}. */
@Command(
    name = "find-paths",
    description = "Find the shortest paths to a vertex, or cycles.",
    footer = {
      "",
      "Example:",
      "  raftgraph find-paths account:a1 --cycle --step in:transfer --max-hops 4 --time-order falling_or_equal",
      "",
      "Windows, filters and until need --json or --file."
    })
public final class FindPathsCommand extends SearchCommand {
  @Option(
      names = "--target",
      paramLabel = "LABEL:KEY",
      description = "The vertex at which a path ends.")
  @Nullable VertexId target;

  @Option(names = "--cycle", description = "Find paths that return to the start.")
  boolean isCycle;

  @Option(
      names = "--max-paths",
      paramLabel = "N",
      description = "The number of paths to find. Default: 1.")
  int maxPaths;

  @Option(
      names = "--rising-timestamps",
      description = "Each edge must be later than the one before it.")
  boolean hasRisingTimestamps;

  @Option(
      names = "--time-order",
      paramLabel = "ORDER",
      description =
          "The timestamps along a path: rising, rising_or_equal, falling or falling_or_equal.")
  @Nullable TimeOrder timeOrder;

  @Override
  public Integer call() throws IOException {
    FindPathsRequest.Builder request =
        json.readRequest(
                FindPathsRequest.newBuilder()
                    .setCycle(isCycle)
                    .setMaxHops(maxHops)
                    .setMaxPaths(maxPaths)
                    .setRisingTimestamps(hasRisingTimestamps))
            .mergeStep(step);
    if (start != null) {
      request.setStart(start);
    }
    if (target != null) {
      request.setTarget(target);
    }
    if (timeOrder != null) {
      request.getStepBuilder().setTimeOrder(timeOrder);
    }
    requireStartAndMaxHops(request.hasStart(), request.getMaxHops());
    consistency.applyTo(request);
    try (RaftGraphClient client = connection.connect()) {
      output.printMessage(client.findPaths(request.build()));
    }
    return 0;
  }
}
