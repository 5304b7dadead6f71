package io.raftgraph.testing.query;

import static io.raftgraph.testing.query.TestRequests.parseJson;
import static io.raftgraph.testing.simulation.IndexedCluster.INDEX_NODE;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.simulation.BlockingCluster;
import io.raftgraph.testing.simulation.IndexedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Reads that pass between a node, the traversal index and the shards while one shard changes. Write
 * number {@code n} atomically adds a path of two edges with the timestamp {@code n} from {@link
 * #START}. So a second step that finds no edge has seen an older state than the first.
 */
final class IndexHandoverTest {
  private static final int SHARD = 0;
  private static final VertexId START = BlockingCluster.findVertex("ip", SHARD);
  private static final String COVERED_STEP = "{'labels': ['transfer'], 'limit': 1}";
  private static final String UNCOVERED_STEP = "{'limit': 1}";

  private record PendingRead(long minWriteNumber, CompletableFuture<byte[]> response) {}

  @AutoClose private final IndexedCluster indexed = new IndexedCluster(Map.of());
  private final BlockingCluster cluster = indexed.cluster;
  private final Iterator<VertexId> intermediateVertices =
      IntStream.iterate(0, key -> key + 1)
          .mapToObj(TestRequests::createAccount)
          .filter(vertex -> ShardRouting.getShard(vertex, BlockingCluster.SHARD_COUNT) == SHARD)
          .iterator();
  private long lastWriteNumber;
  private long acknowledgedWriteNumber;

  /** {@code -Dseeds=N} runs more seeds. */
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 2));
  }

  @BeforeEach
  void declareIndex() {
    writeNextPath(1);
    indexed.applySchema(IndexSchemas.PARTIAL);
    indexed.awaitReady();
    cluster.runFor(Duration.ofMillis(200));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void stepOnTheShardsSeesNoOlderStateThanTheStepOnTheIndex(int seed) throws IOException {
    Random random = new Random(seed);
    List<PendingRead> reads = new ArrayList<>();
    for (int iteration = 0; iteration < 1500; iteration++) {
      if (iteration % 50 == 0) {
        injectFault(random);
      }
      long writeNumber = lastWriteNumber + 1;
      var _ =
          cluster
              .send(cluster.findLeader(SHARD).orElse(1), createNextWrite())
              .thenRun(
                  () -> acknowledgedWriteNumber = Math.max(acknowledgedWriteNumber, writeNumber));
      TraverseRequest request = createRead(UNCOVERED_STEP).build();
      reads.add(
          new PendingRead(
              acknowledgedWriteNumber, cluster.send(INDEX_NODE, request, random.nextBoolean())));
      cluster.runFor(Duration.ofNanos(random.nextInt(3_000_000)));
    }
    cluster.healNetwork();

    checkReads(reads);
    assertThat(indexed.getQueryCount("partial.answers")).isGreaterThan(reads.size() / 2.0);
  }

  @Test
  void forwardedFollowerReadIncludesTheWriteOfItsBookmark() {
    int indexAnswerCount = 0;
    for (int iteration = 0; iteration < 40; iteration++) {
      cluster.setNetworkDelay(INDEX_NODE, Duration.ofMillis(iteration % 4 == 3 ? 30 : 0));
      TraverseRequest.Builder request =
          createRead(COVERED_STEP)
              .setConsistency(Consistency.FOLLOWER)
              .setBookmark(writeNextPath(1 + iteration % 3).getBookmark());

      TraverseResponse response = cluster.call(1, request.build(), TraverseResponse.parser());

      assertThat(getWriteNumber(response)).isEqualTo(lastWriteNumber);
      indexAnswerCount += response.getAnsweredByIndex() ? 1 : 0;
    }
    assertThat(indexAnswerCount).isBetween(10, 39);
  }

  @Test
  void forwardedFollowerReadIsNoOlderThanItsMaximumAndItsReportedLag() {
    int indexAnswerCount = 0;
    for (int ageMs = 1; ageMs <= 40; ageMs++) {
      writeNextPath(1);
      cluster.runFor(Duration.ofMillis(ageMs));
      TraverseRequest.Builder request =
          createRead(COVERED_STEP).setConsistency(Consistency.FOLLOWER).setMaxLagMs(20);

      TraverseResponse response = cluster.call(1, request.build(), TraverseResponse.parser());

      assertThat(response.getShards(0).getLagMs()).isLessThanOrEqualTo(20);
      if (response.getShards(0).getLagMs() < ageMs) {
        assertThat(getWriteNumber(response)).isEqualTo(lastWriteNumber);
      }
      indexAnswerCount += response.getAnsweredByIndex() ? 1 : 0;
    }
    assertThat(indexAnswerCount).isGreaterThan(30);
  }

  @Test
  void readsThatWaitForTheIndexSurviveChangesOfItsDeclaration() throws IOException {
    cluster.setNetworkDelay(INDEX_NODE, Duration.ofMillis(3));
    List<PendingRead> reads = new ArrayList<>();
    for (Schema schema :
        List.of(
            IndexSchemas.COMPLETE,
            IndexSchemas.WITHOUT_LABELS,
            Schema.getDefaultInstance(),
            IndexSchemas.PARTIAL)) {
      CompletableFuture<byte[]> change =
          cluster.send(1, ApplySchemaRequest.newBuilder().setSchema(schema).build());
      while (!change.isDone()) {
        for (String secondStep : List.of(COVERED_STEP, UNCOVERED_STEP)) {
          for (int nodeId : List.of(1, INDEX_NODE)) {
            TraverseRequest request = createRead(secondStep).build();
            reads.add(new PendingRead(lastWriteNumber, cluster.send(nodeId, request)));
          }
        }
        writeNextPath(1);
        cluster.runFor(Duration.ofMillis(3));
      }
      assertThat(change).isCompleted();
    }

    checkReads(reads);
    assertThat(reads).noneMatch(read -> read.response.isCompletedExceptionally());
    assertThat(indexed.getQueryCount("partial.answers")).isPositive();
    assertThat(indexed.getQueryCount("fallbacks", "reason", "not_ready")).isPositive();
  }

  private void injectFault(Random random) {
    cluster.healNetwork();
    int nodeId = random.nextInt(1, BlockingCluster.NODE_COUNT + 1);
    switch (random.nextInt(6)) {
      case 0 -> cluster.pauseNode(nodeId, Duration.ofMillis(random.nextInt(1, 60)));
      case 1 -> cluster.isolateNode(nodeId);
      case 2 -> {
        cluster.resetConnections(nodeId);
        cluster.isolateNode(nodeId);
      }
      default -> cluster.setNetworkDelay(nodeId, Duration.ofMillis(random.nextInt(4)));
    }
  }

  private void checkReads(List<PendingRead> reads) throws IOException {
    cluster.runUntil(() -> reads.stream().allMatch(read -> read.response.isDone()));
    List<PendingRead> answeredReads =
        reads.stream().filter(read -> !read.response.isCompletedExceptionally()).toList();
    assertThat(answeredReads).hasSizeGreaterThan(reads.size() * 9 / 10);
    for (PendingRead read : answeredReads) {
      assertThat(getWriteNumber(TraverseResponse.parseFrom(read.response.resultNow())))
          .isGreaterThanOrEqualTo(read.minWriteNumber);
    }
  }

  private WriteResponse writeNextPath(int nodeId) {
    return cluster.call(nodeId, createNextWrite(), WriteResponse.parser());
  }

  private WriteRequest createNextWrite() {
    VertexId intermediate = intermediateVertices.next();
    long writeNumber = ++lastWriteNumber;
    VertexId end = Elements.createVertexId("account", "end");
    Map<String, Long> properties = Map.of("amount", writeNumber);
    return Mutations.createRequest(
        Mutations.putEdge(START, "transfer", intermediate, "", writeNumber, properties),
        Mutations.putEdge(intermediate, "transfer", end, "", writeNumber, properties));
  }

  private static TraverseRequest.Builder createRead(String secondStep) {
    String json =
        "{'steps': [%s, %s], 'result': 'AGGREGATES', 'aggregates': {'sum': ['amount']}}"
            .formatted(COVERED_STEP, secondStep);
    return parseJson(json, TraverseRequest.newBuilder()).addStart(START);
  }

  private static long getWriteNumber(TraverseResponse response) {
    assertThat(response.getAggregates().getCountEdges()).as("edges of the second step").isOne();
    return response.getAggregates().getSum(0).getIntegerValue();
  }
}
