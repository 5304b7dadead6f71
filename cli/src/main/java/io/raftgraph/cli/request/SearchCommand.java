package io.raftgraph.cli.request;

import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.VertexId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options of the commands that repeat one step from a start vertex. */
abstract class SearchCommand extends ReadCommand {
  @Parameters(arity = "0..1", paramLabel = "LABEL:KEY", description = "The start vertex.")
  @Nullable VertexId start;

  @Option(
      names = "--step",
      paramLabel = "STEP",
      converter = StepConverter.class,
      description = StepConverter.DESCRIPTION)
  Step step = Step.getDefaultInstance();

  @Option(
      names = "--max-hops",
      paramLabel = "N",
      description = "The maximum number of hops from the start. Required.")
  int maxHops;

  /** Throws a usage error unless the options and the JSON request together give both fields. */
  final void requireStartAndMaxHops(boolean hasStart, int requestMaxHops) {
    if (!hasStart || requestMaxHops < 1) {
      throw output.createUsageError(
          "give LABEL:KEY and --max-hops, or a request with --json or --file");
    }
  }
}
