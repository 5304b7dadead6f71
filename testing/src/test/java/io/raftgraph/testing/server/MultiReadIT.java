package io.raftgraph.testing.server;

import static io.raftgraph.client.Elements.createVertexId;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.BatchCall;
import io.raftgraph.protocol.v1.BatchResult;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.GraphServiceGrpc;
import io.raftgraph.protocol.v1.MultiReadRequest;
import io.raftgraph.protocol.v1.ReadRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.server.json.ProtoJson;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.HttpResult;
import io.raftgraph.testing.process.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends several reads as one request, and selects response fields, through every interface. */
class MultiReadIT {
  private static final String START = "{'label': 'account', 'key': 'a'}";
  private static final String CHECK =
      toJson(
          """
      {'reads': [
        {'traverse': {'start': [%1$s], 'steps': [{}, {}], 'result': 'PATHS'}},
        {'get': {'vertex': %1$s}},
        {'traverse': {'start': [%1$s], 'steps': [{'limit': 0}]}},
        {'find_paths': {'start': %1$s, 'step': {}, 'cycle': true, 'max_hops': 3}},
        {'subgraph': {'start': %1$s, 'step': {}, 'max_hops': 2}},
        {'scan_vertices': {'label': 'account'}}]}
      """);

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static RawGrpcClient grpc;

  @BeforeAll
  static void startNode() {
    cluster = TestCluster.start(directory, options -> options.setNodeCount(1));
    grpc = new RawGrpcClient(cluster.getLauncher().getNode(1).grpcAddress());
    for (String edge : List.of("ab", "bc", "ca")) {
      cluster
          .getClient()
          .write(
              Mutations.putEdge(
                  createVertexId("account", edge.substring(0, 1)),
                  "transfer",
                  createVertexId("account", edge.substring(1)),
                  "",
                  Map.of("amount", 5)));
    }
  }

  @AfterAll
  static void stopNode() {
    grpc.close();
    cluster.close();
  }

  @Test
  void everyInterfaceReturnsWhatTheSingleReadsReturnInOrder() throws Exception {
    List<JsonNode> expected = new ArrayList<>();
    for (JsonNode read : parseJson(CHECK).get("reads")) {
      String method = read.fieldNames().next();
      HttpResult result = cluster.sendPost(1, "/v1/" + method, read.get(method).toString());
      expected.add(
          parseJson(
              result.statusCode() == 200
                  ? "{\"" + method + "\":" + result.body() + "}"
                  : result.body()));
    }
    MultiReadRequest request = parseRequest(CHECK);
    CommandResult command = cluster.runCommand("multi-read", "--format=json", "--json", CHECK);
    BatchResult batchResult =
        RawGrpcClient.sendBatch(
                grpc.openStream(GraphServiceGrpc.getBatchMethod()),
                List.of(BatchCall.newBuilder().setMultiRead(request)))
            .getFirst();

    assertThat(expected)
        .map(result -> result.has("error"))
        .containsExactly(false, false, true, false, false, false);
    assertThat(command.exitCode()).isEqualTo(1);
    assertThat(
            List.of(
                cluster.sendPost(1, "/v1/multi_read", CHECK).body(),
                command.output(),
                ProtoJson.toText(cluster.getClient().multiRead(request)),
                ProtoJson.toText(cluster.getClient().multiReadAsync(request).join()),
                ProtoJson.toText(GraphServiceGrpc.newBlockingStub(grpc.channel).multiRead(request)),
                ProtoJson.toText(batchResult.getMultiRead())))
        .allSatisfy(
            response ->
                assertThat(parseJson(response).get("results")).containsExactlyElementsOf(expected));
  }

  @Test
  void requestThatIsNoValidListOfReadsFailsAsAWhole() {
    ReadRequest get = parseRequest(CHECK).getReads(1);
    Map.of(
            List.<ReadRequest>of(),
            "INVALID_ARGUMENT",
            List.of(get, ReadRequest.getDefaultInstance()),
            "INVALID_ARGUMENT",
            Collections.nCopies(Limits.MAX_READ_COUNT + 1, get),
            "LIMIT_EXCEEDED")
        .forEach(
            (reads, expectedCode) -> {
              MultiReadRequest request = MultiReadRequest.newBuilder().addAllReads(reads).build();
              assertThat(
                      grpc.sendRequest(
                          GraphServiceGrpc.getMultiReadMethod(), request.toByteArray()))
                  .isEqualTo(expectedCode);
              assertThatThrownBy(() -> cluster.getClient().multiRead(request))
                  .hasMessageStartingWith(expectedCode);
            });
  }

  @Test
  void responseFieldsSelectPartsOfEachReadAndKeepTruncation() {
    String request =
        toJson(
            """
        {'reads': [
          {'traverse': {'start': [%1$s], 'steps': [{'direction': 'BOTH', 'limit': 1}], 'result': 'EDGES',
                        'response_fields': ['edges.target.label', 'edges.key', 'edges.properties']}},
          {'traverse': {'start': [%1$s], 'steps': [{}], 'response_fields': ['vertices.key', 'vertices']}},
          {'traverse': {'start': [%1$s], 'steps': [{}], 'response_fields': ['edges.colour']}},
          {'get': {'vertex': %1$s, 'response_fields': ['properties.name']}},
          {'get': {'response_fields': ['properties']}}]}
        """);

    JsonNode results =
        parseJson(cluster.sendPost(1, "/v1/multi_read", request).body()).get("results");
    TraverseResponse edges =
        cluster.getClient().traverse(parseRequest(request).getReads(0).getTraverse());

    assertThat(results.at("/0/traverse/edges"))
        .hasToString(toJson("[{'target':{'label':'account'},'key':'','properties':{'amount':5}}]"));
    assertThat(results.at("/0/traverse/truncated").asBoolean()).isTrue();
    assertThat(results.at("/1/traverse/vertices/0"))
        .hasToString(toJson("{'label':'account','key':'b'}"));
    assertThat(results.at("/1/traverse").has("edges")).isFalse();
    assertThat(results.at("/2/error/message").asText())
        .contains("response_fields[0]", "timestamp_ms");
    assertThat(results.at("/3/error/message").asText()).contains("must end at properties");
    assertThat(results.at("/4/error/code").asText()).isEqualTo("INVALID_ARGUMENT");
    assertThat(edges.getTruncated()).isTrue();
    assertThat(edges.getShardsList()).isEmpty();
    assertThat(edges.getEdgesList())
        .containsExactly(
            Edge.newBuilder()
                .setTarget(createVertexId("account", ""))
                .addProperties(Elements.createProperty("amount", 5))
                .build());
  }

  private static String toJson(String template) {
    return template.formatted(START).replace('\'', '"');
  }

  private static MultiReadRequest parseRequest(String json) {
    return ProtoJson.parse(json.getBytes(UTF_8), MultiReadRequest.newBuilder()).build();
  }

  /** Replaces the applied indexes, which advance without a write. */
  private static JsonNode parseJson(String json) {
    return new HttpResult(200, json.replaceAll("(\"applied_index\":)\\d+", "$1 0")).parseJson();
  }
}
