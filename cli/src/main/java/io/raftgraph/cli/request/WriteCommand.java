package io.raftgraph.cli.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raftgraph.cli.ClientOptions;
import io.raftgraph.cli.OutputOptions;
import io.raftgraph.client.Mutations;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.server.json.ProtoJson;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code raftgraph write}. */
@Command(
    name = "write",
    description = "Write or delete a vertex or an edge, or send a JSON write request.",
    footer = {
      "",
      "Examples:",
      "  raftgraph write --vertex account:a1 --properties '{\"risk\": 3}'",
      "  raftgraph write --source account:a1 --label transfer --target account:a2 --key t9",
      "  raftgraph write --file mutations.json"
    })
public final class WriteCommand implements Callable<Integer> {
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
  boolean delete;

  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description = "A repeated command with the same ID takes effect once.")
  @Nullable String requestId;

  @Mixin JsonRequestOptions json = new JsonRequestOptions();
  @Mixin ClientOptions connection = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    WriteRequest.Builder request = json.readRequest(WriteRequest.newBuilder());
    if (source != null
        || label != null
        || target != null
        || timestampMs != null
        || !key.isEmpty()) {
      request.addMutations(createEdgeMutation());
    } else if (vertex != null) {
      request.addMutations(
          delete
              ? Mutations.deleteVertex(vertex)
              : Mutation.newBuilder()
                  .setPutVertex(
                      PutVertex.newBuilder().setVertex(vertex).addAllProperties(parseProperties()))
                  .build());
    } else if (request.getMutationsCount() == 0 || delete || !parseProperties().isEmpty()) {
      throw output.createUsageError(
          "give --vertex, or --source, --label and --target, or only a request with --json or --file");
    }
    if (requestId != null) {
      request.setRequestId(requestId);
    }
    try (RaftGraphClient client = connection.connect()) {
      output.printMessage(client.write(request.build()));
    }
    return 0;
  }

  private Mutation createEdgeMutation() {
    if (source == null || label == null || target == null || vertex != null) {
      throw output.createUsageError(
          "an edge needs --source, --label and --target, and no --vertex");
    }
    if (delete) {
      return Mutations.deleteEdge(source, label, target, key);
    }
    PutEdge.Builder edge =
        PutEdge.newBuilder()
            .setSource(source)
            .setLabel(label)
            .setTarget(target)
            .setKey(key)
            .addAllProperties(parseProperties());
    if (timestampMs != null) {
      edge.setTimestampMs(timestampMs);
    }
    return Mutation.newBuilder().setPutEdge(edge).build();
  }

  private List<Property> parseProperties() {
    return ProtoJson.parse(properties.getBytes(UTF_8), PropertyMap.newBuilder())
        .getPropertiesList();
  }
}
