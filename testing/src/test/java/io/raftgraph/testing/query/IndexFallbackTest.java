package io.raftgraph.testing.query;

import static io.raftgraph.testing.query.TestRequests.createAccount;
import static io.raftgraph.testing.query.TestRequests.parseJson;
import static io.raftgraph.testing.query.TestRequests.parseTraversal;
import static io.raftgraph.testing.simulation.IndexedCluster.INDEX_NODE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.FindPathsResponse;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.QueryProfile;
import io.raftgraph.protocol.v1.RoutingRequest;
import io.raftgraph.protocol.v1.RoutingResponse;
import io.raftgraph.protocol.v1.ShardRead;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.simulation.BlockingCluster;
import io.raftgraph.testing.simulation.IndexedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks which reads the traversal index answers, and what becomes of the others. */
final class IndexFallbackTest {
  private static final String TRANSFER = "{'labels': ['transfer']}";
  private static final String TWO_HOPS = "'steps': [" + TRANSFER + ", " + TRANSFER + "]";
  private static final Duration ONE_WAY_DELAY = Duration.ofMillis(40);

  @AutoClose private final IndexedCluster indexed = new IndexedCluster(Map.of());
  private final BlockingCluster cluster = indexed.cluster;

  @BeforeEach
  void createGraph() {
    cluster.write(
        List.of(
            createTransfer(0, 1),
            createTransfer(1, 2),
            Mutations.putVertex(createAccount(2), Map.of("amount", 7L, "name", "Ada"))));
    indexed.applySchema(IndexSchemas.PARTIAL);
    indexed.awaitReady();
  }

  @Test
  void coveredTraversalSendsNoMessageToAShard() {
    TraverseResponse response = traverse(INDEX_NODE, TWO_HOPS + ", 'profile': true");
    assertThat(response.getAnsweredByIndex()).isTrue();
    assertThat(listKeys(response)).containsExactly("2");
    assertThat(response.getShardsList())
        .map(ShardRead::getShard)
        .containsOnly(getShard(0), getShard(1));
    assertThat(listMessageCounts(response)).containsExactly(0L, 0L);
    assertThat(indexed.getQueryCount("answers")).isEqualTo(1);
  }

  @Test
  void shardsContinueAtTheFirstUncoveredStep() {
    TraverseResponse response =
        traverse(INDEX_NODE, "'steps': [" + TRANSFER + ", {}], 'profile': true");
    assertThat(response.hasAnsweredByIndex()).isFalse();
    assertThat(listKeys(response)).containsExactly("2");
    assertThat(listMessageCounts(response)).containsExactly(0L, 1L);
    assertThat(indexed.getQueryCount("partial.answers")).isEqualTo(1);
  }

  @Test
  void propertyThatTheIndexLacksComesFromTheShards() {
    TraverseResponse response = traverse(INDEX_NODE, TWO_HOPS + ", 'vertex_properties': ['name']");
    assertThat(response.getVertices(0).getProperties().getProperties(0).getStringValue())
        .isEqualTo("Ada");
    assertThat(indexed.getQueryCount("partial.answers")).isEqualTo(1);
  }

  @Test
  void readOfAHubGoesToTheShardsUnlessItHasALimit() {
    for (int batch = 1; batch <= 20; batch++) {
      cluster.write(
          IntStream.range(500 * batch, 500 * (batch + 1))
              .mapToObj(target -> createTransfer(0, target))
              .toList());
    }
    String fields = "'result': 'AGGREGATES', 'aggregates': {'sum': ['amount']}, 'steps': [%s]";
    TraverseResponse all = traverse(INDEX_NODE, fields.formatted(TRANSFER));
    assertThat(all.getAggregates().getCountEdges()).isEqualTo(10_001);
    assertThat(indexed.getQueryCount("fallbacks", "reason", "too_large")).isEqualTo(1);
    TraverseResponse newest =
        traverse(INDEX_NODE, fields.formatted("{'labels': ['transfer'], 'limit': 500}"));
    assertThat(newest.getAnsweredByIndex()).isTrue();
    assertThat(newest.getAggregates().getCountEdges()).isEqualTo(500);
  }

  @Test
  void cycleSearchWithoutWholeEdgesUsesTheShardsOnlyIfItFindsACycle() {
    FindPathsRequest search =
        parseJson(
                "{'start': @, 'step': " + TRANSFER + ", 'cycle': true, 'max_hops': 3}",
                FindPathsRequest.newBuilder())
            .build();
    assertThat(cluster.call(INDEX_NODE, search, FindPathsResponse.parser()).getAnsweredByIndex())
        .isTrue();
    cluster.write(List.of(createTransfer(2, 0)));
    FindPathsResponse response = cluster.call(INDEX_NODE, search, FindPathsResponse.parser());
    assertThat(response.hasAnsweredByIndex()).isFalse();
    assertThat(response.getPaths(0).getEdgesList())
        .hasSize(3)
        .allMatch(edge -> edge.getVersion() > 0);
  }

  @Test
  void omittedEdgesCountTowardMaxDegree() {
    indexed.applySchema(IndexSchemas.NEWEST);
    cluster.write(IntStream.rangeClosed(2, 6).mapToObj(key -> createTransfer(0, key)).toList());
    String fields = "'steps': [{'labels': ['transfer'], 'limit': 1, 'max_degree': %d%s}]";

    TraverseResponse skipped = traverse(INDEX_NODE, fields.formatted(5, ""));
    assertThat(skipped.getAnsweredByIndex()).isTrue();
    assertThat(listKeys(skipped)).isEmpty();
    assertThat(listKeys(traverse(INDEX_NODE, fields.formatted(6, "")))).containsExactly("6");
    // Only the shards can count the 5 edges of this window, of which the index stores 3.
    assertThat(listKeys(traverse(INDEX_NODE, fields.formatted(4, ", 'from_ms': 2")))).isEmpty();
    assertThat(indexed.getQueryCount("fallbacks", "reason", "older_edges")).isEqualTo(1);
  }

  @Test
  void cachedPlanUsesTheWindowOfEachRequest() {
    String fields = "'steps': [{'labels': ['transfer'], 'from_ms': %d}]";
    assertThat(listKeys(traverse(INDEX_NODE, fields.formatted(1)))).containsExactly("1");
    assertThat(listKeys(traverse(INDEX_NODE, fields.formatted(2)))).isEmpty();
    assertThat(indexed.getQueryCount("answers")).isEqualTo(2);
  }

  @Test
  void cachedPlanFollowsAChangeOfTheDeclaration() {
    String fields = "'result': 'EDGES', 'steps': [" + TRANSFER + "]";
    assertThat(traverse(INDEX_NODE, fields).getAnsweredByIndex()).isFalse();
    indexed.applySchema(IndexSchemas.COMPLETE);
    indexed.awaitReady();
    assertThat(traverse(INDEX_NODE, fields).getAnsweredByIndex()).isTrue();
  }

  @Test
  void isolatedIndexNodeDoesNotAnswerFromItsOldState() {
    cluster.isolateNode(INDEX_NODE);
    var _ =
        cluster.call(
            1,
            WriteRequest.newBuilder().addMutations(createTransfer(1, 3)).build(),
            WriteResponse.parser());
    assertThatThrownBy(() -> traverse(INDEX_NODE, TWO_HOPS + ", 'timeout_ms': 300"))
        .isInstanceOf(RaftGraphException.class);
    assertThat(indexed.getQueryCount("fallbacks", "reason", "lagging")).isEqualTo(1);
  }

  @Test
  void laggingIndexSendsABoundedNumberOfReadsToTheShards() {
    cluster.isolateNode(INDEX_NODE);
    List<CompletableFuture<byte[]>> responses = sendReads(INDEX_NODE, 500);
    cluster.runFor(Duration.ofMillis(400));

    double fallbackCount = indexed.getQueryCount("fallbacks", "reason", "lagging");
    assertThat(fallbackCount).isBetween(32.0, 128.0);
    // Each slot is reused after 200 ms, and the other reads are refused after a second.
    cluster.runFor(Duration.ofMillis(700));
    fallbackCount = indexed.getQueryCount("fallbacks", "reason", "lagging");
    assertThat(fallbackCount).isBetween(128.0, 320.0);
    assertThat(responses)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .hasSize(responses.size() - (int) fallbackCount)
        .map(response -> ((RaftGraphException) response.exceptionNow()).getDetail().getCode())
        .containsOnly(ErrorCode.OVERLOADED);

    cluster.healNetwork();
    cluster.runUntil(() -> responses.stream().allMatch(CompletableFuture::isDone));
    indexed.awaitReady();
    cluster.isolateNode(INDEX_NODE);
    var _ = cluster.send(INDEX_NODE, parseTraversal(TWO_HOPS));
    cluster.runFor(Duration.ofMillis(400));
    assertThat(indexed.getQueryCount("fallbacks", "reason", "lagging"))
        .isEqualTo(fallbackCount + 1);
  }

  @Test
  void readsReturnToAnIndexThatCatchesUpWithinASecond() {
    cluster.setNetworkDelay(INDEX_NODE, Duration.ofMillis(200));
    List<CompletableFuture<byte[]>> responses = sendReads(INDEX_NODE, 1000);
    cluster.runUntil(() -> responses.stream().allMatch(CompletableFuture::isDone));

    assertThat(responses).noneMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(indexed.getQueryCount("answers")).isGreaterThan(800);
  }

  @Test
  void readWaitsForTheRoundTripOfASlowLinkThatTheShardsWouldNeedToo() {
    cluster.setNetworkDelay(INDEX_NODE, Duration.ofMillis(120));
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(traverse(INDEX_NODE, TWO_HOPS + ", 'timeout_ms': 1000").getAnsweredByIndex())
        .isTrue();
  }

  @Test
  void readsWithoutAReadyIndexRunOnTheShardsInAWindow() {
    cluster.crashNode(INDEX_NODE, Duration.ofMinutes(1));
    cluster.runFor(Duration.ofSeconds(2));
    cluster.pauseNode(2, Duration.ofSeconds(3));
    cluster.pauseNode(3, Duration.ofSeconds(3));
    List<CompletableFuture<byte[]>> responses = sendReads(1, 1000);
    cluster.runFor(Duration.ofMillis(1100));

    assertThat(countRefusals(responses)).isBetween(400L, 900L);
  }

  @Test
  void windowGrowsOnADistantNetworkWithoutQueueing() {
    IntStream.rangeClosed(1, 3).forEach(node -> cluster.setNetworkDelay(node, ONE_WAY_DELAY));
    IntStream.rangeClosed(1, 3).forEach(cluster::resetConnections);
    assertThat(countRefusalsWithoutIndex()).isZero();
  }

  @Test
  void windowStaysSmallWhileMessagesQueue() {
    IntStream.rangeClosed(1, 3).forEach(node -> cluster.setNetworkDelay(node, ONE_WAY_DELAY));
    assertThat(countRefusalsWithoutIndex()).isPositive();
  }

  @Test
  void windowShrinksForOneCongestedNodeOnlyIfAMajorityNeedsIt() {
    cluster.setNetworkDelay(2, Duration.ofMillis(15));
    IntStream.of(1, 3).forEach(node -> cluster.setNetworkDelay(node, Duration.ofMillis(10)));
    IntStream.rangeClosed(1, 3).forEach(cluster::resetConnections);
    cluster.runFor(Duration.ofSeconds(2));
    cluster.setNetworkDelay(2, Duration.ofMillis(80));
    assertThat(countRefusalsWithoutIndex()).isZero();

    cluster.crashNode(3, Duration.ofMinutes(1));
    assertThat(countRefusalsWithoutIndex()).isGreaterThan(1920);
  }

  @Test
  void indexNodeWithASlowLinkIsNotAdvertised() {
    cluster.setNetworkDelay(INDEX_NODE, Duration.ofMillis(300));
    cluster.runUntil(() -> !listReadyIndexNodes().contains(INDEX_NODE));
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(listReadyIndexNodes()).isEmpty();
    indexed.awaitReady();

    cluster.setNetworkDelay(INDEX_NODE, Duration.ZERO);
    cluster.runUntil(() -> listReadyIndexNodes().contains(INDEX_NODE));
  }

  @Test
  void nodeWithoutAnIndexForwardsOnlyReadsOfSeveralVertices() {
    cluster.runFor(Duration.ofMillis(200));
    assertThat(traverse(1, TWO_HOPS).getAnsweredByIndex()).isTrue();
    assertThat(traverse(1, "'steps': [" + TRANSFER + "]").getAnsweredByIndex()).isFalse();
  }

  @Test
  void forwardedReadRunsOnTheShardsIfTheIndexNodeIsSilent() {
    cluster.runFor(Duration.ofMillis(200));
    assertThat(traverse(1, TWO_HOPS).getAnsweredByIndex()).isTrue();
    cluster.pauseNode(INDEX_NODE, Duration.ofSeconds(5));
    TraverseResponse response = traverse(1, TWO_HOPS + ", 'timeout_ms': 100");
    assertThat(response.getAnsweredByIndex()).isFalse();
    assertThat(listKeys(response)).containsExactly("2");
  }

  private List<CompletableFuture<byte[]>> sendReads(int node, int readCount) {
    return Stream.generate(() -> cluster.send(node, parseTraversal(TWO_HOPS)))
        .limit(readCount)
        .toList();
  }

  /** Sends 2,000 reads a second to node 1 for 6 s, and counts the refusals of the last second. */
  private long countRefusalsWithoutIndex() {
    cluster.crashNode(INDEX_NODE, Duration.ofMinutes(1));
    cluster.runFor(Duration.ofSeconds(5));
    List<CompletableFuture<byte[]>> responses = new ArrayList<>();
    for (int step = 0; step < 600; step++) {
      responses.addAll(sendReads(1, 20));
      cluster.runFor(Duration.ofMillis(10));
    }
    cluster.runUntil(() -> responses.stream().allMatch(CompletableFuture::isDone));
    return countRefusals(responses.subList(10_000, 12_000));
  }

  private static long countRefusals(List<CompletableFuture<byte[]>> responses) {
    return responses.stream()
        .filter(CompletableFuture::isCompletedExceptionally)
        .map(response -> ((RaftGraphException) response.exceptionNow()).getDetail().getCode())
        .filter(ErrorCode.OVERLOADED::equals)
        .count();
  }

  private List<Integer> listReadyIndexNodes() {
    return cluster
        .call(1, RoutingRequest.getDefaultInstance(), RoutingResponse.parser())
        .getReadyIndexNodesList();
  }

  private TraverseResponse traverse(int node, String fields) {
    return cluster.call(node, parseTraversal(fields), TraverseResponse.parser());
  }

  private static Mutation createTransfer(int source, int target) {
    PutEdge.Builder put =
        PutEdge.newBuilder()
            .setSource(createAccount(source))
            .setLabel("transfer")
            .setTarget(createAccount(target))
            .setTimestampMs(target)
            .addProperties(Elements.createProperty("amount", 1L));
    return Mutation.newBuilder().setPutEdge(put).build();
  }

  private static int getShard(int account) {
    return ShardRouting.getShard(createAccount(account), BlockingCluster.SHARD_COUNT);
  }

  private static List<String> listKeys(TraverseResponse response) {
    return response.getVerticesList().stream().map(Vertex::getKey).toList();
  }

  private static List<Long> listMessageCounts(TraverseResponse response) {
    return response.getProfile().getStepsList().stream()
        .map(QueryProfile.StepProfile::getMessages)
        .toList();
  }
}
