package io.raftgraph.testing.query;

import static io.raftgraph.testing.query.TestRequests.parseJson;
import static io.raftgraph.testing.simulation.IndexedCluster.INDEX_NODE;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.simulation.BlockingCluster;
import io.raftgraph.testing.simulation.IndexedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Reads on the index while a paused leader has left one entry in the followers' logs. The entry may
 * be saved, so each read of what it changes must wait for it, and no other read may.
 */
final class IndexKeyCoverageTest {
  private static final int SHARD = 0;

  /** Packed keys of one label, so that the index filters and writes their rows in a batch. */
  private static final List<VertexId> VERTICES =
      IntStream.iterate(0, key -> key + 1)
          .mapToObj(key -> Elements.createVertexId("account", new UUID(0, key).toString()))
          .filter(vertex -> ShardRouting.getShard(vertex, BlockingCluster.SHARD_COUNT) == SHARD)
          .limit(4)
          .toList();

  private static final VertexId START = VERTICES.get(0);

  /** Has the oldest edge from {@link #START}, so it is not the first of a batch. */
  private static final VertexId NEIGHBOR = VERTICES.get(1);

  private static final String STEP = "{'labels': ['transfer']}";
  private static final String NEIGHBOR_IDS = "'steps': [" + STEP + "]";
  private static final String RETURNED_ROWS = NEIGHBOR_IDS + ", 'vertex_properties': ['amount']";
  private static final String SUMMED_ROWS =
      NEIGHBOR_IDS + ", 'result': 'AGGREGATES', 'aggregates': {'vertex_sum': ['amount']}";
  private static final String FILTERED_ROWS =
      "'steps': [{'labels': ['transfer'], 'vertex_filter': {'property': 'amount', 'lt': 5}}]";
  private static final String OUT_LISTS = "'steps': [" + STEP + ", " + STEP + "]";
  private static final String IN_LISTS =
      "'steps': [" + STEP + ", {'labels': ['used'], 'direction': 'IN'}]";
  private static final List<String> READS =
      List.of(NEIGHBOR_IDS, RETURNED_ROWS, SUMMED_ROWS, FILTERED_ROWS, OUT_LISTS, IN_LISTS);

  /** Far below the time in which a silent leader is replaced. */
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(40);

  @AutoClose
  private final IndexedCluster indexed =
      new IndexedCluster(Map.of("query.forward_to_index", "false"));

  private final BlockingCluster cluster = indexed.cluster;

  @BeforeEach
  void createGraph() {
    for (int index = 1; index < VERTICES.size(); index++) {
      cluster.write(
          List.of(
              Mutations.putVertex(VERTICES.get(index), Map.of("amount", 1L)),
              Mutations.putEdge(START, "transfer", VERTICES.get(index), "", index, Map.of())));
    }
    indexed.applySchema(IndexSchemas.PARTIAL);
    indexed.awaitReady();
  }

  @Test
  void changeOfARowDelaysEveryReadOfItsVertex() throws IOException {
    assertThat(listDelayedReads(Mutations.putVertex(NEIGHBOR, Map.of("amount", 9L))))
        .containsExactly(RETURNED_ROWS, SUMMED_ROWS, FILTERED_ROWS, OUT_LISTS, IN_LISTS);
  }

  @Test
  void changeOfAnOutHalfDelaysOnlyTheReadsOfLists() throws IOException {
    assertThat(listDelayedReads(createEdge(NEIGHBOR, "transfer", createOutsideVertex())))
        .containsExactly(OUT_LISTS, IN_LISTS);
  }

  @Test
  void changeOfAnInHalfDelaysOnlyTheReadsOfLists() throws IOException {
    assertThat(listDelayedReads(createEdge(createOutsideVertex(), "used", NEIGHBOR)))
        .containsExactly(OUT_LISTS, IN_LISTS);
  }

  @Test
  void halfThatTheIndexDoesNotStoreDelaysNoRead() throws IOException {
    assertThat(listDelayedReads(createEdge(createOutsideVertex(), "paid", NEIGHBOR))).isEmpty();
  }

  /** Also checks that every read has the result that the shards have after {@code mutation}. */
  private List<String> listDelayedReads(Mutation mutation) throws IOException {
    int leaderId = replicateAndPauseLeader(mutation);
    List<CompletableFuture<byte[]>> responses =
        READS.stream().map(read -> cluster.send(INDEX_NODE, createRequest(read))).toList();
    cluster.runFor(SHORT_TIMEOUT);
    List<String> delayedReads =
        READS.stream().filter(read -> !responses.get(READS.indexOf(read)).isDone()).toList();

    cluster.runUntil(() -> responses.stream().allMatch(CompletableFuture::isDone));
    int followerId = leaderId % BlockingCluster.NODE_COUNT + 1;
    for (int index = 0; index < READS.size(); index++) {
      TraverseResponse expected =
          cluster.call(followerId, createRequest(READS.get(index)), TraverseResponse.parser());
      assertThat(extractResult(TraverseResponse.parseFrom(responses.get(index).resultNow())))
          .as(READS.get(index))
          .isEqualTo(extractResult(expected));
    }
    return delayedReads;
  }

  /** Returns the id of the leader. */
  private int replicateAndPauseLeader(Mutation mutation) {
    List<Integer> nodeIds = IntStream.rangeClosed(1, BlockingCluster.NODE_COUNT).boxed().toList();
    int leaderId = cluster.findLeader(SHARD).orElseThrow();
    long lastIndex = cluster.getReplica(leaderId, SHARD).getRaft().lastIndex();
    nodeIds.forEach(nodeId -> cluster.stallWalSyncs(nodeId, true));
    var _ = cluster.send(leaderId, Mutations.createRequest(mutation));
    cluster.runUntil(
        () ->
            nodeIds.stream()
                .allMatch(id -> cluster.getReplica(id, SHARD).getRaft().lastIndex() > lastIndex));
    cluster.pauseNode(leaderId, Duration.ofSeconds(5));
    nodeIds.forEach(nodeId -> cluster.stallWalSyncs(nodeId, false));
    return leaderId;
  }

  /** Returns a vertex of {@link #SHARD} that is no neighbor of {@link #START}. */
  private static VertexId createOutsideVertex() {
    return BlockingCluster.findVertex("ip", SHARD);
  }

  private static Mutation createEdge(VertexId source, String label, VertexId target) {
    return Mutations.putEdge(source, label, target, "", Map.of());
  }

  private static TraverseRequest createRequest(String fields) {
    return parseJson("{" + fields + "}", TraverseRequest.newBuilder()).addStart(START).build();
  }

  private static TraverseResponse extractResult(TraverseResponse response) {
    return response.toBuilder().clearShards().clearAnsweredByIndex().clearEdgesExamined().build();
  }
}
