package io.raftgraph.cli.request;

import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.ScanVerticesResponse;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code raftgraph scan}. */
@Command(
    name = "scan",
    description = "List all vertices with a label, as one JSON object each.",
    footer = {
      "",
      "Example:",
      "  raftgraph scan account --format json",
      "",
      "A filter or a projection needs --json or --file."
    })
public final class ScanCommand extends ReadCommand {
  @Parameters(arity = "0..1", paramLabel = "LABEL", description = "The vertex label.")
  String label = "";

  @Override
  public Integer call() throws IOException {
    ScanVerticesRequest.Builder request =
        json.readRequest(ScanVerticesRequest.newBuilder().setLabel(label));
    if (request.getLabel().isEmpty()) {
      throw output.createUsageError("give LABEL, or a request with --json or --file");
    }
    consistency.applyTo(request);
    try (RaftGraphClient client = connection.connectForBulk()) {
      do {
        ScanVerticesResponse page = client.scanVertices(request.build());
        page.getVerticesList().forEach(output::printMessage);
        request.setPageToken(page.getNextPageToken());
      } while (!request.getPageToken().isEmpty() && !output.getWriter().checkError());
    }
    return 0;
  }
}
