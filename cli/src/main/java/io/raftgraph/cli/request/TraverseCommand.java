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
      "  raftgraph traverse account:a1 --step in:transfer:20:1-3:falling_or_equal --order-by hops",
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
      description =
          "vertices (default), edges, paths, simple_paths, aggregates or common_vertices.")
  TraverseRequest.@Nullable Result result;

  @Option(names = "--exclude-start", description = "Leave the start vertices out of the result.")
  boolean excludeStart;

  @Option(
      names = "--order-by",
      paramLabel = "FIELD[:desc]",
      description = "Sort the result by a field of its JSON, such as properties.amount:desc.")
  List<String> sortKeys = new ArrayList<>();

  @Option(
      names = "--result-limit",
      paramLabel = "N",
      description = "Return only the first N elements of the result.")
  @Nullable Integer resultLimit;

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
    for (String key : sortKeys) {
      request
          .addOrderByBuilder()
          .setField(key.replaceFirst(":(asc|desc)$", ""))
          .setDescending(key.endsWith(":desc"));
    }
    if (resultLimit != null) {
      if (resultLimit < 1) {
        throw output.createUsageError("--result-limit must be at least 1, but is " + resultLimit);
      }
      request.setResultLimit(resultLimit);
    }
    consistency.applyTo(request);
    try (RaftGraphClient client = connection.connect()) {
      output.printMessage(client.traverse(request.build()));
    }
    return 0;
  }
}
