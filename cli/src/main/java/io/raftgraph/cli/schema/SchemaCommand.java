package io.raftgraph.cli.schema;

import io.raftgraph.bulk.policy.SchemaChanges;
import io.raftgraph.bulk.policy.SchemaFile;
import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.GetSchemaResponse;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code raftgraph schema}. */
@Command(
    name = "schema",
    description = "Declare labels and the types of properties.",
    footer = {"", "Example:", "  raftgraph schema apply schema.yaml"})
public final class SchemaCommand {

  @Command(
      name = "apply",
      description =
          "Replace the schema. Validates the stored data, and returns once every shard enforces the schema; --timeout does not limit that wait.")
  void applySchema(
      @Parameters(
              paramLabel = "FILE",
              description = "The whole schema, in YAML, or in JSON if FILE ends with .json.")
          Path file,
      @Option(
              names = "--rescan",
              description = "Validate the stored data even if the present schema implies this one.")
          boolean rescans,
      @Mixin ClientOptions connection,
      @Mixin OutputOptions output)
      throws IOException {
    ApplySchemaRequest request =
        ApplySchemaRequest.newBuilder().setSchema(SchemaFile.read(file)).setRescan(rescans).build();
    try (RaftGraphClient client = connection.connect()) {
      ApplySchemaResponse response =
          SchemaChanges.sendSchema(client, request, output.getErrorWriter());
      output.printMessage(
          response, () -> "Every shard enforces schema version " + response.getVersion() + ".");
    }
  }

  @Command(name = "show", description = "Print the schema in a form that `apply` accepts.")
  void showSchema(@Mixin ClientOptions connection, @Mixin OutputOptions output) throws IOException {
    GetSchemaResponse response;
    try (RaftGraphClient client = connection.connect()) {
      response = client.getSchema();
    }
    String text = SchemaFile.format(response.getSchema()).stripTrailing();
    output.printMessage(
        response.getSchema(), () -> "# Version " + response.getVersion() + "\n" + text);
    if (response.hasPendingSchema()) {
      output
          .getErrorWriter()
          .println("A change is being validated; applying the schema above cancels it.");
    }
  }
}
