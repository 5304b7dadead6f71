package io.raftgraph.testing.query;

import static io.raftgraph.testing.query.TestRequests.assertFails;
import static io.raftgraph.testing.query.TestRequests.createAccount;
import static io.raftgraph.testing.query.TestRequests.parseJson;
import static io.raftgraph.testing.query.TestRequests.parseTraversal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import io.raftgraph.client.Mutations;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.FindPathsResponse;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs invalid and expensive requests on a complete graph. */
final class QueryLimitsTest {
  private static final int VERTEX_COUNT = 50;
  private static final TraverseRequest SMALL_READ = parseTraversal("'steps': [{'limit': 3}]");
  private static final TraverseRequest ALL_EDGES =
      parseTraversal("'steps': [{}, {}], 'result': 'EDGES'");

  @AutoClose
  private static final BlockingCluster CLUSTER =
      new BlockingCluster(
          1,
          Map.of(
              "query.max_edges_examined",
              "20000",
              "query.max_memory",
              "256KiB",
              "query.loop_memory",
              "512KiB"));

  @BeforeAll
  static void writeCompleteGraph() {
    for (int source = 0; source < VERTEX_COUNT; source++) {
      VertexId sourceId = createAccount(source);
      CLUSTER.write(
          IntStream.range(0, VERTEX_COUNT)
              .mapToObj(
                  target ->
                      Mutations.putEdge(
                          sourceId, "transfer", createAccount(target), "", target, Map.of()))
              .toList());
    }
  }

  @Test
  void runawayTraversalEndsAtTheEdgeBudget() {
    TraverseRequest request = parseTraversal("'steps': [{}" + ", {}".repeat(20) + "]");

    assertFails(
        () -> CLUSTER.traverse(request),
        ErrorCode.LIMIT_EXCEEDED,
        "20000 edges (query.max_edges_examined)");
  }

  @Test
  void requestBudgetIsExact() {
    int edgeCount = VERTEX_COUNT + VERTEX_COUNT * VERTEX_COUNT;

    TraverseResponse response =
        CLUSTER.traverse(ALL_EDGES.toBuilder().setMaxEdgesExamined(edgeCount).build());

    assertThat(response.getEdgesExamined()).isEqualTo(edgeCount);
    assertFails(
        () -> CLUSTER.traverse(ALL_EDGES.toBuilder().setMaxEdgesExamined(edgeCount - 1L).build()),
        ErrorCode.LIMIT_EXCEEDED,
        "(max_edges_examined)");
  }

  @Test
  void exponentialPathCountEndsAtABudget() {
    TraverseRequest allPaths = parseTraversal("'steps': [{}, {}, {}], 'result': 'PATHS'");
    TraverseRequest deadEnds =
        parseTraversal(
            "'steps': ["
                + "{'limit': 5}, ".repeat(30)
                + "{'labels': ['none']}], 'result': 'PATHS'");
    FindPathsRequest longCycles =
        parseJson(
                "{'start': @, 'cycle': true, 'min_hops': 30, 'max_hops': 30}",
                FindPathsRequest.newBuilder())
            .build();

    assertFails(() -> CLUSTER.traverse(allPaths), ErrorCode.LIMIT_EXCEEDED, "query.max_memory");
    assertFails(
        () -> CLUSTER.traverse(deadEnds), ErrorCode.LIMIT_EXCEEDED, "query.max_edges_examined");
    assertFails(
        () -> CLUSTER.call(longCycles, FindPathsResponse.parser()),
        ErrorCode.LIMIT_EXCEEDED,
        "query.max_memory");
  }

  @Test
  void concurrentLargeReadsAreRefusedWhileSmallOnesSucceed() {
    List<CompletableFuture<byte[]>> largeReads =
        Stream.generate(() -> CLUSTER.send(1, ALL_EDGES)).limit(30).toList();

    while (!largeReads.stream().allMatch(CompletableFuture::isDone)) {
      assertThat(CLUSTER.call(1, SMALL_READ, TraverseResponse.parser()).getVerticesCount())
          .isEqualTo(3);
    }

    assertThat(largeReads).anyMatch(read -> !read.isCompletedExceptionally());
    assertThat(largeReads)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .isNotEmpty()
        .allSatisfy(read -> assertThat(read.exceptionNow()).hasMessageStartingWith("OVERLOADED"));
    assertThat(CLUSTER.call(1, ALL_EDGES, TraverseResponse.parser()).getEdgesCount())
        .isEqualTo(VERTEX_COUNT * VERTEX_COUNT);
  }

  @Test
  void timedOutAndCancelledReadsStopAndReleaseTheirMemory() {
    TraverseRequest slowRead =
        parseTraversal("'steps': [{}, {}, {}, {}, {}, {}, {}], 'result': 'EDGES'");
    Set<ErrorCode> timeoutCodes = new HashSet<>();
    for (int count = 0; count < 50; count++) {
      CompletableFuture<byte[]> cancelledRead = CLUSTER.send(1, slowRead);
      assertThatThrownBy(
              () ->
                  CLUSTER.call(
                      1, slowRead.toBuilder().setTimeoutMs(2).build(), TraverseResponse.parser()))
          .isInstanceOfSatisfying(RaftGraphException.class, e -> timeoutCodes.add(e.getCode()));
      assertThat(cancelledRead.cancel(false)).isTrue();
    }
    CLUSTER.runFor(Duration.ofSeconds(2));

    assertThat(timeoutCodes).isSubsetOf(ErrorCode.UNAVAILABLE, ErrorCode.LIMIT_EXCEEDED);

    assertThat(CLUSTER.call(1, ALL_EDGES, TraverseResponse.parser()).getEdgesCount())
        .isEqualTo(VERTEX_COUNT * VERTEX_COUNT);
  }

  @Test
  void timeoutAfterMuchWorkIsLimitExceeded() {
    // The slices of the enumeration take far longer than any delay of the simulated network.
    try (BlockingCluster cluster =
        new BlockingCluster(
            1, Map.of("query.max_edges_examined", "50000", "query.slice_edges", "2"))) {
      cluster.write(
          IntStream.range(0, 20)
              .mapToObj(
                  key ->
                      Mutations.putEdge(
                          createAccount(0), "transfer", createAccount(0), "k" + key, Map.of()))
              .toList());
      TraverseRequest request =
          parseTraversal(
              "'steps': [{}, {}, {}, {}, {'labels': ['none']}], 'result': 'PATHS', 'timeout_ms': 60000");
      EngineLoop loop = cluster.getReplica(1, 0).getLoop();
      long startNs = loop.getNowNs();
      assertFails(
          () -> cluster.traverse(request), ErrorCode.LIMIT_EXCEEDED, "query.max_edges_examined");
      int timeoutMs = (int) TimeUnit.NANOSECONDS.toMillis(loop.getNowNs() - startNs) / 2;

      assertFails(
          () -> cluster.traverse(request.toBuilder().setTimeoutMs(timeoutMs).build()),
          ErrorCode.LIMIT_EXCEEDED,
          "timeout_ms");
    }
  }

  @Test
  void largeReadThatTimesOutOnASilentShardIsUnavailable() {
    // With further replicas, those would answer for the silent leader.
    try (BlockingCluster cluster =
        new BlockingCluster(1, 1, Map.of("query.max_edges_examined", "10"))) {
      VertexId start = BlockingCluster.findVertex("account", 0);
      cluster.write(
          List.of(
              Mutations.putEdge(
                  start, "transfer", BlockingCluster.findVertex("account", 1), "", Map.of())));
      TraverseRequest request =
          parseTraversal("'timeout_ms': 200, 'steps': [{}, {}]").toBuilder()
              .setStart(0, start)
              .build();

      cluster.isolateNode(cluster.findLeader(1).orElseThrow());

      assertFails(
          () ->
              cluster.call(cluster.findLeader(0).orElseThrow(), request, TraverseResponse.parser()),
          ErrorCode.UNAVAILABLE,
          "shard 1 did not answer");
    }
  }

  @Test
  void timeoutAfterLittleWorkIsUnavailable() {
    // With one replica per shard, every second step needs another node.
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of())) {
      VertexId first = BlockingCluster.findVertex("account", 0);
      VertexId second = BlockingCluster.findVertex("account", 1);
      cluster.write(
          List.of(
              Mutations.putEdge(first, "transfer", second, "", Map.of()),
              Mutations.putEdge(second, "transfer", first, "", Map.of())));
      TraverseRequest request =
          parseTraversal("'timeout_ms': 1, 'steps': [{}" + ", {}".repeat(63) + "]").toBuilder()
              .setStart(0, first)
              .build();

      assertThatThrownBy(() -> cluster.traverse(request)).hasMessageStartingWith("UNAVAILABLE");
    }
  }

  @Test
  void repliesThatWaitForASilentNodeCountTowardTheLoopMemory() {
    try (BlockingCluster cluster = new BlockingCluster(1, 1, Map.of("query.loop_memory", "4MiB"))) {
      TraverseRequest request =
          writeLargeEdge(cluster).addStart(BlockingCluster.findVertex("account", 1)).build();
      cluster.isolateNode(cluster.findLeader(1).orElseThrow());
      assertWaitingReadsExhaustTheLoopMemory(cluster, request);
    }
  }

  @Test
  void responsesThatWaitForAMajorityCountTowardTheLoopMemory() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of("query.loop_memory", "4MiB"))) {
      TraverseRequest request = writeLargeEdge(cluster).build();
      cluster.isolateNode(cluster.findLeader(0).orElseThrow());
      assertWaitingReadsExhaustTheLoopMemory(cluster, request);
    }
  }

  /** Writes an edge of 12 KB in shard 0, and returns a request that reads it. */
  private static TraverseRequest.Builder writeLargeEdge(BlockingCluster cluster) {
    VertexId source = BlockingCluster.findVertex("account", 0);
    cluster.write(
        List.of(
            Mutations.putEdge(source, "transfer", source, "", Map.of("note", "n".repeat(12_000)))));
    return parseTraversal("'steps': [{}], 'result': 'EDGES'").toBuilder().setStart(0, source);
  }

  private static void assertWaitingReadsExhaustTheLoopMemory(
      BlockingCluster cluster, TraverseRequest request) {
    int nodeId = cluster.findLeader(0).orElseThrow();
    List<CompletableFuture<byte[]>> reads =
        Stream.generate(() -> cluster.send(nodeId, request)).limit(500).toList();
    // No call has timed out yet.
    cluster.runFor(Duration.ofMillis(100));

    assertThat(reads).filteredOn(read -> !read.isDone()).hasSizeBetween(200, (4 << 20) / 12_000);
    assertThat(reads)
        .filteredOn(CompletableFuture::isDone)
        .allSatisfy(read -> assertThat(read.exceptionNow()).hasMessageStartingWith("OVERLOADED"));
  }

  @Test
  void pageTokenOfAnotherQueryIsRefused() {
    TraverseRequest.Builder request =
        parseTraversal("'steps': [{}], 'result': 'EDGES', 'page_size': 2").toBuilder();
    request
        .setPageToken(CLUSTER.traverse(request.build()).getNextPageToken())
        .setStart(0, createAccount(1));

    assertFails(() -> CLUSTER.traverse(request.build()), ErrorCode.INVALID_ARGUMENT, "page_token");
  }

  @Test
  void oversizedRequestIsRefused() {
    String deepFilter = "{'not': ".repeat(16) + "{'property': 'a', 'eq': 1}" + "}".repeat(16);
    GetRequest longKey = GetRequest.newBuilder().setVertex(createAccount("é".repeat(513))).build();

    assertFails(() -> CLUSTER.get(longKey), ErrorCode.LIMIT_EXCEEDED, "vertex.key");
    assertFails(
        () -> CLUSTER.traverse(parseTraversal("'steps': [{}" + ", {}".repeat(64) + "]")),
        ErrorCode.LIMIT_EXCEEDED,
        "steps");
    assertFails(
        () -> CLUSTER.traverse(parseTraversal("'steps': [{'edge_filter': " + deepFilter + "}]")),
        ErrorCode.LIMIT_EXCEEDED,
        "edge_filter");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          get      | vertex and edge | {}
          get      | vertex.label    | {'vertex': {'key': 'a'}}
          get      | edge.target     | {'edge': {'source': @, 'label': 'a'}}
          get      | bookmark        | {'vertex': @, 'bookmark': '?'}
          get      | another cluster | {'vertex': @, 'bookmark': 'AgEBAQEBAQEB'}
          traverse | start           | {'steps': [{}]}
          traverse | steps           | {'start': [@]}
          traverse | limit           | {'start': [@], 'steps': [{'limit': 0}]}
          traverse | from_ms         | {'start': [@], 'steps': [{'from_ms': 2, 'to_ms': 1}]}
          traverse | labels          | {'start': [@], 'steps': [{'labels': ['']}]}
          traverse | edge_filter     | {'start': [@], 'steps': [{'edge_filter': {}}]}
          traverse | aggregates      | {'start': [@], 'steps': [{}], 'aggregates': {}}
          traverse | edge_properties | {'start': [@], 'steps': [{}], 'edge_properties': ['a']}
          traverse | page_size       | {'start': [@], 'steps': [{}], 'page_size': 1}
          traverse | min_hops <= max_hops | {'start': [@], 'steps': [{'min_hops': 2}]}
          traverse | min_hops <= max_hops | {'start': [@], 'steps': [{'min_hops': 0, 'max_hops': 2}]}
          traverse | compares two edges | {'start': [@], 'steps': [{}, {'time_order': 'RISING'}]}
          traverse | neighbor_edges  | {'start': [@], 'steps': [{'neighbor_edges': [{}]}]}
          traverse | cannot have limit | {'start': [@], 'steps': [{'neighbor_edges': [{'min_count': 1, 'step': {'limit': 1}}]}]}
          traverse | min_share.fraction | {'start': [@], 'steps': [{'min_share': {'property': 'a', 'of': {}}}]}
          traverse | neighbor_edges.step is required | {'start': [@], 'steps': [{}], 'result': 'AGGREGATES', 'aggregates': {'neighbor_edges': {}}}
          traverse | neighbor_edges.step cannot have vertex_filter | {'start': [@], 'steps': [{}], 'result': 'AGGREGATES', 'aggregates': {'neighbor_edges': {'step': {'vertex_filter': {}}}}}
          traverse | neighbor_edges.step cannot have min_hops | {'start': [@], 'steps': [{}], 'result': 'AGGREGATES', 'aggregates': {'neighbor_edges': {'step': {'max_hops': 2}}}}
          traverse | neighbor_edges.step cannot have time_order | {'start': [@], 'steps': [{}], 'result': 'AGGREGATES', 'aggregates': {'neighbor_edges': {'step': {'time_order': 'RISING'}}}}
          traverse | neighbor_edges.sum | {'start': [@], 'steps': [{}], 'result': 'AGGREGATES', 'aggregates': {'neighbor_edges': {'step': {}, 'sum': ['']}}}
          traverse | is not returned | {'start': [@], 'steps': [{}], 'result': 'AGGREGATES', 'aggregates': {'group_by_neighbor': true}, 'order_by': [{'field': 'neighbor_edges.count_edges'}]}
          traverse | is not returned | {'start': [@], 'steps': [{}], 'result': 'AGGREGATES', 'aggregates': {'group_by_neighbor': true, 'sum': ['a'], 'neighbor_edges': {'step': {}}}, 'order_by': [{'field': 'neighbor_edges.sum.a'}]}
          traverse | result_limit    | {'start': [@], 'steps': [{}], 'result_limit': 0}
          traverse | Vertex has [label | {'start': [@], 'steps': [{}], 'order_by': [{'field': 'risk'}]}
          traverse | is not returned | {'start': [@], 'steps': [{}], 'result_filter': {'property': 'properties.risk', 'gt': 1}}
          traverse | VertexId has [label | {'start': [@], 'steps': [{}], 'result': 'EDGES', 'order_by': [{'field': 'target'}]}
          traverse | group_by        | {'start': [@], 'steps': [{}], 'result': 'AGGREGATES', 'result_limit': 1}
          traverse | page_size       | {'start': [@], 'steps': [{}], 'result': 'EDGES', 'page_size': 1, 'result_limit': 1}
          paths    | step cannot     | {'start': @, 'cycle': true, 'max_hops': 2, 'step': {'max_hops': 2}}
          paths    | max_hops        | {'start': @, 'cycle': true}
          paths    | exactly one     | {'start': @, 'max_hops': 2}
          paths    | min_hops        | {'start': @, 'cycle': true, 'max_hops': 2, 'min_hops': 3}
          paths    | max_duration_ms | {'start': @, 'cycle': true, 'max_hops': 2, 'max_duration_ms': 1}
          scan     | label           | {}
          scan     | filter.property | {'label': 'a', 'filter': {'in': []}}
          scan     | filter.property | {'label': 'a', 'filter': {'eq': 1}}
          scan     | needs a number  | {'label': 'a', 'filter': {'property': 'a', 'lt': true}}
          scan     | page_token      | {'label': 'a', 'page_token': 'AQ'}
          """)
  void invalidRequestNamesItsField(String kind, String expectedText, String json) {
    Message.Builder builder =
        switch (kind) {
          case "get" -> GetRequest.newBuilder();
          case "traverse" -> TraverseRequest.newBuilder();
          case "paths" -> FindPathsRequest.newBuilder();
          default -> ScanVerticesRequest.newBuilder();
        };
    Message request = parseJson(json, builder).build();

    assertFails(
        () -> CLUSTER.call(request, Empty.parser()), ErrorCode.INVALID_ARGUMENT, expectedText);
  }
}
