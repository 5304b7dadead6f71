package io.raftgraph.bench.operations;

import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.grpc.stub.ClientCalls;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.ChangeHandler;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.MultiReadRequest;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.SnapshotRow;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.server.api.ApiMethod;
import io.raftgraph.server.api.ApiMethods;
import io.raftgraph.server.api.MessageMethods;
import io.raftgraph.server.json.ProtoJson;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/**
 * Sends a request through one of the four interfaces. All but the Java client use the first node.
 */
public final class ClientInterfaces implements AutoCloseable {
  public enum Kind {
    JAVA,
    GRPC,
    HTTP,
    CLI
  }

  private final RaftGraphClient client;
  private final NodeInfo node;
  private final Path executable;
  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  public ClientInterfaces(RaftGraphClient client, Path executable) {
    this.client = client;
    this.executable = executable;
    node = client.getTopology().getNodes().getFirst();
  }

  /** Returns after the whole response was received, and throws if the request failed. */
  public void sendRequest(Kind kind, Message request) throws IOException, InterruptedException {
    switch (kind) {
      case JAVA -> sendThroughJavaClient(request);
      case GRPC -> sendThroughGrpc(request);
      case HTTP -> sendThroughHttp(request);
      case CLI -> sendThroughCli(request);
    }
  }

  @Override
  public void close() {
    httpClient.close();
  }

  private void sendThroughJavaClient(Message request) throws InterruptedException {
    switch (request) {
      case WriteRequest write -> client.write(write);
      case GetRequest get -> client.get(get);
      case TraverseRequest traversal -> client.traverse(traversal);
      case FindPathsRequest search -> client.findPaths(search);
      case SubgraphRequest subgraph -> client.getSubgraph(subgraph);
      case ScanVerticesRequest scan -> client.scanVertices(scan);
      case MultiReadRequest reads -> client.multiRead(reads);
      case StatusRequest _ -> client.getStatus();
      case SubscribeRequest subscription -> consumeStream(subscription);
      default ->
          throw new IllegalArgumentException(
              "unsupported request " + request.getDescriptorForType().getName());
    }
  }

  private void consumeStream(SubscribeRequest request) throws InterruptedException {
    StartPosition start =
        switch (request.getFrom()) {
          case EARLIEST -> StartPosition.earliest();
          case SNAPSHOT -> StartPosition.snapshot();
          default -> StartPosition.latest();
        };
    ChangeHandler handler =
        new ChangeHandler() {
          @Override
          public void onChange(ChangeEvent event) {
            event.getChange();
          }

          @Override
          public void onSnapshotRow(int shard, SnapshotRow row) {}
        };
    try (ChangeConsumer consumer =
        ChangeConsumer.newBuilder(client)
            .setShards(List.of(request.getShard()))
            .setStart(start)
            .setFollow(false)
            .start(handler)) {
      consumer.awaitCompletion();
    }
  }

  private void sendThroughGrpc(Message request) {
    MethodDescriptor<Message, Message> descriptor =
        MessageMethods.createDescriptor(findMethod(request));
    ClientCalls.blockingServerStreamingCall(
            client.getChannel(node.getId()), descriptor, CallOptions.DEFAULT, request)
        .forEachRemaining(_ -> {});
  }

  private void sendThroughHttp(Message request) throws IOException, InterruptedException {
    URI base = URI.create("http://" + node.getHttpAddress() + "/v1/");
    HttpRequest.Builder httpRequest =
        request instanceof SubscribeRequest subscription
            ? HttpRequest.newBuilder(
                base.resolve(
                    "shards/"
                        + subscription.getShard()
                        + "/changes?follow=false&from="
                        + getStartName(subscription)))
            : HttpRequest.newBuilder(base.resolve(findMethod(request).name()))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofByteArray(ProtoJson.toBytes(request)));
    int status =
        httpClient.send(httpRequest.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
    if (status != 200) {
      throw new IOException("HTTP status " + status);
    }
  }

  private void sendThroughCli(Message request) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(executable.toString()));
    if (request instanceof SubscribeRequest subscription) {
      Collections.addAll(
          command,
          "stream",
          "--shard",
          Integer.toString(subscription.getShard()),
          "--from",
          getStartName(subscription),
          "--no-follow");
    } else {
      Collections.addAll(command, "call", findMethod(request).name(), "--file", "-");
    }
    Collections.addAll(command, "--format", "json", "--address", node.getGrpcAddress());
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try (OutputStream input = process.getOutputStream()) {
      input.write(ProtoJson.toBytes(request));
    }
    if (process.waitFor() != 0) {
      throw new IOException("exit code " + process.exitValue());
    }
  }

  private static String getStartName(SubscribeRequest request) {
    return request.getFrom().name().toLowerCase(Locale.ROOT);
  }

  private static ApiMethod findMethod(Message request) {
    return ApiMethods.getByRequestType(request.getDescriptorForType());
  }
}
