package io.raftgraph.cli.request;

import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code raftgraph traverse}. */
@Command(
    name = "traverse",
    description = "Follow edges from start vertices.",
    footer = {
      "",
      "Example:",
      "  raftgraph traverse account:a1 --step out:used:20 --step in:used:20 --exclude-start",
      "",
      "Windows, filters and aggregates of properties need --json or --file."
    })
public final class TraverseCommand extends ReadCommand {
  @Parameters(paramLabel = "LABEL:KEY", description = "The start vertices.")
  List<VertexId> start = new ArrayList<>();

  @Option(
      names = "--step",
      paramLabel = "STEP",
      converter = StepConverter.class,
      description = StepConverter.DESCRIPTION)
  List<Step> steps = new ArrayList<>();

  @Option(
      names = "--result",
      paramLabel = "KIND",
      description = "vertices (default), edges, paths, aggregates or common_vertices.")
  TraverseRequest.@Nullable Result result;

  @Option(names = "--exclude-start", description = "Leave the start vertices out of the result.")
  boolean excludeStart;

  @Override
  public Integer call() throws IOException {
    TraverseRequest.Builder request =
        json.readRequest(TraverseRequest.newBuilder().setExcludeStart(excludeStart))
            .addAllStart(start);
    request.addAllSteps(steps);
    if (request.getStartCount() == 0) {
      throw output.createUsageError(
          "give LABEL:KEY and --step, or a request with --json or --file");
    }
    if (result != null) {
      request.setResult(result);
    }
    consistency.applyTo(request);
    try (RaftGraphClient client = connection.connect()) {
      output.printMessage(client.traverse(request.build()));
    }
    return 0;
  }
}
