package io.raftgraph.cli.request;

import com.google.protobuf.Message;
import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.server.api.ApiMethod;
import io.raftgraph.server.api.ApiMethods;
import io.raftgraph.server.api.MessageMethods;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code raftgraph call}. */
@Command(
    name = "call",
    description = "Send a JSON request to any unary API method.",
    footer = {"", "Example:", "  raftgraph call scan_vertices --json '{\"label\": \"account\"}'"})
public final class CallCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "METHOD",
      description = "The method's name as in its HTTP path, such as find_paths.")
  String methodName = "";

  @Mixin JsonRequestOptions json = new JsonRequestOptions();
  @Mixin ClientOptions connection = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    List<ApiMethod> methods = ApiMethods.ALL.stream().filter(ApiMethod::isUnary).toList();
    ApiMethod method =
        methods.stream()
            .filter(candidate -> candidate.name().equals(methodName))
            .findFirst()
            .orElseThrow(
                () ->
                    output.createUsageError(
                        "METHOD must be one of "
                            + methods.stream().map(ApiMethod::name).sorted().toList()));
    Message request = json.readRequest(method.requestPrototype().newBuilderForType()).build();

    output.printMessage(connection.callMethod(MessageMethods.createDescriptor(method), request));
    return 0;
  }
}
