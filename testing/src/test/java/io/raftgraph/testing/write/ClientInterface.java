package io.raftgraph.testing.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.stub.ClientCalls;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.ListEdgeTtlsRequest;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.server.api.ApiMethod;
import io.raftgraph.server.api.ApiMethods;
import io.raftgraph.server.api.MessageMethods;
import io.raftgraph.server.json.ProtoJson;
import io.raftgraph.testing.process.HttpResult;
import io.raftgraph.testing.process.TestCluster;
import java.util.List;
import java.util.stream.Stream;

/** The four ways to send a write or a TTL request. */
enum ClientInterface {
  JAVA,
  GRPC,
  HTTP,
  CLI;

  /** Returns the response to {@code request}, or throws if it failed. */
  Message sendRequest(TestCluster cluster, Message request) {
    ApiMethod method = ApiMethods.getByRequestType(request.getDescriptorForType());
    return switch (this) {
      case JAVA ->
          request instanceof WriteRequest write
              ? cluster.getClient().write(write)
              : cluster.getClient().call(MessageMethods.createDescriptor(method), request);
      case GRPC -> sendThroughGrpc(cluster, method, request);
      case HTTP -> {
        HttpResult result = cluster.sendPost(1, "/v1/" + method.name(), ProtoJson.toText(request));
        assertThat(result.statusCode()).as(result.body()).isEqualTo(200);
        yield parseResponse(method, result.body());
      }
      case CLI ->
          parseResponse(
              method, cluster.runCommand(createArguments(request)).requireSuccess().output());
    };
  }

  private static Message sendThroughGrpc(TestCluster cluster, ApiMethod method, Message request) {
    ManagedChannel channel =
        Grpc.newChannelBuilder(
                cluster.getLauncher().getNode(2).grpcAddress(), InsecureChannelCredentials.create())
            .build();
    try {
      return ClientCalls.blockingUnaryCall(
          channel,
          MessageMethods.createDescriptor(method),
          CallOptions.DEFAULT.withDeadlineAfter(TestCluster.TIMEOUT),
          request);
    } finally {
      channel.shutdownNow();
    }
  }

  private static String[] createArguments(Message request) {
    List<String> command =
        switch (request) {
          case EdgeTtl ttl when ttl.getTtlMs() == 0 ->
              List.of("admin", "ttl", "remove", ttl.getLabel());
          case EdgeTtl ttl ->
              List.of(
                  "admin",
                  "ttl",
                  "set",
                  ttl.getLabel(),
                  ttl.getTtlMs() + "ms",
                  "--confirm-deletes=" + ttl.getConfirmDeletes());
          case ListEdgeTtlsRequest _ -> List.of("admin", "ttl", "list");
          default -> List.of("write", "--json", ProtoJson.toText(request));
        };
    return Stream.concat(command.stream(), Stream.of("--format=json")).toArray(String[]::new);
  }

  private static Message parseResponse(ApiMethod method, String json) {
    return ProtoJson.parse(json.getBytes(UTF_8), method.responsePrototype().newBuilderForType())
        .build();
  }
}
