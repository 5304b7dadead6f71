package io.raftgraph.cli.activity;

import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.protocol.v1.ActivityServiceGrpc;
import io.raftgraph.protocol.v1.CancelReadsRequest;
import io.raftgraph.protocol.v1.CancelReadsResponse;
import io.raftgraph.protocol.v1.ListReadsRequest;
import io.raftgraph.protocol.v1.ListReadsResponse;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code raftgraph admin reads}. */
@Command(
    name = "reads",
    description = "List or cancel the running reads of all nodes.",
    footer = {"", "Example:", "  raftgraph admin reads list --limit 5"})
public final class ReadsCommand {
  @Command(name = "list", description = "Print the running reads, the oldest first.")
  void listReads(
      @Option(
              names = "--limit",
              paramLabel = "COUNT",
              description = "The most reads to print, up to 1000. Default: 20.")
          int limit,
      @Mixin ClientOptions connection,
      @Mixin OutputOptions output) {
    ListReadsResponse response =
        connection.callMethod(
            ActivityServiceGrpc.getListReadsMethod().toBuilder().setSafe(true).build(),
            ListReadsRequest.newBuilder().setLimit(limit).build());
    output.printMessage(response, () -> ActivityFormatter.formatReads(response));
  }

  @Command(
      name = "cancel",
      description =
          "End reads with the error CANCELLED. Exits with 1 unless it has ended them all.")
  int cancelReads(
      @Parameters(paramLabel = "ID", arity = "1..*", description = "Ids from `reads list`.")
          List<String> ids,
      @Mixin ClientOptions connection,
      @Mixin OutputOptions output) {
    CancelReadsResponse response =
        connection.callMethod(
            ActivityServiceGrpc.getCancelReadsMethod(),
            CancelReadsRequest.newBuilder().addAllIds(ids).build());
    output.printMessage(response, () -> ActivityFormatter.formatCancellations(ids, response));
    return response.getCancelledIdsList().containsAll(ids) ? 0 : 1;
  }
}
