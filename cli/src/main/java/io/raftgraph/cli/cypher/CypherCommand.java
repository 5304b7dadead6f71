package io.raftgraph.cli.cypher;

import static io.raftgraph.cli.common.StandardOutput.isTerminal;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.CommandException;
import io.raftgraph.cli.request.ConsistencyOptions;
import io.raftgraph.protocol.v1.ClusterServiceGrpc;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.RoutingRequest;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code raftgraph cypher}. */
@Command(
    name = "cypher",
    description = "Run statements in a subset of openCypher, or open a shell for them.",
    footer = {
      "",
      "Example:",
      "  raftgraph cypher 'MATCH (:card {key: $key})-[e:paid]->(m) RETURN e, m' --param 'key=\"c1\"'",
      "",
      "Without STATEMENTS or --file, it reads standard input. Each statement is one transaction.",
      "Without --timeout, a statement has the node's cypher.timeout."
    })
public final class CypherCommand implements Callable<Integer> {
  private static final int STANDARD_INPUT = 0;
  private static final int STANDARD_OUTPUT = 1;

  @Spec CommandSpec command = CommandSpec.create();

  @Parameters(arity = "0..1", paramLabel = "STATEMENTS", description = "Separated by semicolons.")
  @Nullable String statements;

  @Option(names = "--file", paramLabel = "FILE", description = "Read the statements from FILE.")
  @Nullable Path file;

  @Option(names = "--param", paramLabel = "NAME=JSON", description = "A parameter. Repeatable.")
  List<String> parameters = new ArrayList<>();

  @Option(
      names = "--format",
      paramLabel = "table|csv|json",
      description = "Output format. Default: table.")
  ResultPrinter.Format format = ResultPrinter.Format.TABLE;

  @Option(
      names = "--allow-partial",
      description = "Allow a statement that changes several vertices, and so is not atomic.")
  boolean allowsPartial;

  @Mixin ConsistencyOptions consistency = new ConsistencyOptions();
  @Mixin ClientOptions connection = new ClientOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (statements != null && file != null) {
      throw new ParameterException(command.commandLine(), "give STATEMENTS or --file, not both");
    }
    ObjectNode request = createRequest();
    ResultPrinter printer =
        new ResultPrinter(
            command.commandLine().getOut(),
            command.commandLine().getErr(),
            isTerminal(STANDARD_OUTPUT));
    try (CypherClient client =
        new CypherClient(
            findHttpAddresses(), connection.loadCredentials(), connection.getTimeout())) {
      CypherShell shell = new CypherShell(client, printer, request, format);
      if (statements == null
          && file == null
          && isTerminal(STANDARD_INPUT)
          && printer.isTerminal()) {
        shell.runInteractively();
        return 0;
      }
      try (BufferedReader script = openScript()) {
        return shell.runScript(script) ? 0 : 1;
      }
    }
  }

  private BufferedReader openScript() throws IOException {
    if (file != null) {
      return Files.newBufferedReader(file);
    }
    // A decoder refuses invalid bytes, which a charset would replace.
    return new BufferedReader(
        statements != null
            ? new StringReader(statements)
            : new InputStreamReader(System.in, UTF_8.newDecoder()));
  }

  private ObjectNode createRequest() {
    GetRequest.Builder options = GetRequest.newBuilder();
    consistency.applyTo(options);
    ObjectNode request =
        CypherClient.MAPPER
            .createObjectNode()
            .put("consistency", options.getConsistency().name())
            .put("bookmark", options.getBookmark())
            .put("allow_partial", allowsPartial);
    if (options.hasMaxLagMs()) {
      request.put("max_lag_ms", options.getMaxLagMs());
    }
    if (command.commandLine().getParseResult().hasMatchedOption("--timeout")) {
      request.put("timeout_ms", connection.getTimeout().toMillis());
    }
    try {
      parameters.forEach(assignment -> CypherShell.setParameter(request, assignment));
    } catch (CommandException e) {
      throw new ParameterException(command.commandLine(), "--param: " + e.getMessage());
    }
    return request;
  }

  /** The nodes that {@code --address} names come first. */
  private List<String> findHttpAddresses() {
    List<String> named = connection.getAddresses();
    return connection
        .callMethod(ClusterServiceGrpc.getGetRoutingMethod(), RoutingRequest.getDefaultInstance())
        .getClusterMap()
        .getNodesList()
        .stream()
        .sorted(Comparator.comparing(node -> !named.contains(node.getGrpcAddress())))
        .map(NodeInfo::getHttpAddress)
        .toList();
  }
}
