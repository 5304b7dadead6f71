package io.raftgraph.cli.request;

import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.SubgraphRequest;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code raftgraph subgraph}. */
@Command(
    name = "subgraph",
    description = "Read the vertices and edges around a vertex.",
    footer = {
      "",
      "Example:",
      "  raftgraph subgraph account:a1 --step both::50 --max-hops 2 --max-vertices 200"
    })
public final class SubgraphCommand extends SearchCommand {
  @Option(
      names = "--max-vertices",
      paramLabel = "N",
      description = "Keep only the nearest N vertices.")
  @Nullable Integer maxVertices;

  @Override
  public Integer call() throws IOException {
    SubgraphRequest.Builder request =
        json.readRequest(SubgraphRequest.newBuilder().setMaxHops(maxHops)).mergeStep(step);
    if (start != null) {
      request.setStart(start);
    }
    if (maxVertices != null) {
      request.setMaxVertices(maxVertices);
    }
    requireStartAndMaxHops(request.hasStart(), request.getMaxHops());
    consistency.applyTo(request);
    try (RaftGraphClient client = connection.connect()) {
      output.printMessage(client.getSubgraph(request.build()));
    }
    return 0;
  }
}
