package io.raftgraph.cli.request;

import io.raftgraph.cli.common.CommandException;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.MultiReadRequest;
import io.raftgraph.protocol.v1.MultiReadResponse;
import io.raftgraph.protocol.v1.ReadRequest;
import io.raftgraph.protocol.v1.ReadResult;
import java.io.IOException;
import picocli.CommandLine.Command;

/** {@code raftgraph multi-read}. */
@Command(
    name = "multi-read",
    description = "Run several independent reads at once. Exits with 1 if any result is an error.",
    footer = {
      "",
      "Example:",
      "  raftgraph multi-read --json '{\"reads\": [{\"get\": {\"vertex\": {\"label\": \"card\", \"key\": \"c1\"}}}]}'"
    })
public final class MultiReadCommand extends ReadCommand {
  @Override
  public Integer call() throws IOException {
    MultiReadRequest.Builder request = json.readRequest(MultiReadRequest.newBuilder());
    if (request.getReadsCount() == 0) {
      throw output.createUsageError("give a request with at least one read with --json or --file");
    }
    for (ReadRequest.Builder read : request.getReadsBuilderList()) {
      read.getAllFields()
          .keySet()
          .forEach(field -> consistency.applyTo(read.getFieldBuilder(field)));
    }
    try (RaftGraphClient client = connection.connect()) {
      MultiReadResponse response = client.multiRead(request.build());
      output.printMessage(response);
      long errorCount = response.getResultsList().stream().filter(ReadResult::hasError).count();
      if (errorCount > 0) {
        throw new CommandException(
            errorCount + " of " + response.getResultsCount() + " reads failed");
      }
      return 0;
    }
  }
}
