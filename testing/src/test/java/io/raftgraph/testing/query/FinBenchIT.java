package io.raftgraph.testing.query;

import static io.raftgraph.testing.query.FinBenchModel.computeRatio;
import static io.raftgraph.testing.query.FinBenchModel.createRow;
import static io.raftgraph.testing.query.TestRequests.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.Aggregates;
import io.raftgraph.protocol.v1.MultiReadRequest;
import io.raftgraph.protocol.v1.MultiReadResponse;
import io.raftgraph.protocol.v1.ReadResult;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends each simple and complex read of LDBC FinBench as one request, through the Java client, HTTP
 * and the command, and compares its rows with {@link FinBenchModel}.
 */
final class FinBenchIT {
  private static final List<String> READS =
      Stream.concat(
              IntStream.rangeClosed(1, 6).mapToObj(number -> "simple-" + number),
              IntStream.rangeClosed(1, 12).mapToObj(number -> "complex-" + number))
          .toList();

  private final FinBenchGraph graph = new FinBenchGraph();
  private final ObjectMapper mapper = new ObjectMapper();
  private final Set<String> readsSentByCommand = new HashSet<>();

  @Test
  void eachReadTakesOneRequest(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.start(directory)) {
      RaftGraphClient client = cluster.getClient();
      client.write(graph.createMutations());
      for (String read : READS) {
        Set<List<List<Object>>> results = new HashSet<>();
        for (int index = 0; index < FinBenchGraph.VERTICES_PER_LABEL; index++) {
          results.add(checkRead(cluster, client, read, index));
        }
        assertThat(results).as("distinct results of %s", read).hasSizeGreaterThan(2);
      }
    }
  }

  private List<List<Object>> checkRead(
      TestCluster cluster, RaftGraphClient client, String read, int index) throws IOException {
    int otherIndex = (index + 1) % FinBenchGraph.VERTICES_PER_LABEL;
    String request = createRequest(read, index, otherIndex);
    List<List<Object>> expected =
        new FinBenchModel(graph, index, otherIndex).computeRows(read).toList();
    String httpResponse = cluster.sendPost(1, "/v1/multi_read", request).parseJson().toString();
    List<MultiReadResponse> responses = new ArrayList<>();
    responses.add(client.multiRead(parseJson(request, MultiReadRequest.newBuilder()).build()));
    responses.add(parseJson(httpResponse, MultiReadResponse.newBuilder()).build());
    if (!expected.isEmpty() && readsSentByCommand.add(read)) {
      String output =
          cluster
              .runCommand("multi-read", "--json", request, "--format", "json")
              .requireSuccess()
              .parseJson()
              .toString();
      responses.add(parseJson(output, MultiReadResponse.newBuilder()).build());
    }
    for (MultiReadResponse response : responses) {
      assertThat(response.getResultsList()).noneMatch(ReadResult::hasError);
      List<List<Object>> rows = convertToRows(read, response).toList();
      if (read.equals("complex-5")) {
        // Only the length orders its rows.
        assertThat(rows)
            .as(request)
            .containsExactlyInAnyOrderElementsOf(expected)
            .isSortedAccordingTo(Comparator.comparingInt(row -> -row.size()));
      } else {
        assertThat(rows).as(request).isEqualTo(expected);
      }
    }
    return expected;
  }

  private String createRequest(String read, int index, int otherIndex) throws IOException {
    String json =
        Files.readString(Path.of("src/test/resources/finbench-reads.json.template"))
            .replace(
                "$window",
                "'from_ms': %d, 'to_ms': %d"
                    .formatted(FinBenchGraph.START_MS + 1, FinBenchGraph.END_MS))
            .replace("$limit", "'limit': 500")
            .replace(
                "$threshold",
                "'edge_filter': {'property': 'amount', 'gt': %d}"
                    .formatted(FinBenchModel.THRESHOLD))
            .replace("$blocked", "'vertex_filter': {'property': 'isBlocked', 'eq': true}")
            .replaceAll("\\$other_(\\w+)", "{'label': '$1', 'key': '$1-" + otherIndex + "'}")
            .replaceAll("\\$(\\w+)", "{'label': '$1', 'key': '$1-" + index + "'}")
            .replace('\'', '"');
    return "{\"reads\": " + mapper.readTree(json).get(read) + "}";
  }

  /** Does all that is left to the client. */
  private static Stream<List<Object>> convertToRows(String read, MultiReadResponse response) {
    ReadResult first = response.getResults(0);
    ReadResult last = response.getResultsList().getLast();
    List<Aggregates> totals =
        response.getResultsList().stream()
            .map(result -> result.getTraverse().getAggregates())
            .toList();
    Stream<Aggregates> groups = first.getTraverse().getGroupsList().stream();
    return switch (read) {
      case "simple-1" ->
          Stream.of(
              createRow(
                  first.getGet().getProperties(0).getIntegerValue(),
                  first.getGet().getProperties(1).getBooleanValue(),
                  first.getGet().getProperties(2).getStringValue()));
      case "simple-2" -> totals.stream().map(FinBenchIT::summarizeGroup);
      case "simple-3" ->
          Stream.of(
              createRow(
                  computeRatio(totals.get(0).getCountEdges(), totals.get(1).getCountEdges())));
      case "simple-4", "simple-5", "complex-12" ->
          groups.map(
              group -> createRow(group.getVertex().getKey(), group.getCountEdges(), getSum(group)));
      case "simple-6" ->
          first.getTraverse().getVerticesList().stream().map(vertex -> createRow(vertex.getKey()));
      case "complex-1" ->
          groups.map(
              group ->
                  createRow(
                      group.getPrevious().getKey(),
                      group.getHops() - 1,
                      group.getVertex().getKey(),
                      group.getVertexProperties(0).getStringValue()));
      case "complex-2" ->
          groups.map(
              group ->
                  createRow(
                      group.getPrevious().getKey(),
                      group.getVertexSum(1).getIntegerValue(),
                      group.getVertexSum(0).getIntegerValue(),
                      group.getCountVertices()));
      case "complex-3" ->
          Stream.of(
              createRow(
                  first.getFindPaths().getPathsCount() == 0
                      ? -1
                      : first.getFindPaths().getPaths(0).getEdgesCount()));
      case "complex-4" ->
          groups.map(
              group ->
                  createRow(
                      group.getVertex().getKey(),
                      createRow(
                          group.getNeighborEdges().getCountEdges(),
                          group.getNeighborEdges().getSum(0).getIntegerValue(),
                          group.getNeighborEdges().getMax(0).getIntegerValue()),
                      summarizeGroup(group)));
      case "complex-5" ->
          first.getTraverse().getPathsList().stream()
              .map(
                  path ->
                      createRow(
                          path.getVerticesList().stream().skip(1).map(VertexId::getKey).toArray()));
      case "complex-6" ->
          groups.map(
              group ->
                  createRow(
                      group.getVertex().getKey(),
                      group.getNeighborEdges().getSum(0).getIntegerValue(),
                      getSum(group)));
      case "complex-7" ->
          Stream.of(
              createRow(
                  totals.get(0).getCountVertices(),
                  totals.get(1).getCountVertices(),
                  divideSums(totals, 0, 1)));
      case "complex-8" ->
          groups.map(
              group ->
                  createRow(
                      group.getVertex().getKey(),
                      computeRatio(getSum(group), last.getGet().getProperties(0).getIntegerValue()),
                      group.getHops()));
      case "complex-9" ->
          Stream.of(
              createRow(
                  divideSums(totals, 0, 1), divideSums(totals, 0, 3), divideSums(totals, 2, 3)));
      case "complex-10" -> {
        long unionSize = totals.getFirst().getCountVertices();
        yield Stream.of(
            createRow(
                Math.max(
                    0,
                    computeRatio(
                        groups.mapToLong(Aggregates::getCountVertices).sum() - unionSize,
                        unionSize))));
      }
      case "complex-11" ->
          totals.stream()
              .map(
                  total ->
                      createRow(total.getVertexSum(0).getIntegerValue(), total.getCountVertices()));
      default -> throw new IllegalArgumentException("unknown read " + read);
    };
  }

  private static List<Object> summarizeGroup(Aggregates group) {
    return createRow(
        group.getCountEdges(),
        getSum(group),
        group.getMaxCount() == 0 ? -1 : group.getMax(0).getIntegerValue());
  }

  private static double divideSums(
      List<Aggregates> totals, int numeratorIndex, int denominatorIndex) {
    return computeRatio(getSum(totals.get(numeratorIndex)), getSum(totals.get(denominatorIndex)));
  }

  private static long getSum(Aggregates group) {
    return group.getSum(0).getIntegerValue();
  }
}
