package io.raftgraph.testing.query;

import static io.raftgraph.testing.query.TestRequests.createAccount;
import static io.raftgraph.testing.query.TestRequests.parseJson;
import static io.raftgraph.testing.query.TestRequests.parseTraversal;
import static io.raftgraph.testing.simulation.BlockingCluster.NODE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WindowLimit;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Gives a hub the same edges under two labels, of which one has {@code window_aggregates}, between
 * deletions, checkpoints, restarts, repairs and schema changes. Queries must not tell the labels
 * apart, and sums and {@code if_within} must agree with the exact sum of the returned edges.
 */
final class WindowLifecycleTest {
  private static final String DECLARED = "declared";
  private static final String SCANNED = "scanned";
  private static final VertexId HUB = createAccount(0);
  private static final int HUB_SHARD = ShardRouting.getShard(HUB, BlockingCluster.SHARD_COUNT);
  private static final int NEIGHBOR_COUNT = 12;
  private static final int TIMESTAMP_COUNT = 1000;
  private static final String TOTALS = "'sum': ['amount'], 'min': ['amount'], 'max': ['amount']";

  /** In each query, {@code %1$s} is the selection of a step and {@code %2$s} is its label. */
  private static final List<String> QUERIES =
      List.of(
          "'steps': [{%1$s}], 'aggregates': {" + TOTALS + "}",
          "'steps': [{%1$s}], 'aggregates': {'sum': ['fee'], 'max': ['amount']}",
          "'steps': [{%1$s}], 'exclude_start': true, 'aggregates': {" + TOTALS + "}",
          "'steps': [{%1$s}], 'aggregates': {'group_by_start': true, " + TOTALS + "}",
          "'steps': [{%1$s}], 'aggregates': {'count_vertices': true}",
          "'steps': [{'labels': ['%2$s'], 'limit': 40}, {%1$s}], 'aggregates': {" + TOTALS + "}",
          "'steps': [{'labels': ['%2$s'], 'limit': 40}, {%1$s}],"
              + " 'aggregates': {'group_by_previous': true, 'sum': ['amount']}",
          "'steps': [{'labels': ['%2$s'], 'to_ms': 300, 'limit': 40, 'time_order': 'RISING'},"
              + " {%1$s, 'time_order': 'RISING'}], 'aggregates': {'sum': ['amount']}",
          "'steps': [{'labels': ['%2$s'], 'limit': 40}], 'aggregates': {'group_by_neighbor': true,"
              + " 'neighbor_edges': {'step': {%1$s}, 'sum': ['amount']}}",
          "'steps': [{'labels': ['%2$s'], 'limit': 300, 'min_share':"
              + " {'property': 'amount', 'fraction': 0.0005, 'of': {%1$s}}}], 'aggregates': {}");

  @AutoClose private BlockingCluster cluster;
  private Random random;
  private int summarizedCount;

  /** {@code -Dseeds=N} runs more seeds. */
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 2));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void declarationChangesNoAnswer(int seed) {
    random = new Random(seed);
    cluster =
        new BlockingCluster(
            seed,
            Map.of(
                "raft.tail.size", "1KiB",
                "raft.replay.entries", "2",
                "query.slice_edges", seed % 2 == 0 ? "1024" : "50"));
    declareAggregates("'amount'");
    IntStream.range(0, 10).forEach(_ -> putEdges());
    for (int step = 0; step < 12; step++) {
      putEdges();
      changeCluster();
      QUERIES.forEach(this::compareLabels);
      checkExactSumAndLimit("fee" + step);
    }
    assertThat(summarizedCount).isGreaterThan(10);
  }

  private void changeCluster() {
    int nodeId = random.nextInt(1, NODE_COUNT + 1);
    switch (random.nextInt(8)) {
      case 0 -> deleteTimeRange();
      case 1 -> {
        VertexId neighbor = createAccount(random.nextInt(1, NEIGHBOR_COUNT));
        write(List.of(Mutations.withErasure(Mutations.deleteVertex(neighbor))));
      }
      case 2 -> cluster.getReplica(findLeader(), HUB_SHARD).requestCheckpoint();
      case 3 -> cluster.restartNode(nodeId);
      case 4 -> cluster.wipeNodes(nodeId);
      case 5 -> {
        cluster.isolateNode(nodeId);
        cluster.runFor(Duration.ofSeconds(5));
        IntStream.range(0, 3).forEach(_ -> putEdges());
        cluster.healNetwork();
      }
      case 6 -> declareAggregates(random.nextBoolean() ? "'fee', 'amount'" : "'amount'");
      default -> deleteEdges();
    }
    cluster.runFor(Duration.ofSeconds(3));
  }

  private void declareAggregates(String propertyNames) {
    String json =
        "{'schema': {'edges': {'%s': {'window_aggregates': [%s]}}}}"
            .formatted(DECLARED, propertyNames);
    var _ =
        cluster.call(
            parseJson(json, ApplySchemaRequest.newBuilder()).build(), ApplySchemaResponse.parser());
  }

  /** Some are self-loops, and some change the timestamp of an edge. */
  private void putEdges() {
    List<Mutation> puts = new ArrayList<>();
    for (int count = 0; count < 450; count++) {
      VertexId neighbor = createAccount(random.nextInt(NEIGHBOR_COUNT));
      VertexId source = random.nextBoolean() ? HUB : neighbor;
      VertexId target = source.equals(HUB) ? neighbor : HUB;
      String key = "k" + random.nextInt(300);
      long timestampMs = random.nextInt(TIMESTAMP_COUNT);
      Map<String, Object> properties = Map.of("amount", drawAmount(), "fee", random.nextInt(9));
      puts.addAll(
          createForBothLabels(
              label -> Mutations.putEdge(source, label, target, key, timestampMs, properties)));
    }
    write(puts);
  }

  private Number drawAmount() {
    return switch (random.nextInt(20)) {
      case 0 -> Math.scalb(random.nextDouble(), -random.nextInt(200));
      case 1, 2, 3 -> random.nextDouble(1000);
      default -> Long.valueOf(random.nextInt(1000));
    };
  }

  private void deleteEdges() {
    List<Mutation> deletes = new ArrayList<>();
    for (int count = 0; count < 300; count++) {
      VertexId target = createAccount(random.nextInt(NEIGHBOR_COUNT));
      String key = "k" + random.nextInt(300);
      deletes.addAll(createForBothLabels(label -> Mutations.deleteEdge(HUB, label, target, key)));
    }
    write(deletes);
  }

  private void deleteTimeRange() {
    Mutation.Builder delete =
        Mutations.deleteEdges(HUB, DeleteEdges.Direction.BOTH, List.of()).toBuilder();
    int fromMs = random.nextInt(TIMESTAMP_COUNT);
    delete.getDeleteEdgesBuilder().setFromMs(fromMs).setToMs(fromMs + 150);
    write(List.of(delete.build()));
  }

  private void compareLabels(String query) {
    String direction = List.of("OUT", "IN", "OUT", "IN", "BOTH").get(random.nextInt(5));
    String window = "'from_ms': %d, 'to_ms': %d".formatted(drawFromMs(), random.nextInt(800, 1100));
    List<TraverseResponse> responses =
        createForBothLabels(
            label -> {
              String selection =
                  "'labels': ['%s'], 'direction': '%s', %s".formatted(label, direction, window);
              return cluster.traverse(
                  parseTraversal("'result': 'AGGREGATES', " + query.formatted(selection, label)));
            });
    TraverseResponse declared = responses.getFirst();
    TraverseResponse scanned = responses.getLast();
    assertThat(declared.toBuilder().clearShards().clearEdgesExamined().build())
        .as("%s with %s and %s", query, direction, window)
        .isEqualTo(scanned.toBuilder().clearShards().clearEdgesExamined().build());
    summarizedCount += declared.getEdgesExamined() < scanned.getEdgesExamined() ? 1 : 0;
  }

  /** Adds an edge with {@code key}, after a refusal with the next lower limit. */
  private void checkExactSumAndLimit(String key) {
    int fromMs = drawFromMs();
    String steps = "'steps': [{'labels': ['%s'], 'from_ms': %d}]".formatted(DECLARED, fromMs);
    BigDecimal sum =
        cluster.traverse(parseTraversal(steps + ", 'result': 'EDGES'")).getEdgesList().stream()
            .map(WindowLifecycleTest::getAmount)
            .reduce(BigDecimal.ZERO, BigDecimal::add);
    TraverseResponse response =
        cluster.traverse(
            parseTraversal(steps + ", 'result': 'AGGREGATES', 'aggregates': {" + TOTALS + "}"));
    assertThat(response.getAggregates().getSum(0).getDoubleValue()).isEqualTo(sum.doubleValue());

    double newSum = sum.add(BigDecimal.TEN).doubleValue();
    for (String label : List.of(DECLARED, SCANNED)) {
      assertThat(tryPutWithin(label, key, fromMs, Math.nextDown(newSum))).isFalse();
      assertThat(tryPutWithin(label, key, fromMs, newSum)).isTrue();
    }
  }

  private boolean tryPutWithin(String label, String key, int fromMs, double maxSum) {
    Mutation put = Mutations.putEdge(HUB, label, HUB, key, 500, Map.of("amount", 10));
    WindowLimit.Builder limit = WindowLimit.newBuilder().setWindowMs(500 - fromMs + 1);
    limit.setProperty("amount").setMaxSum(Elements.createValue(maxSum));
    try {
      write(List.of(Mutations.withIfWithin(put, limit.build())));
      return true;
    } catch (RaftGraphException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.CONDITION_FAILED);
      return false;
    }
  }

  private int drawFromMs() {
    return random.nextInt(-50, 250);
  }

  private static BigDecimal getAmount(Edge edge) {
    Number amount = (Number) Elements.toMap(edge.getPropertiesList()).get("amount");
    return new BigDecimal(amount.doubleValue());
  }

  private static <T> List<T> createForBothLabels(Function<String, T> factory) {
    return List.of(factory.apply(DECLARED), factory.apply(SCANNED));
  }

  /** Calls the leader of the hub, which is never the isolated node. */
  private void write(List<Mutation> mutations) {
    var _ =
        cluster.call(
            findLeader(),
            WriteRequest.newBuilder().addAllMutations(mutations).build(),
            WriteResponse.parser());
  }

  private int findLeader() {
    cluster.runUntil(() -> cluster.findLeader(HUB_SHARD).isPresent());
    return cluster.findLeader(HUB_SHARD).orElseThrow();
  }
}
