package io.raftgraph.cli.request;

import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.VertexId;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code raftgraph get}. */
@Command(
    name = "get",
    description = "Read one vertex or edge.",
    footer = {"", "Example:", "  raftgraph get account:a1 --degrees"})
public final class GetCommand extends ReadCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "LABEL:KEY",
      description = "The vertex to read. For an edge, use --json.")
  @Nullable VertexId vertex;

  @Option(
      names = "--degrees",
      description = "Also return the vertex's edge counts by direction and label.")
  boolean includeDegrees;

  @Override
  public Integer call() throws IOException {
    GetRequest.Builder request =
        json.readRequest(GetRequest.newBuilder().setIncludeDegrees(includeDegrees));
    if (vertex != null) {
      request.setVertex(vertex);
    }
    if (!request.hasVertex() && !request.hasEdge()) {
      throw output.createUsageError("give LABEL:KEY, or a request with --json or --file");
    }
    consistency.applyTo(request);
    try (RaftGraphClient client = connection.connect()) {
      output.printMessage(client.get(request.build()));
    }
    return 0;
  }
}
