package io.raftgraph.cli.maintenance;

import static io.raftgraph.server.json.ControlCharacters.escapeControls;

import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.ListEdgeTtlsRequest;
import io.raftgraph.protocol.v1.ListEdgeTtlsResponse;
import io.raftgraph.protocol.v1.MaintenanceServiceGrpc;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code raftgraph admin ttl}. */
@Command(
    name = "ttl",
    description = "Delete edges automatically by label and age.",
    footer = {"", "Example:", "  raftgraph admin ttl set paid 30d"})
public final class TtlCommand {
  @Command(
      name = "set",
      description = "Delete the edges of LABEL whose timestamp_ms is older than TTL, from now on.")
  void setTtl(
      @Parameters(paramLabel = "LABEL", description = "The edge label.") String label,
      @Parameters(paramLabel = "TTL", description = "At least 1s; for example 12h or 30d.")
          Duration ttl,
      @Option(
              names = "--confirm-deletes",
              description =
                  "Set the TTL even if stored edges already exceed it, which deletes them.")
          boolean confirmsDeletes,
      @Mixin ClientOptions connection,
      @Mixin OutputOptions output) {
    if (ttl.toSeconds() < 1) {
      throw output.createUsageError("TTL must be at least 1s; `ttl remove` ends expiry");
    }
    sendTtl(
        EdgeTtl.newBuilder()
            .setLabel(label)
            .setTtlMs(ttl.toMillis())
            .setConfirmDeletes(confirmsDeletes)
            .build(),
        connection,
        output);
  }

  @Command(name = "remove", description = "Stop deleting the edges of LABEL.")
  void removeTtl(
      @Parameters(paramLabel = "LABEL", description = "The edge label.") String label,
      @Mixin ClientOptions connection,
      @Mixin OutputOptions output) {
    sendTtl(EdgeTtl.newBuilder().setLabel(label).build(), connection, output);
  }

  @Command(name = "list", description = "Print the TTL of each label that has one.")
  void listTtls(@Mixin ClientOptions connection, @Mixin OutputOptions output) {
    ListEdgeTtlsResponse response =
        connection.callMethod(
            MaintenanceServiceGrpc.getListEdgeTtlsMethod(),
            ListEdgeTtlsRequest.getDefaultInstance());
    List<String> lines = response.getTtlsList().stream().map(TtlCommand::formatTtl).toList();
    output.printMessage(
        response, () -> lines.isEmpty() ? "No label has a TTL." : String.join("\n", lines));
  }

  private static void sendTtl(EdgeTtl ttl, ClientOptions connection, OutputOptions output) {
    output.printMessage(
        connection.callMethod(MaintenanceServiceGrpc.getSetEdgeTtlMethod(), ttl),
        () -> formatTtl(ttl));
  }

  private static String formatTtl(EdgeTtl ttl) {
    return escapeControls(ttl.getLabel())
        + ": "
        + (ttl.getTtlMs() == 0 ? "no TTL" : Setting.formatDuration(ttl.getTtlMs()));
  }
}
