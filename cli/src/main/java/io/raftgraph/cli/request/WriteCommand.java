package io.raftgraph.cli.request;

import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.client.IncompleteWriteException;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.WriteRequest;
import java.io.IOException;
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
      "  raftgraph write --vertex account:a1 --delete-edges both --label transfer --erase",
      "  raftgraph write --file mutations.json",
      "",
      "expected_version, increments and windows need --json or --file."
    })
public final class WriteCommand implements Callable<Integer> {
  @Mixin MutationOptions mutation = new MutationOptions();

  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description = "A repeated command with the same ID takes effect once.")
  @Nullable String requestId;

  @Option(
      names = "--first-attempt-time-ms",
      paramLabel = "MS",
      description = "For a retry: refuses it if its first attempt may have been forgotten.")
  @Nullable Long firstAttemptTimeMs;

  @Option(
      names = "--allow-small-timestamps",
      description = "Accepts times from 10^9 to 10^10 ms, which are refused as probable seconds.")
  boolean allowsSmallTimestamps;

  @Option(
      names = "--wait-for",
      paramLabel = "both_halves|source",
      description = "With source, an edge is acknowledged before its target's shard has saved it.")
  WriteRequest.@Nullable WaitFor waitFor;

  @Mixin JsonRequestOptions json = new JsonRequestOptions();
  @Mixin ClientOptions connection = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    WriteRequest.Builder request = json.readRequest(WriteRequest.newBuilder());
    if (!mutation.isEmpty() || request.getMutationsCount() == 0) {
      request.addMutations(mutation.createMutation());
    }
    if (requestId != null) {
      request.setRequestId(requestId);
    }
    if (allowsSmallTimestamps) {
      request.setAllowSmallTimestamps(true);
    }
    if (waitFor != null) {
      request.setWaitFor(waitFor);
    }
    if (firstAttemptTimeMs != null) {
      request.setFirstAttemptTimeMs(firstAttemptTimeMs);
    }
    try (RaftGraphClient client = connectClient(request)) {
      output.printMessage(client.write(request.build()));
    } catch (IncompleteWriteException e) {
      output
          .getErrorWriter()
          .println(
              "To retry this write, repeat the command with --first-attempt-time-ms=%d --request-id=%s"
                  .formatted(
                      e.getRetryRequest().getFirstAttemptTimeMs(),
                      e.getRetryRequest().getRequestId()));
      throw e;
    }
    return 0;
  }

  /** A failure to connect does not show that an earlier command has not applied {@code request}. */
  private RaftGraphClient connectClient(WriteRequest.Builder request) {
    try {
      return connection.connect();
    } catch (RaftGraphException e) {
      if (request.getRequestId().isEmpty() || request.getFirstAttemptTimeMs() == 0) {
        throw e;
      }
      throw new RaftGraphException(
          ErrorCode.OUTCOME_UNKNOWN,
          "the write may have been applied; repeat the same command. Last failure: "
              + e.getDetail().getMessage());
    }
  }
}
