package io.raftgraph.cli.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WindowLimit;
import io.raftgraph.server.json.ProtoJson;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options of {@code raftgraph write} that describe one mutation. */
final class MutationOptions {
  @Option(names = "--vertex", paramLabel = "LABEL:KEY", description = "The vertex to write.")
  @Nullable VertexId vertex;

  @Option(
      names = "--source",
      paramLabel = "LABEL:KEY",
      description = "The source of the edge to write.")
  @Nullable VertexId source;

  @Option(names = "--label", paramLabel = "LABEL", description = "The edge's label.")
  @Nullable String label;

  @Option(names = "--target", paramLabel = "LABEL:KEY", description = "The edge's target.")
  @Nullable VertexId target;

  @Option(names = "--key", paramLabel = "KEY", description = "Distinguishes parallel edges.")
  String key = "";

  @Option(
      names = "--timestamp-ms",
      paramLabel = "N",
      description = "The edge's timestamp. Default: the commit time.")
  @Nullable Long timestampMs;

  @Option(
      names = "--properties",
      paramLabel = "JSON",
      description = "An object to merge into the properties. A null removes one.")
  String properties = "{}";

  @Option(names = "--delete", description = "Delete the edge, or the vertex and its edges.")
  boolean isDelete;

  @Option(
      names = "--delete-edges",
      paramLabel = "out|in|both",
      description =
          "Delete the edges of --vertex in this direction; with --label, only those of that label.")
  DeleteEdges.@Nullable Direction deletedDirection;

  @Option(names = "--erase", description = "Leave the deleted properties out of the change stream.")
  boolean isErasure;

  @Option(names = "--if-exists", description = "Fail unless the vertex or edge exists.")
  boolean mustExist;

  @Option(
      names = "--if-match",
      paramLabel = "JSON",
      description = "Fail unless the present properties match this filter.")
  @Nullable String filter;

  @Option(
      names = "--if-within",
      paramLabel = "JSON",
      description =
          "Fail if the source's edges would exceed this window_ms with max_count, or with property and max_sum. Repeatable.")
  List<String> windowLimits = List.of();

  @Spec CommandSpec mixin = CommandSpec.create();

  @Spec(Spec.Target.MIXEE)
  CommandSpec command = CommandSpec.create();

  boolean isEmpty() {
    return listGivenOptions().isEmpty();
  }

  /** Returns the mutation, or throws a usage error if an option is missing or would be ignored. */
  Mutation createMutation() {
    Mutation mutation = vertex == null ? createEdgeMutation() : createVertexMutation(vertex);
    if (mustExist) {
      mutation = Mutations.withIfExists(mutation);
    }
    if (filter != null) {
      mutation =
          Mutations.withIfMatch(
              mutation, ProtoJson.parse(filter.getBytes(UTF_8), Filter.newBuilder()).build());
    }
    for (String limit : windowLimits) {
      mutation =
          Mutations.withIfWithin(
              mutation, ProtoJson.parse(limit.getBytes(UTF_8), WindowLimit.newBuilder()).build());
    }
    return isErasure ? Mutations.withErasure(mutation) : mutation;
  }

  private Mutation createVertexMutation(VertexId id) {
    if (deletedDirection != null) {
      allowOnlyOptions("--delete-edges", "--vertex", "--delete-edges", "--label", "--erase");
      return Mutations.deleteEdges(
          id, deletedDirection, label == null ? List.of() : List.of(label));
    }
    if (isDelete) {
      allowOnlyOptions("the delete of a vertex", "--vertex", "--delete", "--erase");
      return Mutations.deleteVertex(id);
    }
    allowOnlyOptions("the put of a vertex", "--vertex", "--properties");
    return Mutation.newBuilder()
        .setPutVertex(PutVertex.newBuilder().setVertex(id).addAllProperties(parseProperties()))
        .build();
  }

  private Mutation createEdgeMutation() {
    if (source == null || label == null || target == null) {
      throw new ParameterException(
          command.commandLine(),
          "give --vertex, or --source, --label and --target, or only a request with --json or --file");
    }
    if (isDelete) {
      allowOnlyOptions(
          "the delete of an edge",
          "--source",
          "--label",
          "--target",
          "--key",
          "--delete",
          "--erase");
      return Mutations.deleteEdge(source, label, target, key);
    }
    allowOnlyOptions(
        "the put of an edge",
        "--source",
        "--label",
        "--target",
        "--key",
        "--timestamp-ms",
        "--properties",
        "--if-within");
    Mutation.Builder mutation = Mutations.putEdge(source, label, target, key, Map.of()).toBuilder();
    mutation.getPutEdgeBuilder().addAllProperties(parseProperties());
    if (timestampMs != null) {
      mutation.getPutEdgeBuilder().setTimestampMs(timestampMs);
    }
    return mutation.build();
  }

  private void allowOnlyOptions(String operation, String... allowedOptions) {
    for (String option : listGivenOptions()) {
      boolean isAllowedCondition =
          List.of("--if-exists", "--if-match").contains(option) && deletedDirection == null;
      if (!isAllowedCondition && !List.of(allowedOptions).contains(option)) {
        throw new ParameterException(
            command.commandLine(), option + " does not apply to " + operation);
      }
    }
  }

  private List<String> listGivenOptions() {
    return mixin.options().stream()
        .map(OptionSpec::longestName)
        .filter(command.commandLine().getParseResult()::hasMatchedOption)
        .toList();
  }

  private List<Property> parseProperties() {
    return ProtoJson.parse(properties.getBytes(UTF_8), PropertyMap.newBuilder())
        .getPropertiesList();
  }
}
