package io.raftgraph.testing.write;

import static io.raftgraph.testing.write.GraphFixture.createAccount;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.Bookmark;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.server.json.ProtoJson;
import io.raftgraph.testing.process.HttpResult;
import io.raftgraph.testing.process.TestCluster;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The documented behaviour of write requests in a healthy cluster. */
class WriteIT extends SharedClusterBase {

  @Test
  void repeatedRequestTakesEffectOnceAndAnotherBodyIsRefused() {
    VertexId account = createAccount("repeated");
    String put = formatPut(account, "'increments': {'count': 1}");

    JsonNode first = sendWrite("'request_id': 'r1',", put).parseJson();
    JsonNode second = sendWrite("'request_id': 'r1', 'timeout_ms': 9000,", put).parseJson();

    assertThat(first.path("duplicate").asBoolean()).isFalse();
    assertThat(second.path("duplicate").asBoolean()).isTrue();
    assertThat(second.get("results")).isEqualTo(first.get("results"));
    assertThat(sendWrite("'request_id': 'r1',", put.replace("1", "2")).getErrorCode())
        .isEqualTo("REQUEST_ID_REUSED");
    assertThat(Elements.toMap(cluster.getClient().get(account).getPropertiesList()))
        .isEqualTo(Map.of("count", 1L));
  }

  @Test
  void failedConditionStaysFailedForItsRequestId() {
    VertexId account = createAccount("conditional");
    String create = formatPut(account, "'expected_version': 0");
    cluster.getClient().write(Mutations.putVertex(account, Map.of()));

    assertThat(sendWrite("'request_id': 'r2',", create).getErrorCode())
        .isEqualTo("CONDITION_FAILED");
    cluster.getClient().write(Mutations.deleteVertex(account));

    assertThat(sendWrite("'request_id': 'r2',", create).getErrorCode())
        .isEqualTo("CONDITION_FAILED");
    assertThat(sendWrite("", create).parseJson().at("/results/0/outcome").asText())
        .isEqualTo("CREATED");
  }

  @Test
  void conditionAcrossShardsNeedsAllowPartialAndReportsEachOutcome() {
    VertexId applied = graph.findAccount("partial", 0);
    VertexId rolledBack = graph.findAccount("partial", 1);
    String[] puts = {
      formatPut(applied, "'replace': true"),
      formatPut(rolledBack, "'replace': true"),
      formatPut(graph.findAccount("failing", 1), "'expected_version': 999999")
    };

    assertThat(sendWrite("", puts).getErrorCode()).isEqualTo("INVALID_ARGUMENT");
    JsonNode error = sendWrite("'allow_partial': true,", puts).parseJson().get("error");

    assertThat(error.get("code").asText()).isEqualTo("PARTIALLY_APPLIED");
    assertThat(error.get("message").asText()).contains("CONDITION_FAILED: mutations[2]");
    assertThat(error.findValuesAsText("outcome")).containsExactly("CREATED", "FAILED", "FAILED");
    assertThat(cluster.getClient().get(rolledBack).getFound()).isFalse();
  }

  @Test
  void invalidRequestWritesNothing() {
    VertexId account = createAccount("unwritten");
    String put = formatPut(account, "'replace': true");
    String delete = "{'delete_vertex': {'vertex': {'label': 'account', 'key': 'unwritten'}}}";

    assertThat(sendWrite("").getErrorCode()).isEqualTo("INVALID_ARGUMENT");
    assertThat(sendWrite("", delete, put).getErrorCode()).isEqualTo("INVALID_ARGUMENT");
    assertThat(sendWrite("", put, put.replace("unwritten", "k".repeat(1025))).getErrorCode())
        .isEqualTo("LIMIT_EXCEEDED");
    assertThat(
            sendWrite("", Collections.nCopies(10_001, put).toArray(String[]::new)).getErrorCode())
        .isEqualTo("LIMIT_EXCEEDED");
    assertThat(sendWrite("'first_attempt_time_ms': 1000,", put).getErrorCode())
        .isEqualTo("OUTCOME_UNKNOWN");
    assertThat(cluster.getClient().get(account).getFound()).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void waitForSourceCoversTheOutHalfAndTheInHalfFollows(ClientInterface clientInterface) {
    VertexId source = graph.findAccount("source-" + clientInterface, 0);
    VertexId target = graph.findAccount("source-" + clientInterface, 1);
    WriteRequest request =
        WriteRequest.newBuilder()
            .addMutations(Mutations.putEdge(source, "paid", target, "", Map.of()))
            .setWaitFor(WriteRequest.WaitFor.SOURCE)
            .build();

    WriteResponse response = (WriteResponse) clientInterface.sendRequest(cluster, request);

    assertThat(response.getResults(0).getOutcome()).isEqualTo(MutationResult.Outcome.CREATED);
    assertThat(cluster.getClient().get(source).getFound()).isTrue();
    await().until(() -> cluster.getClient().get(target).getFound());
  }

  @Test
  void bookmarkShowsTheInHalfOnEveryReplica() {
    VertexId source = graph.findAccount("bookmark", 0);
    VertexId target = graph.findAccount("bookmark", 1);
    for (int edgeCount = 1; edgeCount <= 30; edgeCount++) {
      String bookmark =
          cluster
              .getClient()
              .write(Mutations.putEdge(source, "paid", target, "k" + edgeCount, Map.of()))
              .getBookmark();
      GetRequest read =
          GetRequest.newBuilder()
              .setVertex(target)
              .setIncludeDegrees(true)
              .setConsistency(Consistency.FOLLOWER)
              .setBookmark(bookmark)
              .build();

      JsonNode response =
          cluster.sendPost(1 + edgeCount % 3, "/v1/get", ProtoJson.toText(read)).parseJson();

      assertThat(Bookmark.decode(bookmark).indexByShard()).containsOnlyKeys(0, 1);
      assertThat(response.at("/degrees/0/count").asInt()).isEqualTo(edgeCount);
    }
  }

  /** meteor/meteor#14763. */
  @Test
  void updateOfTheLargestEdgeIsStreamedWithBothImagesFromBothShards() {
    String label = "l".repeat(Limits.MAX_LABEL_BYTES);
    String prefix = "v".repeat(Limits.MAX_KEY_BYTES - 2);
    for (String filler : List.of("a", "b")) {
      Map<String, String> properties = Map.of("p", filler.repeat(Limits.MAX_PROPERTIES_BYTES - 11));
      cluster
          .getClient()
          .write(
              Mutations.putEdge(
                  graph.findAccount(prefix, 0),
                  label,
                  graph.findAccount(prefix, 1),
                  "k".repeat(Limits.MAX_KEY_BYTES),
                  properties));
    }

    assertThat(
            graph.readChanges(
                change -> change.getEdge().getLabel().equals(label) && change.hasBefore()))
        .map(
            change ->
                change.getBefore().getSerializedSize() + change.getAfter().getSerializedSize())
        .containsExactly(2 * Limits.MAX_PROPERTIES_BYTES, 2 * Limits.MAX_PROPERTIES_BYTES);
  }

  @Test
  void nodeAtItsMemoryLimitServesDeletesAndAcceptsPutsAgainAfterReclaiming(
      @TempDir Path directory) {
    try (TestCluster small =
        TestCluster.start(
            directory,
            options ->
                options
                    .setNodeCount(1)
                    .setRackCount(1)
                    .setReplicaCount(1)
                    .setShardCount(1)
                    .putSetting("memory.limit", "48KiB")
                    .putSetting("write.deduplication.window", "5s"))) {
      // The first block of outcomes and the delta each exceed the limit alone.
      VertexId account = createAccount("large");
      small.getClient().write(Mutations.putVertex(account, Map.of("p", "x".repeat(512 << 10))));
      String request = formatRequest("", formatPut(createAccount("other"), "'replace': true"));

      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> small.sendPost(1, "/v1/write", request).body().contains("STORAGE_FULL"));
      small.getClient().write(Mutations.deleteVertex(account));

      assertThat(small.getClient().get(account).getFound()).isFalse();
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> small.sendPost(1, "/v1/write", request).statusCode() == 200);
    }
  }

  private static String formatPut(VertexId account, String options) {
    return "{'put_vertex': {'vertex': %s, %s}}".formatted(ProtoJson.toText(account), options);
  }

  private static String formatRequest(String options, String... mutations) {
    return "{%s 'mutations': [%s]}"
        .formatted(options, String.join(",", mutations))
        .replace('\'', '"');
  }

  private static HttpResult sendWrite(String options, String... mutations) {
    return cluster.sendPost(1, "/v1/write", formatRequest(options, mutations));
  }
}
