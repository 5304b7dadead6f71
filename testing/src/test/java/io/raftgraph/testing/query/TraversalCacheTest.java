package io.raftgraph.testing.query;

import static io.raftgraph.testing.query.TestRequests.assertFails;
import static io.raftgraph.testing.query.TestRequests.createAccount;
import static io.raftgraph.testing.query.TestRequests.parseJson;
import static io.raftgraph.testing.query.TestRequests.parseTraversal;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.FindPathsResponse;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that differ from an earlier one only in their start vertices, windows or timeout. */
final class TraversalCacheTest {
  private static final TraverseRequest NEIGHBORS = parseTraversal("'steps': [{}]");

  @AutoClose private final BlockingCluster cluster = new BlockingCluster(1, Map.of());

  @BeforeEach
  void writeEdges() {
    for (String key : List.of("a", "b", "c", "é")) {
      String json =
          "{'mutations': [{'put_edge': {'source': {'label': 'account', 'key': '%s'}, 'label': 'transfer', 'target': {'label': 'account', 'key': 'to-%s'}}}]}"
              .formatted(key, key);
      cluster.call(1, parseJson(json, WriteRequest.newBuilder()).build(), WriteResponse.parser());
    }
  }

  @Test
  void eachRequestStartsAtItsOwnVertices() {
    assertThat(findNeighbors("a")).containsExactly("to-a");
    assertThat(findNeighbors("b")).containsExactly("to-b");
    assertThat(findNeighbors("é")).containsExactly("to-é");
    assertThat(findNeighbors("a", "c")).containsExactly("to-a", "to-c");
    assertThat(findNeighbors("b", "c")).containsExactly("to-b", "to-c");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        ", 'max_hops': 2",
        ", 'limit': 9, 'vertex_filter': {'property': 'a', 'exists': false}"
      })
  void eachTraversalHasItsOwnWindows(String stepFields) {
    writeSelfLoopsAtTimes0To7();
    String fields =
        "'steps': [{'to_ms': %d}, {'from_ms': %d, 'to_ms': %d%s}], 'result': 'AGGREGATES'";
    assertThat(countEdges(fields.formatted(1, 0, 3, stepFields))).isEqualTo(3);
    assertThat(countEdges(fields.formatted(1, -5, 1L << 40, stepFields))).isEqualTo(8);
    assertThat(countEdges(fields.formatted(1, 6, 7, stepFields))).isEqualTo(1);
    assertThat(countEdges(fields.formatted(0, 6, 7, stepFields))).isZero();
    assertFails(
        () -> countEdges(fields.formatted(1, 7, 6, stepFields)),
        ErrorCode.INVALID_ARGUMENT,
        "from_ms");
  }

  @Test
  void eachCycleSearchHasItsOwnWindow() {
    writeSelfLoopsAtTimes0To7();
    for (long toMs : List.of(3L, 8L, 1L)) {
      FindPathsRequest request =
          parseJson(
                  "{'start': @, 'cycle': true, 'max_hops': 2, 'step': {'labels': ['transfer'], 'limit': 5, 'to_ms': %d}}"
                      .formatted(toMs),
                  FindPathsRequest.newBuilder())
              .build();
      assertThat(
              cluster
                  .call(1, request, FindPathsResponse.parser())
                  .getPaths(0)
                  .getEdges(0)
                  .getTimestampMs())
          .isEqualTo(toMs - 1);
    }
  }

  private void writeSelfLoopsAtTimes0To7() {
    cluster.write(
        LongStream.range(0, 8)
            .mapToObj(
                timeMs ->
                    Mutations.putEdge(
                        createAccount(0),
                        "transfer",
                        createAccount(0),
                        "t" + timeMs,
                        timeMs,
                        Map.of()))
            .toList());
  }

  private long countEdges(String fields) {
    return cluster
        .call(1, parseTraversal(fields), TraverseResponse.parser())
        .getAggregates()
        .getCountEdges();
  }

  @Test
  void invalidStartVertexIsRefusedAfterAValidOne() {
    findNeighbors("a");

    assertFails(() -> findNeighbors(""), ErrorCode.INVALID_ARGUMENT, "start.key");
  }

  @Test
  void timeoutOfAnEarlierRequestDoesNotApply() {
    cluster.call(1, NEIGHBORS.toBuilder().setTimeoutMs(60_000).build(), TraverseResponse.parser());
    cluster.isolateNode(1);

    CompletableFuture<byte[]> response =
        cluster.send(1, NEIGHBORS.toBuilder().setTimeoutMs(100).build());
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(response).isCompletedExceptionally();
  }

  private List<String> findNeighbors(String... keys) {
    TraverseRequest.Builder request = NEIGHBORS.toBuilder().clearStart();
    Arrays.stream(keys).forEach(key -> request.addStart(createAccount(key)));
    return cluster.call(1, request.build(), TraverseResponse.parser()).getVerticesList().stream()
        .map(Vertex::getKey)
        .toList();
  }
}
