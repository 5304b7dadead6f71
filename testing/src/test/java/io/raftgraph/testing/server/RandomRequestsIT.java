package io.raftgraph.testing.server;

import static io.raftgraph.client.Elements.createVertexId;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.AccessRole;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.GraphServiceGrpc;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.server.api.ApiMethod;
import io.raftgraph.server.api.ApiMethods;
import io.raftgraph.server.api.MessageMethods;
import io.raftgraph.server.json.ProtoJson;
import io.raftgraph.testing.process.HttpResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends random requests of every method to real processes. The system properties {@code seed} and
 * {@code rounds} select another or a longer run.
 */
class RandomRequestsIT {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int ROUND_COUNT = Integer.getInteger("rounds", 30);
  private static final int GRAPH_REQUESTS_PER_ROUND = 50;
  private static final int REQUESTS_PER_FIELD = 8;
  private static final int OTHER_REQUESTS_PER_ROUND = 4;

  /** A round's outcomes are awaited this many rounds later, because some requests never end. */
  private static final int MAX_OPEN_ROUND_COUNT = 4;

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
  private static final String OK = "OK";

  /** {@code response} is empty unless the request succeeded through gRPC. */
  private record Outcome(ApiMethod method, Message request, String status, Message response) {}

  private final SplittableRandom random = new SplittableRandom(SEED);
  private final List<RawGrpcClient> connections = new ArrayList<>();
  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Map<String, Integer> successCounts = new TreeMap<>();
  private final Map<String, String> requestsByInternalError = new TreeMap<>();
  private ServerSocket silentPeer;
  private TestCluster cluster;
  private RequestGenerator generator;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    silentPeer = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    generator = new RequestGenerator(random, "127.0.0.1:" + silentPeer.getLocalPort());
    cluster = TestCluster.start(directory);
    for (String address : cluster.getLauncher().getGrpcAddresses()) {
      connections.add(new RawGrpcClient(address));
    }
  }

  @AfterEach
  void stopCluster() throws IOException {
    connections.forEach(RawGrpcClient::close);
    httpClient.shutdownNow();
    cluster.close();
    silentPeer.close();
  }

  @Test
  void noRequestEndsAProcessOrGetsAnInternalError() throws IOException {
    writeInitialGraph();
    ArrayDeque<List<CompletableFuture<Outcome>>> openRounds = new ArrayDeque<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      // Administrative requests can delete all edges, or make shards unavailable.
      openRounds.add(sendRound(/* includeAdmin= */ round >= ROUND_COUNT / 2));
      if (openRounds.size() == MAX_OPEN_ROUND_COUNT) {
        recordOutcomes(openRounds.remove());
      }
    }
    openRounds.forEach(this::recordOutcomes);

    System.out.println("seed " + SEED + ": accepted requests " + successCounts);
    for (int nodeId : cluster.getLauncher().getNodeIds()) {
      assertThat(Files.readAllLines(cluster.getLauncher().getLogFile(nodeId)))
          .as(
              "errors in the log of node %d; seed %d; requests %s",
              nodeId, SEED, requestsByInternalError)
          .filteredOn(line -> line.contains(" ERROR ") || line.startsWith("\tat io.raftgraph"))
          .isEmpty();
      assertThat(cluster.sendGet(nodeId, "/health/live").statusCode()).isEqualTo(200);
    }
    assertThat(requestsByInternalError).as("seed %d", SEED).isEmpty();
    assertThat(successCounts.keySet())
        .containsAll(
            ApiMethods.ALL.stream()
                .filter(RandomRequestsIT::isGraphMethod)
                .map(ApiMethod::name)
                .toList());
  }

  private void writeInitialGraph() {
    for (int index = 0; index < 200; index++) {
      List<String> names = random.ints(7, 'a', 'd').mapToObj(Character::toString).toList();
      VertexId source = createVertexId(names.get(0), names.get(1));
      Map<String, Object> properties = Map.of(names.get(2), random.nextInt(5));
      WriteRequest request =
          Mutations.createRequest(
              Mutations.putVertex(source, properties),
              Mutations.putEdge(
                  source,
                  names.get(3),
                  createVertexId(names.get(4), names.get(5)),
                  names.get(6),
                  properties));
      generator.recordSuccess(request, cluster.getClient().write(request));
    }
    // Paging needs a combination of five fields, which mutations rarely reach.
    TraverseRequest page =
        TraverseRequest.newBuilder()
            .addStart(createVertexId("a", "a"))
            .addSteps(Step.getDefaultInstance())
            .setResult(TraverseRequest.Result.EDGES)
            .setPageSize(2)
            .build();
    generator.recordSuccess(page, cluster.getClient().traverse(page));
  }

  private List<CompletableFuture<Outcome>> sendRound(boolean includeAdmin) {
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (ApiMethod method : ApiMethods.ALL) {
      if (method.role() == AccessRole.ROLE_ADMIN && !includeAdmin) {
        continue;
      }
      for (int count =
              isGraphMethod(method)
                  ? Math.max(
                      GRAPH_REQUESTS_PER_ROUND,
                      REQUESTS_PER_FIELD
                          * method.requestPrototype().getDescriptorForType().getFields().size())
                  : OTHER_REQUESTS_PER_ROUND;
          count > 0;
          count--) {
        Message request = generator.generateRequest(method.requestPrototype());
        int nodeIndex = random.nextInt(connections.size());
        outcomes.add(
            method.isUnary() && random.nextInt(5) == 0
                ? sendHttp(nodeIndex + 1, method, request)
                : sendGrpc(connections.get(nodeIndex), method, request));
      }
    }
    return outcomes;
  }

  private void recordOutcomes(List<CompletableFuture<Outcome>> round) {
    for (CompletableFuture<Outcome> future : round) {
      Outcome outcome = future.join();
      // Batches, multi-reads and streams report errors inside their responses.
      String status =
          outcome.status().equals(OK)
              ? findNestedErrors(outcome.response()).collect(Collectors.joining(" ", OK, ""))
              : outcome.status();
      if (status.equals(OK)) {
        successCounts.merge(outcome.method().name(), 1, Integer::sum);
        generator.recordSuccess(outcome.request(), outcome.response());
      } else if (status.contains("INTERNAL") || status.equals("gRPC UNKNOWN")) {
        requestsByInternalError.put(
            outcome.method().name() + ": " + status, outcome.request().toString());
      }
    }
  }

  private static Stream<String> findNestedErrors(Object value) {
    return switch (value) {
      case ErrorDetail error -> Stream.of(error.getCode().name());
      case Message message ->
          message.getAllFields().values().stream().flatMap(RandomRequestsIT::findNestedErrors);
      case List<?> elements -> elements.stream().flatMap(RandomRequestsIT::findNestedErrors);
      default -> Stream.empty();
    };
  }

  /** Sends one request on a call of any kind, and merges its responses. */
  private static CompletableFuture<Outcome> sendGrpc(
      RawGrpcClient connection, ApiMethod method, Message request) {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    Message.Builder responses = method.responsePrototype().newBuilderForType();
    ClientCall<Message, Message> call =
        connection.channel.newCall(
            MessageMethods.createDescriptor(method),
            CallOptions.DEFAULT.withDeadlineAfter(REQUEST_TIMEOUT));
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(Message response) {
            responses.mergeFrom(response);
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            outcome.complete(
                new Outcome(
                    method,
                    request,
                    status.isOk() ? OK : RawGrpcClient.getErrorCode(status.asException(trailers)),
                    responses.build()));
          }
        },
        new Metadata());
    call.request(Integer.MAX_VALUE);
    call.sendMessage(request);
    call.halfClose();
    return outcome;
  }

  private CompletableFuture<Outcome> sendHttp(int nodeId, ApiMethod method, Message request) {
    HttpRequest httpRequest =
        HttpRequest.newBuilder(cluster.getHttpUri(nodeId, "/v1/" + method.name()))
            .timeout(REQUEST_TIMEOUT)
            .POST(HttpRequest.BodyPublishers.ofByteArray(ProtoJson.toBytes(request)))
            .build();
    return httpClient
        .sendAsync(httpRequest, HttpResponse.BodyHandlers.ofString())
        .handle(
            (response, failure) -> {
              String status =
                  failure != null
                      ? failure.toString()
                      : OK
                          + new HttpResult(response.statusCode(), response.body())
                              .parseJson().findValues("error").stream()
                                  .map(error -> error.path("code").asText())
                                  .collect(Collectors.joining(" "));
              return new Outcome(method, request, status, method.responsePrototype());
            });
  }

  private static boolean isGraphMethod(ApiMethod method) {
    return GraphServiceGrpc.SERVICE_NAME.equals(method.grpcMethod().getServiceName());
  }
}
