package io.raftgraph.testing.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.FindPathsResponse;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.GraphPath;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.ScanVerticesResponse;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.SubgraphResponse;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares every kind of read on a random graph over several nodes and shards with a brute-force
 * model.
 */
final class QueryModelTest {
  private static final int ROUND_COUNT = 4;
  private static final int READS_PER_ROUND = 60;

  private final GraphModel graph = new GraphModel();
  private int indexAnswerCount;

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void readsEqualTheModel(long seed) {
    RandomRequests random = new RandomRequests(seed);
    // Small slices and a small memory limit make most reads suspend and continue in further calls.
    Map<String, String> settings =
        new HashMap<>(
            seed % 3 == 0
                ? Map.of()
                : Map.of("query.slice_edges", "18", "query.max_memory", "512KiB"));

    try (BlockingCluster cluster = new BlockingCluster(seed, settings)) {
      checkRandomReads(cluster, random);
    }
  }

  /** Every node has an index, which the writes of the later rounds change. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {7, 8})
  void readsOnTheIndexEqualTheModel(long seed) {
    try (BlockingCluster cluster =
        new BlockingCluster(seed, Map.of("node.traversal_index", "true"))) {
      var _ =
          cluster.call(
              ApplySchemaRequest.newBuilder().setSchema(IndexSchemas.COMPLETE).build(),
              ApplySchemaResponse.parser());
      checkRandomReads(cluster, new RandomRequests(seed, true));
      assertThat(indexAnswerCount).isGreaterThan(2 * ROUND_COUNT * READS_PER_ROUND);
    }
  }

  private void checkRandomReads(BlockingCluster cluster, RandomRequests random) {
    for (int round = 0; round < ROUND_COUNT; round++) {
      writeVertices(cluster, random);
      IntStream.range(0, 30).forEach(_ -> writeEdge(cluster, random));
      for (int read = 0; read < READS_PER_ROUND; read++) {
        checkTraversal(cluster, new RandomTraversals(random).createTraversal());
        checkTraversal(cluster, new RandomTraversals(random).createTraversal());

        checkPathSearch(cluster, random.createPathSearch());
        checkPathSearch(cluster, random.createShortestPathSearch());
      }
      for (int read = 0; read < READS_PER_ROUND / 6; read++) {
        checkSubgraph(cluster, random.createSubgraphRequest());
        checkEdgePages(cluster, random.chooseVertex(), random.createStep().clearLimit().build());
        checkVertexScan(cluster, random.createFilter(), random.choosePropertyNames());
        checkVertex(cluster, random.chooseVertex(), random.choosePropertyNames());
        checkEdge(cluster, random.createEdgeId(), random.choosePropertyNames());
      }
    }
  }

  @ParameterizedTest(name = "cache of {0}")
  @ValueSource(strings = {"1KiB", "1MiB"})
  void repeatedReadsEqualTheModelWhileEdgesChange(String cacheSize) {
    RandomRequests random = new RandomRequests(cacheSize.hashCode());
    try (BlockingCluster cluster =
        new BlockingCluster(1, Map.of("query.list_cache.size", cacheSize))) {
      writeVertices(cluster, random);
      for (int round = 0; round < 300; round++) {
        writeEdge(cluster, random);
        if (random.chooseOneIn(3)) {
          GetRequest.EdgeId id = random.chooseOne(List.copyOf(graph.edges.keySet()));
          cluster.write(
              List.of(
                  Mutations.deleteEdge(
                      id.getSource(), id.getLabel(), id.getTarget(), id.getKey())));
          graph.edges.remove(id);
        }
        Step step =
            Step.newBuilder()
                .addLabels("transfer")
                .setDirection(random.chooseOneIn(4) ? Direction.IN : Direction.OUT)
                .setLimit(random.chooseOneIn(2) ? 2 : 5)
                .build();
        checkTraversal(
            cluster,
            TraverseRequest.newBuilder()
                .addStart(random.chooseVertex())
                .addSteps(step)
                .addSteps(step)
                .setExcludeStart(true)
                .build());
        checkPathSearch(
            cluster,
            FindPathsRequest.newBuilder()
                .setStart(random.chooseVertex())
                .setStep(step)
                .setCycle(true)
                .setMaxHops(3)
                .setMaxPaths(random.chooseOneIn(3) ? 4 : 1)
                .setRisingTimestamps(random.chooseOneIn(2))
                .build());
      }
    }
  }

  private void writeVertices(BlockingCluster cluster, RandomRequests random) {
    for (VertexId id : RandomRequests.VERTICES) {
      List<Property> properties = random.createVertexProperties();
      PutVertex.Builder put =
          PutVertex.newBuilder().setVertex(id).addAllProperties(properties).setReplace(true);
      WriteResponse response =
          cluster.write(List.of(Mutation.newBuilder().setPutVertex(put).build()));
      graph.vertices.put(
          id,
          Vertex.newBuilder()
              .setLabel(id.getLabel())
              .setKey(id.getKey())
              .setProperties(PropertyMap.newBuilder().addAllProperties(properties))
              .setVersion(response.getResults(0).getVersion())
              .build());
    }
  }

  private void writeEdge(BlockingCluster cluster, RandomRequests random) {
    GetRequest.EdgeId id = random.createEdgeId();
    PutEdge put =
        PutEdge.newBuilder()
            .setSource(id.getSource())
            .setLabel(id.getLabel())
            .setTarget(id.getTarget())
            .setKey(id.getKey())
            .setTimestampMs(random.chooseTimestampMs())
            .addAllProperties(random.createProperties())
            .setReplace(true)
            .build();
    WriteResponse response = cluster.write(List.of(Mutation.newBuilder().setPutEdge(put).build()));
    graph.edges.put(
        id,
        Edge.newBuilder()
            .setSource(id.getSource())
            .setLabel(id.getLabel())
            .setTarget(id.getTarget())
            .setKey(id.getKey())
            .setTimestampMs(put.getTimestampMs())
            .addAllProperties(put.getPropertiesList())
            .setVersion(response.getResults(0).getVersion())
            .build());
  }

  private void checkTraversal(BlockingCluster cluster, TraverseRequest request) {
    TraverseResponse response = cluster.traverse(request);
    indexAnswerCount += response.getAnsweredByIndex() ? 1 : 0;
    TraverseResponse expected = new TraversalModel(graph).traverse(request);
    assertThat(response.getTruncated()).as("%s", request).isEqualTo(expected.getTruncated());
    if (response.getTruncated()
        && request.getStepsList().stream().anyMatch(QueryModelTest::hasSharedLimit)) {
      if (request.getResult() == TraverseRequest.Result.EDGES) {
        TraverseRequest.Builder unlimited = request.toBuilder();
        unlimited.getStepsBuilderList().forEach(Step.Builder::clearLimit);
        assertThat(response.getEdgesList())
            .as("%s", request)
            .isSubsetOf(new TraversalModel(graph).traverse(unlimited.build()).getEdgesList());
      }
      return;
    }
    assertThat(response.getAggregates()).as("%s", request).isEqualTo(expected.getAggregates());
    assertThat(response.getMissingStartList())
        .as("%s", request)
        .isEqualTo(expected.getMissingStartList());
    checkElements(
        request,
        response,
        SelectionModel.filterAndSort(request, SelectionModel.getElements(expected)));
  }

  private static void checkElements(
      TraverseRequest request, TraverseResponse response, List<Message> candidates) {
    Function<Message, Object> getIdentity =
        element ->
            request.getResult() == TraverseRequest.Result.SIMPLE_PATHS
                ? ((GraphPath) element).getVerticesList()
                : element;
    Set<Object> identities = new HashSet<>();
    List<Message> matches =
        candidates.stream().filter(element -> identities.add(getIdentity.apply(element))).toList();
    List<Message> expected =
        matches.stream()
            .limit(request.hasResultLimit() ? request.getResultLimit() : matches.size())
            .toList();
    List<Message> actual = SelectionModel.getElements(response);
    if (request.hasResultLimit()) {
      assertThat(response.getResultCount()).as("%s", request).isEqualTo(matches.size());
    }
    if (request.getStepsList().stream()
        .noneMatch(step -> step.hasMaxHops() || step.getTimeOrderValue() != 0)) {
      assertThat(actual).as("%s", request).isEqualTo(expected);
      return;
    }
    // The order of elements with equal sort keys is unspecified.
    Function<Message, String> formatKeys =
        element -> SelectionModel.formatSortKeys(request, element);
    assertThat(actual.stream().map(formatKeys).toList())
        .as("%s", request)
        .isEqualTo(expected.stream().map(formatKeys).toList());
    assertThat(actual).as("%s", request).allMatch(Set.copyOf(candidates)::contains);
    assertThat(actual.stream().map(getIdentity).distinct()).as("%s", request).hasSameSizeAs(actual);
  }

  private void checkSubgraph(BlockingCluster cluster, SubgraphRequest request) {
    assertThat(
            cluster.call(request, SubgraphResponse.parser()).toBuilder()
                .clearShards()
                .clearAnsweredByIndex()
                .clearEdgesExamined()
                .build())
        .as("%s", request)
        .isEqualTo(new TraversalModel(graph).getSubgraph(request));
  }

  private void checkPathSearch(BlockingCluster cluster, FindPathsRequest request) {
    FindPathsResponse response = cluster.call(request, FindPathsResponse.parser());
    indexAnswerCount += response.getAnsweredByIndex() ? 1 : 0;
    assertThat(response.getMissingStartList())
        .isEqualTo(graph.findMissing(List.of(request.getStart())));
    if (response.getTruncated() && hasSharedLimit(request.getStep())) {
      FindPathsRequest unlimited =
          request.toBuilder()
              .setStep(request.getStep().toBuilder().clearLimit())
              .setMaxPaths(Integer.MAX_VALUE)
              .build();
      assertThat(response.getPathsList())
          .as("%s", request)
          .isSubsetOf(PathSearchModel.findPaths(graph, unlimited));
      assertThat(response.getOutcome()).isNotEqualTo(FindPathsResponse.Outcome.NOT_FOUND);
      graph.takeTruncated();
      return;
    }
    List<GraphPath> allPaths = PathSearchModel.findPaths(graph, request);
    boolean isTruncated = graph.takeTruncated();
    assertThat(response.getTruncated()).as("%s", request).isEqualTo(isTruncated);
    assertThat(response.getPathsList())
        .as("%s", request)
        .doesNotHaveDuplicates()
        .isSubsetOf(allPaths)
        .map(GraphPath::getEdgesCount)
        .isEqualTo(
            allPaths.stream()
                .limit(Math.max(1, request.getMaxPaths()))
                .map(GraphPath::getEdgesCount)
                .toList());
    String outcomeWithoutPath = isTruncated ? "UNKNOWN" : "NOT_FOUND";
    assertThat(response.getOutcome().name())
        .isEqualTo(allPaths.isEmpty() ? outcomeWithoutPath : "FOUND");
  }

  /** Returns whether the limit may drop an edge for one path because of another path's matches. */
  private static boolean hasSharedLimit(Step step) {
    return step.hasLimit() && step.getTimeOrder().name().startsWith("FALLING");
  }

  private void checkEdgePages(BlockingCluster cluster, VertexId vertex, Step step) {
    TraverseRequest.Builder request =
        TraverseRequest.newBuilder()
            .addStart(vertex)
            .addSteps(step)
            .setResult(TraverseRequest.Result.EDGES);
    TraverseResponse expected = new TraversalModel(graph).traverse(request.build());
    TraverseResponse page = cluster.traverse(request.setPageSize(2).build());
    List<Edge> edges = new ArrayList<>(page.getEdgesList());
    while (page.hasNextPageToken()) {
      assertThat(page.getEdgesList()).hasSize(2);
      page = cluster.traverse(request.setPageToken(page.getNextPageToken()).build());
      assertThat(page.getEdgesList()).isNotEmpty().doesNotContainAnyElementsOf(edges);
      edges.addAll(page.getEdgesList());
    }
    assertThat(edges).as("%s", request).isEqualTo(expected.getEdgesList());
    assertThat(page.getTruncated()).isEqualTo(expected.getTruncated());
  }

  private void checkVertexScan(BlockingCluster cluster, Filter filter, List<String> names) {
    ScanVerticesRequest.Builder request =
        ScanVerticesRequest.newBuilder()
            .setLabel("account")
            .setFilter(filter)
            .addAllProperties(names)
            .setPageSize(3);
    List<Vertex> vertices = new ArrayList<>();
    do {
      ScanVerticesResponse page = cluster.call(request.build(), ScanVerticesResponse.parser());
      assertThat(page.getVerticesCount()).isLessThanOrEqualTo(3);
      vertices.addAll(page.getVerticesList());
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    assertThat(vertices)
        .containsExactlyInAnyOrderElementsOf(
            graph.vertices.keySet().stream()
                .filter(
                    id ->
                        id.getLabel().equals("account")
                            && GraphModel.matchesFilter(filter, graph.getProperties(id)))
                .map(id -> graph.projectVertex(id, true, names))
                .toList());
  }

  private void checkVertex(BlockingCluster cluster, VertexId id, List<String> names) {
    GetResponse.Builder expected =
        GetResponse.newBuilder()
            .setFound(graph.vertices.containsKey(id))
            .setVersion(graph.projectVertex(id, true, names).getVersion())
            .addAllProperties(GraphModel.projectProperties(graph.getProperties(id), names));
    for (Direction direction : List.of(Direction.OUT, Direction.IN)) {
      Map<String, Long> counts = new TreeMap<>();
      graph
          .selectEdges(id, Step.newBuilder().setDirection(direction).build())
          .forEach(half -> counts.merge(half.edge().getLabel(), 1L, Long::sum));
      counts.forEach(
          (label, count) ->
              expected.addDegreesBuilder().setDirection(direction).setLabel(label).setCount(count));
    }
    GetRequest request =
        GetRequest.newBuilder()
            .setVertex(id)
            .addAllProperties(names)
            .setIncludeDegrees(true)
            .build();
    assertThat(cluster.get(request).toBuilder().clearShards().clearAnsweredByIndex().build())
        .isEqualTo(expected.build());
  }

  private void checkEdge(BlockingCluster cluster, GetRequest.EdgeId id, List<String> names) {
    GetResponse.Builder expected = GetResponse.newBuilder();
    Edge edge = graph.edges.get(id);
    if (edge != null) {
      expected
          .setFound(true)
          .setVersion(edge.getVersion())
          .setTimestampMs(edge.getTimestampMs())
          .addAllProperties(GraphModel.projectProperties(edge.getPropertiesList(), names));
    }
    GetRequest request = GetRequest.newBuilder().setEdge(id).addAllProperties(names).build();
    assertThat(cluster.get(request).toBuilder().clearShards().clearAnsweredByIndex().build())
        .isEqualTo(expected.build());
  }
}
