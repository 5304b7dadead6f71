package io.raftgraph.testing.query;

import static io.raftgraph.testing.query.TestRequests.createAccount;
import static io.raftgraph.testing.query.TestRequests.parseTraversal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.raftgraph.client.Mutations;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.CancelReadsRequest;
import io.raftgraph.protocol.v1.CancelReadsResponse;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.GetLoadRequest;
import io.raftgraph.protocol.v1.GetLoadResponse;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.ListReadsRequest;
import io.raftgraph.protocol.v1.ListReadsResponse;
import io.raftgraph.protocol.v1.RunningRead;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.testing.simulation.BlockingCluster;
import io.raftgraph.testing.simulation.IndexedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lists and cancels reads, and reports the load, in a simulated cluster. */
final class ActivityTest {
  private static final int VERTEX_COUNT = 8;

  /** Enumerates paths that never end, until its timeout. */
  private static final TraverseRequest RUNAWAY =
      parseTraversal(
          "'steps': ["
              + "{}, ".repeat(20)
              + "{'labels': ['none']}], 'result': 'PATHS', 'timeout_ms': 50000");

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void readEndsOnceWithItsAnswerOrAsReportedCancelled(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    try (BlockingCluster cluster = createClique(seed)) {
      int cancelledCount = 0;
      int tooLateCount = 0;
      for (int round = 0; round < 60; round++) {
        String steps = "{}" + ", {}".repeat(random.nextInt(1, 12));
        String consistency = random.nextBoolean() ? "LEADER" : "FOLLOWER";
        if (round % 10 == 9) {
          cluster.resetConnections(random.nextInt(1, 4));
        }
        CompletableFuture<byte[]> read =
            cluster.send(
                random.nextInt(1, 4),
                parseTraversal("'steps': [" + steps + "], 'consistency': '" + consistency + "'"));
        List<String> ids = listIds(cluster);
        cluster.runFor(Duration.ofNanos(random.nextLong(2_000_000)));
        CancelReadsResponse response =
            ids.isEmpty() ? CancelReadsResponse.getDefaultInstance() : cancelReads(cluster, ids);
        // The context fails the test if it is completed a second time.
        cluster.runUntil(read::isDone);

        if (read.isCompletedExceptionally()) {
          assertThat(read.exceptionNow()).hasMessageStartingWith("CANCELLED: an operator");
          assertThat(response.getCancelledIdsCount() + response.getUnreachableNodesCount())
              .isPositive();
          cancelledCount++;
        } else {
          assertThat(response.getCancelledIdsList()).isEmpty();
          assertThat(
                  Slice.of(read.resultNow())
                      .parseMessage(TraverseResponse.parser())
                      .getVerticesCount())
              .isEqualTo(VERTEX_COUNT);
          tooLateCount += ids.size();
        }
        assertThat(listIds(cluster)).isEmpty();
      }
      assertThat(cancelledCount).isPositive();
      assertThat(tooLateCount).isPositive();
    }
  }

  @Test
  void cancellationEndsOnlyTheNamedReadsAndFreesTheirPermits() {
    try (BlockingCluster cluster = createClique(1)) {
      List<CompletableFuture<byte[]>> runaways =
          Stream.generate(() -> cluster.send(1, RUNAWAY)).limit(4).toList();
      cluster.runFor(Duration.ofMillis(100));
      TraverseRequest largeRead =
          parseTraversal(
              "'steps': [{}, {}, {}, {}, {}, {'labels': ['none']}], 'result': 'PATHS', 'timeout_ms': 400");
      TestRequests.assertFails(
          () -> cluster.call(1, largeRead, TraverseResponse.parser()),
          ErrorCode.OVERLOADED,
          "large reads");

      ListReadsResponse list = listReads(cluster, 3);
      assertThat(list.getTotalCount()).isEqualTo(4);
      assertThat(list.getReadsList())
          .hasSize(3)
          .allSatisfy(
              read -> {
                assertThat(read.getNode()).isEqualTo(1);
                assertThat(read.getMethod()).isEqualTo("traverse");
                assertThat(read.getStart()).isEqualTo(createAccount(0));
                assertThat(read.getAgeMs()).isBetween(250L, 600L);
                assertThat(read.getEdgesExamined()).isGreaterThan(10_000);
              });
      assertThat(getLoad(cluster).getMostExpensive(0).getVertex()).isEqualTo(createAccount(0));
      List<String> ids = list.getReadsList().stream().map(RunningRead::getId).toList();

      assertThat(cancelReads(cluster, ids).getCancelledIdsList()).hasSameElementsAs(ids);

      assertThat(runaways).filteredOn(CompletableFuture::isDone).hasSize(3);
      assertThat(cancelReads(cluster, ids).getCancelledIdsList()).isEmpty();
      assertThat(cluster.call(1, largeRead, TraverseResponse.parser()).getPathsList()).isEmpty();
      assertThat(listIds(cluster)).hasSize(1).doesNotContainAnyElementsOf(ids);
    }
  }

  @Test
  void nodeWithoutAMajorityCancelsItsReadAndNamesTheSilentNodes() {
    try (BlockingCluster cluster = createClique(1)) {
      CompletableFuture<byte[]> read = cluster.send(2, RUNAWAY);
      cluster.runFor(Duration.ofMillis(50));
      List<String> ids = listIds(cluster);
      cluster.crashNode(1, Duration.ofHours(1));
      cluster.pauseNode(3, Duration.ofHours(1));

      CancelReadsResponse response =
          cluster.call(
              2,
              CancelReadsRequest.newBuilder().addAllIds(ids).build(),
              CancelReadsResponse.parser());

      assertThat(response.getCancelledIdsList()).hasSize(1).isEqualTo(ids);
      assertThat(response.getUnreachableNodesList()).containsExactly(1, 3);
      assertThat(read.exceptionNow()).hasMessageStartingWith("CANCELLED");
    }
  }

  @Test
  void idFromBeforeARestartCancelsNothing() {
    try (BlockingCluster cluster = createClique(1)) {
      List<String> earlierIds = new ArrayList<>(List.of("unknown"));
      // Each process draws its number of loops, so several are needed to repeat a loop index.
      for (int restart = 0; restart < 6; restart++) {
        var _ = cluster.send(1, RUNAWAY);
        cluster.runFor(Duration.ofMillis(20));

        assertThat(cancelReads(cluster, earlierIds).getCancelledIdsList()).isEmpty();

        earlierIds.add(listReads(cluster, 0).getReads(0).getId());
        cluster.restartNode(1);
        cluster.runFor(Duration.ofSeconds(2));
      }
    }
  }

  @Test
  void readOnTheIndexCountsOnceWithItsEdges() {
    try (IndexedCluster indexed = new IndexedCluster(Map.of())) {
      BlockingCluster cluster = indexed.cluster;
      indexed.applySchema(IndexSchemas.COMPLETE);
      indexed.awaitReady();
      cluster.write(
          List.of(Mutations.putEdge(createAccount(0), "paid", createAccount(1), "", Map.of())));

      // The other nodes forward their reads to the index node.
      for (int nodeId = 1; nodeId <= IndexedCluster.INDEX_NODE; nodeId++) {
        var _ =
            cluster.call(
                nodeId,
                parseTraversal("'steps': [{'labels': ['paid']}, {'labels': ['paid']}]"),
                TraverseResponse.parser());
      }

      assertThat(indexed.getQueryCount("answers")).isEqualTo(4);
      GetLoadResponse load = getLoad(cluster);
      assertThat(load.getMostRead(0).getSampleCount()).isEqualTo(4);
      assertThat(load.getMostExpensive(0).getVertex()).isEqualTo(createAccount(0));
    }
  }

  @Test
  void loadSumsAllNodesAndForgetsAnErasedKeyWithin21Seconds() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      for (int index = 0; index < 30; index++) {
        cluster.write(
            List.of(
                Mutations.putEdge(
                    createAccount(index), "paid", createAccount("hub"), "", Map.of())));
        cluster.get(
            GetRequest.newBuilder()
                .setVertex(createAccount(index % 3 == 0 ? index : "hub"))
                .build());
      }

      GetLoadResponse load = getLoad(cluster);
      assertThat(load.getMostWrittenList()).hasSize(10);
      assertThat(load.getMostWritten(0).getVertex()).isEqualTo(createAccount("hub"));
      assertThat(load.getMostWritten(0).getSampleCount()).isEqualTo(30);
      assertThat(load.getMostRead(0).getVertex()).isEqualTo(createAccount("hub"));
      assertThat(load.getMostRead(0).getSampleCount()).isEqualTo(20);

      cluster.runFor(Duration.ofSeconds(5));
      cluster.write(List.of(Mutations.withErasure(Mutations.deleteVertex(createAccount("hub")))));
      assertThat(getLoad(cluster).getMostWritten(0).getSampleCount()).isEqualTo(30);
      cluster.runFor(Duration.ofSeconds(21));
      assertThat(getLoad(cluster)).isEqualTo(GetLoadResponse.getDefaultInstance());
    }
  }

  @Test
  void ratesEqualASteadyLoad() {
    try (BlockingCluster cluster = createClique(1)) {
      for (int index = 0; index < 500; index++) {
        var _ = cluster.send(1 + index % 3, parseTraversal("'steps': [{}]"));
        cluster.runFor(Duration.ofMillis(50));
      }

      GetLoadResponse load = getLoad(cluster);
      assertThat(load.getPrincipals(0).getReadsPerSecond()).isCloseTo(20, withinPercentage(5));
      assertThat(load.getPrincipals(0).getEdgesExaminedPerSecond())
          .isCloseTo(20 * VERTEX_COUNT, withinPercentage(5));
      assertThat(load.getMostRead(0).getRatePerSecond()).isCloseTo(20, withinPercentage(5));
    }
  }

  @Test
  void invalidRequestsAreRefusedAndNotListed() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      TestRequests.assertFails(() -> listReads(cluster, -1), ErrorCode.LIMIT_EXCEEDED, "limit");
      TestRequests.assertFails(
          () -> cancelReads(cluster, List.of()), ErrorCode.INVALID_ARGUMENT, "ids");
      TestRequests.assertFails(
          () -> cluster.call(ScanVerticesRequest.getDefaultInstance(), TraverseResponse.parser()),
          ErrorCode.INVALID_ARGUMENT,
          "label");
      assertThat(listIds(cluster)).isEmpty();
    }
  }

  private static BlockingCluster createClique(long seed) {
    BlockingCluster cluster =
        new BlockingCluster(seed, Map.of("query.max_edges_examined", "999999999"));
    cluster.write(
        IntStream.range(0, VERTEX_COUNT * VERTEX_COUNT)
            .mapToObj(
                index ->
                    Mutations.putEdge(
                        createAccount(index / VERTEX_COUNT),
                        "paid",
                        createAccount(index % VERTEX_COUNT),
                        "",
                        Map.of()))
            .toList());
    cluster.runFor(Duration.ofMillis(100));
    return cluster;
  }

  private static ListReadsResponse listReads(BlockingCluster cluster, int limit) {
    return cluster.call(
        2, ListReadsRequest.newBuilder().setLimit(limit).build(), ListReadsResponse.parser());
  }

  private static List<String> listIds(BlockingCluster cluster) {
    return listReads(cluster, 0).getReadsList().stream().map(RunningRead::getId).toList();
  }

  private static CancelReadsResponse cancelReads(BlockingCluster cluster, List<String> ids) {
    return cluster.call(
        3, CancelReadsRequest.newBuilder().addAllIds(ids).build(), CancelReadsResponse.parser());
  }

  private static GetLoadResponse getLoad(BlockingCluster cluster) {
    return cluster.call(GetLoadRequest.getDefaultInstance(), GetLoadResponse.parser());
  }
}
