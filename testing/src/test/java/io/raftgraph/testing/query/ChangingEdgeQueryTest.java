package io.raftgraph.testing.query;

import static io.raftgraph.testing.query.TestRequests.createAccount;
import static io.raftgraph.testing.query.TestRequests.parseJson;
import static io.raftgraph.testing.query.TestRequests.parseTraversal;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.FindPathsResponse;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads a vertex's edges while they are written. */
final class ChangingEdgeQueryTest {
  private static final VertexId START = createAccount(0);

  @AutoClose
  private final BlockingCluster cluster = new BlockingCluster(1, Map.of("query.slice_edges", "64"));

  @Test
  void edgeWhoseTimestampRisesIsNoCycle() throws Exception {
    FindPathsRequest search =
        parseJson(
                "{'start': @, 'cycle': true, 'max_hops': 3, 'rising_timestamps': true,"
                    + " 'step': {'direction': 'BOTH'}}",
                FindPathsRequest.newBuilder())
            .build();
    IntFunction<List<Mutation>> createWrite =
        round ->
            IntStream.rangeClosed(1, 5)
                .mapToObj(
                    payer ->
                        Mutations.putEdge(createAccount(payer), "paid", START, "", round, Map.of()))
                .toList();
    for (byte[] response : readDuringWrites(search, createWrite)) {
      assertThat(FindPathsResponse.parseFrom(response).getPathsList()).isEmpty();
    }
  }

  /** The larger count makes the shard suspend both scans. */
  @ParameterizedTest
  @ValueSource(ints = {10, 300})
  void minShareComparesEdgesWithTheirOwnTotal(int edgeCount) throws Exception {
    TraverseRequest traversal =
        parseTraversal(
            "'result': 'EDGES', 'steps': [{'min_share':"
                + " {'property': 'amount', 'fraction': 0.8, 'of': {'labels': ['paid']}}}]");
    IntFunction<List<Mutation>> createWrite =
        round ->
            IntStream.rangeClosed(1, edgeCount)
                .mapToObj(payee -> createPayment(payee, round, round % 2 == 0 ? 1 : 1_000_000))
                .toList();
    for (byte[] response : readDuringWrites(traversal, createWrite)) {
      assertThat(TraverseResponse.parseFrom(response).getEdgesList()).isEmpty();
    }
    cluster.write(List.of(createPayment(1, 0, 1_000_000_000_000L)));
    assertThat(cluster.traverse(traversal).getEdgesList()).hasSize(1);
  }

  /** The hops read the leader until it is cut off, and then a follower that lacks the write. */
  @Test
  void laterHopSeesNoOlderVersionThanAnEarlierHop() throws Exception {
    cluster.write(List.of(createPayment(0, 1, 0)));
    cluster.runFor(Duration.ofSeconds(3));
    int shard = ShardRouting.getShard(START, BlockingCluster.SHARD_COUNT);
    int leaderId = cluster.findLeader(shard).orElseThrow();
    int followerId = leaderId % BlockingCluster.NODE_COUNT + 1;
    cluster.stallWalSyncs(followerId, true);
    CompletableFuture<byte[]> read =
        cluster.send(
            followerId,
            parseTraversal("'result': 'PATHS', 'steps': [" + "{}, ".repeat(60) + "{}]"));
    cluster.runFor(Duration.ofMillis(2));
    cluster.call(leaderId, Mutations.createRequest(createPayment(0, 1, 1)), WriteResponse.parser());
    cluster.runFor(Duration.ofMillis(2));
    assertThat(read).isNotDone();
    cluster.isolateNode(leaderId);
    cluster.runFor(Duration.ofMillis(500));
    cluster.stallWalSyncs(followerId, false);
    cluster.runUntil(read::isDone);
    List<Edge> edges = TraverseResponse.parseFrom(read.get()).getPaths(0).getEdgesList();
    assertThat(edges).map(Edge::getVersion).isSorted();
    assertThat(edges.getLast().getVersion()).isGreaterThan(edges.getFirst().getVersion());
  }

  /** The first page has the payment at time 40, and the others follow at 30, 20 and 10. */
  @ParameterizedTest
  @CsvSource({
    "LEADER, 1, 50, true",
    "LEADER, 4, 5, true",
    "FOLLOWER, 1, 50, true",
    "LEADER, 1, 35, false",
    "LEADER, 1, 10, false",
    "LEADER, 5, 50, false",
    "FOLLOWER, 1, 35, false"
  })
  void pagesReportAnEdgeThatCrossesTheirPosition(
      String consistency, int payee, long newTimestampMs, boolean isListChanged) {
    cluster.write(
        IntStream.rangeClosed(1, 4)
            .mapToObj(index -> createPayment(index, 10L * index, 1))
            .toList());
    cluster.runFor(Duration.ofSeconds(1));
    TraverseRequest request =
        parseTraversal(
            "'result': 'EDGES', 'steps': [{'labels': ['paid']}], 'page_size': 1, 'consistency': '%s'"
                .formatted(consistency));
    TraverseResponse page = cluster.traverse(request);
    cluster.write(List.of(createPayment(payee, newTimestampMs, 2)));
    cluster.runFor(Duration.ofSeconds(1));

    List<Edge> edges = new ArrayList<>(page.getEdgesList());
    while (page.hasNextPageToken()) {
      page = cluster.traverse(request.toBuilder().setPageToken(page.getNextPageToken()).build());
      assertThat(page.getListChanged()).isEqualTo(isListChanged);
      assertThat(page.getTruncated()).isEqualTo(isListChanged);
      edges.addAll(page.getEdgesList());
    }
    assertThat(edges.size() != 4).isEqualTo(isListChanged);
  }

  /** The first page has the payment at time 20, and the second one that at 10. */
  @ParameterizedTest
  @CsvSource({
    "LEADER, 1, 50, true",
    "LEADER, 2, 5, true",
    "FOLLOWER, 1, 50, true",
    "LEADER, 1, 15, false"
  })
  void deleteAndPutInOneRequestIsAMove(
      String consistency, int payee, long newTimestampMs, boolean isListChanged) {
    cluster.write(List.of(createPayment(1, 10, 1), createPayment(2, 20, 1)));
    cluster.runFor(Duration.ofSeconds(1));
    TraverseRequest request = createPagedTraversal(consistency);
    TraverseResponse firstPage = cluster.traverse(request);

    List<Mutation> mutations = new ArrayList<>(List.of(createDeletion(payee)));
    // These separate the two mutations by more than a batch of the store.
    IntStream.range(100, 300).forEach(other -> mutations.add(createPayment(other, 1, 1)));
    mutations.add(createPayment(payee, newTimestampMs, 2));
    cluster.write(mutations);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(readSecondPage(1, request, firstPage).getListChanged()).isEqualTo(isListChanged);
  }

  @Test
  void deletionAndNewEdgesAreNotReported() {
    cluster.write(List.of(createPayment(1, 10, 1), createPayment(2, 20, 1)));
    TraverseRequest request = createPagedTraversal("LEADER");
    TraverseResponse firstPage = cluster.traverse(request);

    cluster.write(List.of(createDeletion(1), createPayment(3, 50, 1)));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.write(List.of(createPayment(1, 50, 1)));

    assertThat(readSecondPage(1, request, firstPage).getListChanged()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"LEADER", "FOLLOWER"})
  void moveBeforeTheFirstPageIsNotReported(String consistency) {
    cluster.write(List.of(createPayment(1, 10, 1), createPayment(2, 20, 1)));
    cluster.runFor(Duration.ofSeconds(2));
    // A loop has no mirror, whose progress would be logged in a later entry.
    cluster.write(List.of(createPayment(0, 5, 1)));
    cluster.write(List.of(createPayment(0, 30, 1)));
    cluster.runFor(Duration.ofSeconds(1));

    TraverseRequest request = createPagedTraversal(consistency);
    assertThat(readSecondPage(1, request, cluster.traverse(request)).getListChanged()).isFalse();
  }

  @Test
  void followerThatIsBehindThePreviousPageReportsNoChange() {
    cluster.write(List.of(createPayment(1, 10, 1), createPayment(2, 20, 1)));
    int shard = cluster.write(List.of(createPayment(1, 10, 2))).getResults(0).getShard();
    cluster.runFor(Duration.ofSeconds(2));
    int leader = cluster.findLeader(shard).orElseThrow();
    int follower = leader % BlockingCluster.NODE_COUNT + 1;
    cluster.setNetworkDelay(follower, Duration.ofMillis(20));
    cluster.call(
        leader,
        Mutations.createRequest(Mutations.putVertex(START, Map.of("risk", 1))),
        WriteResponse.parser());

    TraverseRequest request = createPagedTraversal("FOLLOWER");
    TraverseResponse firstPage = cluster.call(leader, request, TraverseResponse.parser());
    assertThat(cluster.getReplica(follower, shard).getAppliedIndex())
        .isLessThan(firstPage.getShards(0).getAppliedIndex());
    assertThat(readSecondPage(follower, request, firstPage).getListChanged()).isFalse();
  }

  @Test
  void pageAfterARebuildIsReported() {
    cluster.write(List.of(createPayment(1, 10, 1), createPayment(2, 20, 1)));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.isolateNode(3);
    cluster.runFor(Duration.ofSeconds(10));
    // The rebuild loses these moves, so payee 1 returns to the part that is still unread.
    for (int timestampMs = 30; timestampMs < 100; timestampMs++) {
      cluster.call(
          1, Mutations.createRequest(createPayment(1, timestampMs, 1)), WriteResponse.parser());
    }
    TraverseRequest request = createPagedTraversal("LEADER");
    TraverseResponse firstPage = cluster.call(1, request, TraverseResponse.parser());
    cluster.forceLeader(3);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(readSecondPage(3, request, firstPage).getListChanged()).isTrue();
  }

  private static TraverseRequest createPagedTraversal(String consistency) {
    return parseTraversal(
        "'result': 'EDGES', 'steps': [{}], 'page_size': 1, 'consistency': '%s'"
            .formatted(consistency));
  }

  private TraverseResponse readSecondPage(
      int nodeId, TraverseRequest request, TraverseResponse firstPage) {
    return cluster.call(
        nodeId,
        request.toBuilder().setPageToken(firstPage.getNextPageToken()).build(),
        TraverseResponse.parser());
  }

  private List<byte[]> readDuringWrites(MessageLite read, IntFunction<List<Mutation>> createWrite) {
    List<CompletableFuture<byte[]>> responses = new ArrayList<>();
    for (int round = 0; round < 20; round++) {
      CompletableFuture<byte[]> write =
          cluster.send(
              1, WriteRequest.newBuilder().addAllMutations(createWrite.apply(round)).build());
      while (!write.isDone()) {
        responses.add(cluster.send(1 + responses.size() % BlockingCluster.NODE_COUNT, read));
        cluster.runFor(Duration.ofNanos(200_000));
      }
      assertThat(write).isCompleted();
      cluster.runUntil(() -> responses.stream().allMatch(CompletableFuture::isDone));
    }
    return responses.stream().map(CompletableFuture::resultNow).toList();
  }

  private static Mutation createDeletion(int payee) {
    return Mutations.deleteEdge(START, "paid", createAccount(payee), "");
  }

  private static Mutation createPayment(int payee, long timestampMs, long amount) {
    return Mutations.putEdge(
        START, "paid", createAccount(payee), "", timestampMs, Map.of("amount", amount));
  }
}
