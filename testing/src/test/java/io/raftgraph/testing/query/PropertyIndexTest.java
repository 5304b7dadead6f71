package io.raftgraph.testing.query;

import static io.raftgraph.testing.query.TestRequests.parseJson;
import static io.raftgraph.testing.simulation.BlockingCluster.NODE_COUNT;
import static io.raftgraph.testing.simulation.BlockingCluster.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.graph.store.PropertyIndexes;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.ScanVerticesResponse;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.simulation.BlockingCluster;
import io.raftgraph.testing.simulation.RandomLookups;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Scans with property indexes in a simulated cluster. */
final class PropertyIndexTest {
  private static final String LABEL = "account";

  @AutoClose private BlockingCluster cluster;

  /** {@code -Dseeds=N} runs more seeds. */
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 3));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void lookupsAgreeWithAScan(int seed) {
    Random random = new Random(seed);
    RandomLookups lookups = new RandomLookups(random);
    cluster =
        new BlockingCluster(
            seed,
            Map.of(
                "raft.tail.size", "1KiB",
                "raft.replay.entries", "2",
                "query.slice_edges", seed % 2 == 0 ? "1024" : "7"));
    int indexedCount = 0;
    for (int step = 0; step < 10; step++) {
      writeRandomVertices(random, lookups, step % 5 == 4 ? 0.95 : 0.1);
      if (step % 4 == 0) {
        declareIndexes(step == 4 ? "'email', 'tier'" : "'email', 'risk', 'tier'");
      }
      changeCluster(random, lookups);
      List<Vertex> allVertices = collectVertices(readPages(createScan().build()));
      for (int count = 0; count < 40; count++) {
        Filter filter = lookups.drawFilter();
        int pageSize = random.nextBoolean() ? 1000 : random.nextInt(5, 100);
        List<ScanVerticesResponse> pages =
            readPages(createScan().setFilter(filter).setPageSize(pageSize).build());
        assertThat(collectVertices(pages))
            .as("%s", filter)
            .isEqualTo(
                allVertices.stream()
                    .filter(
                        vertex ->
                            GraphModel.matchesFilter(
                                filter, vertex.getProperties().getPropertiesList()))
                    .toList());
        assertThat(pages).allMatch(page -> page.getVerticesCount() <= pageSize);
        indexedCount += pages.getFirst().getUsedPropertyIndex() ? 1 : 0;
      }
    }
    assertThat(indexedCount).isGreaterThan(150);
  }

  @Test
  void lookupExaminesOnlyItsMatchesOnceTheSchemaIsApplied() {
    cluster = new BlockingCluster(1, Map.of("schema.scan.rate", "256KiB"));
    putAccounts(3000);

    declareIndexes("'email', 'risk'");

    assertThat(listIndexes()).allMatch(PropertyIndexes::isComplete);
    assertExaminesOnlyMatches("{'property': 'email', 'eq': 'user7.example.com'}", 1);
    assertExaminesOnlyMatches("{'property': 'email', 'eq': 'nobody'}", 0);
    assertExaminesOnlyMatches("{'property': 'email', 'starts_with': 'user12'}", 111);
    assertExaminesOnlyMatches("{'property': 'risk', 'gt': 10, 'lt': 12.5}", 60);
    assertExaminesOnlyMatches("{'property': 'risk', 'in': [3.0, 4, 'x']}", 60);
    assertExaminesOnlyMatches(
        "{'and': [{'property': 'risk', 'eq': 7}, {'property': 'email', 'starts_with': 'user7.'}]}",
        1);
    assertExaminesOnlyMatches(
        "{'or': [{'property': 'risk', 'eq': 8}, {'property': 'email', 'eq': 'user7.example.com'}]}",
        31);
    declareIndexes("");
    assertThat(listIndexes()).allMatch(indexes -> indexes.getMemoryBytes() == 0);
  }

  @Test
  void declarationAboveTheMemoryLimitScansAndDisplacesNoIndex() {
    cluster = new BlockingCluster(1, Map.of("property_index.memory.size", "256KiB"));
    putAccounts(6000);
    declareIndexes("'risk'");

    declareIndexes("'email', 'risk'");
    cluster.runFor(Duration.ofSeconds(2));

    assertExaminesOnlyMatches("{'property': 'risk', 'eq': 7}", 60);
    assertScansForMatches("{'property': 'email', 'starts_with': 'user12'}", 111);
    assertThat(sumIndexBytes()).isLessThanOrEqualTo(NODE_COUNT * (256L << 10));
    assertThat(getStatusText()).contains("need more than 256KiB, so lookups by account.email scan");
  }

  @Test
  void growthAboveTheMemoryLimitDropsIndexesUntilAnotherIsRemoved() {
    cluster = new BlockingCluster(1, Map.of("property_index.memory.size", "352KiB"));
    declareIndexes("'email', 'risk'");
    String filter = "{'property': 'email', 'starts_with': 'user12'}";

    putAccounts(6000);
    cluster.runFor(Duration.ofSeconds(4));
    assertScansForMatches(filter, 111);
    assertThat(sumIndexBytes()).isLessThanOrEqualTo(NODE_COUNT * (352L << 10));

    declareIndexes("'email'");
    assertExaminesOnlyMatches(filter, 111);
    assertThat(getStatusText()).doesNotContain("property indexes");
  }

  @Test
  void restartedReplicasScanUntilTheyHaveRebuiltTheirIndexes() {
    cluster = new BlockingCluster(2, Map.of("schema.scan.rate", "16KiB"));
    declareIndexes("'email'");
    putAccounts(3000);
    IntStream.range(0, SHARD_COUNT).forEach(this::requestCheckpoint);
    cluster.runFor(Duration.ofSeconds(5));
    IntStream.rangeClosed(1, NODE_COUNT).forEach(cluster::restartNode);
    cluster.runFor(Duration.ofSeconds(3));
    String filter = "{'property': 'email', 'starts_with': 'user12'}";

    List<ScanVerticesResponse> pages = readPages(createScan(filter).build());

    assertThat(pages.getFirst().getUsedPropertyIndex()).isFalse();
    assertThat(collectVertices(pages)).hasSize(111);
    cluster.runUntil(() -> listIndexes().stream().allMatch(PropertyIndexes::isComplete));
    assertExaminesOnlyMatches(filter, 111);
  }

  @Test
  void lookupsAvoidARestartedNodeUntilItHasRebuiltItsIndexes() {
    cluster = new BlockingCluster(6, Map.of("schema.scan.rate", "8KiB"));
    declareIndexes("'email'");
    putAccounts(3000);
    IntStream.range(0, SHARD_COUNT).forEach(this::requestCheckpoint);
    cluster.runFor(Duration.ofSeconds(5));
    cluster.crashNode(1, Duration.ofSeconds(3));
    cluster.runFor(Duration.ofSeconds(6));

    for (int second = 0; second < 20; second++) {
      assertExaminesOnlyMatches("{'property': 'email', 'starts_with': 'user12'}", 111);
      cluster.runFor(Duration.ofSeconds(1));
    }

    assertThat(listIndexes()).anyMatch(indexes -> !indexes.isComplete());
    cluster.runUntil(
        () ->
            IntStream.range(0, SHARD_COUNT)
                .anyMatch(shard -> cluster.findLeader(shard).orElse(0) == 1));
  }

  @Test
  void vertexWhoseValueChangesBetweenPagesIsReturnedOnce() {
    cluster = new BlockingCluster(3, Map.of());
    putAccounts(200);
    declareIndexes("'risk'");
    ScanVerticesRequest.Builder request =
        createScan("{'property': 'risk', 'gte': 0}").setPageSize(20);
    List<Vertex> vertices = new ArrayList<>();
    Random random = new Random(3);

    do {
      ScanVerticesResponse page = cluster.call(request.build(), ScanVerticesResponse.parser());
      assertThat(page.getUsedPropertyIndex()).isTrue();
      vertices.addAll(page.getVerticesList());
      request.setPageToken(page.getNextPageToken());
      cluster.write(
          IntStream.range(0, 200)
              .mapToObj(
                  key -> Mutations.putVertex(createId(key), Map.of("risk", random.nextInt(99))))
              .toList());
    } while (!request.getPageToken().isEmpty());

    assertThat(vertices).extracting(Vertex::getKey).hasSize(200).doesNotHaveDuplicates();
  }

  @Test
  void verticesWithEqualHashAndValueHaveSeparateEntries() {
    cluster = new BlockingCluster(4, Map.of());
    List<VertexId> twins = findVerticesWithEqualHash();
    cluster.write(twins.stream().map(id -> Mutations.putVertex(id, Map.of("risk", 1))).toList());
    declareIndexes("'risk'");
    ScanVerticesRequest request =
        createScan("{'property': 'risk', 'eq': 1}").setPageSize(1).build();
    assertThat(collectVertices(readPages(request))).hasSize(2).doesNotHaveDuplicates();

    cluster.write(List.of(Mutations.deleteVertex(twins.getFirst())));

    assertThat(collectVertices(readPages(request)))
        .extracting(Vertex::getKey)
        .containsExactly(twins.getLast().getKey());
  }

  @Test
  void lookupOfLargeVerticesFitsInTheMemoryOfAScan() {
    cluster = new BlockingCluster(7, Map.of("query.max_memory", "640KiB"));
    Map<String, Object> properties = Map.of("risk", 1, "text", "x".repeat(20_000));
    cluster.write(
        IntStream.range(0, 100)
            .mapToObj(key -> Mutations.putVertex(createId(key), properties))
            .toList());
    ScanVerticesRequest request = createScan("{'property': 'risk', 'eq': 1}").build();
    List<Vertex> scannedVertices = collectVertices(readPages(request));

    declareIndexes("'risk'");

    List<ScanVerticesResponse> pages = readPages(request);
    assertThat(pages).allMatch(ScanVerticesResponse::getUsedPropertyIndex);
    assertThat(collectVertices(pages)).hasSize(100).isEqualTo(scannedVertices);
  }

  @Test
  void invalidDeclarationsAndPrefixesAreRefused() {
    cluster = new BlockingCluster(5, Map.of());
    assertThatThrownBy(() -> applySchema("{'strict': true, 'vertices': {'a': {'indexes': ['b']}}}"))
        .hasMessageContaining("lists 'b', which the strict schema does not declare");
    assertThatThrownBy(() -> declareIndexes("''")).hasMessageContaining("is required");
    assertThatThrownBy(() -> readPages(createScan("{'property': 'a', 'starts_with': 1}").build()))
        .hasMessageContaining("needs a string for starts_with");
  }

  private void assertExaminesOnlyMatches(String filter, int expectedCount) {
    List<ScanVerticesResponse> pages = readPages(createScan(filter).build());
    assertThat(pages).as(filter).hasSize(1);
    assertThat(pages.getFirst().getUsedPropertyIndex()).as(filter).isTrue();
    assertThat(pages.getFirst().getVerticesCount()).as(filter).isEqualTo(expectedCount);
    assertThat(pages.getFirst().getVerticesExamined()).as(filter).isEqualTo(expectedCount);
  }

  private void changeCluster(Random random, RandomLookups lookups) {
    int nodeId = random.nextInt(1, NODE_COUNT + 1);
    switch (random.nextInt(4)) {
      case 0 -> cluster.restartNode(nodeId);
      case 1 -> cluster.wipeNodes(nodeId);
      case 2 -> {
        cluster.crashNode(nodeId, Duration.ofSeconds(1));
        cluster.runFor(Duration.ofSeconds(3));
        writeRandomVertices(random, lookups, 0.1);
      }
      default -> IntStream.range(0, SHARD_COUNT).forEach(this::requestCheckpoint);
    }
    cluster.runFor(Duration.ofSeconds(3));
  }

  private void requestCheckpoint(int shard) {
    cluster.getReplica(cluster.findLeader(shard).orElseThrow(), shard).requestCheckpoint();
  }

  private void writeRandomVertices(Random random, RandomLookups lookups, double deleteFraction) {
    List<Mutation> mutations = new ArrayList<>();
    for (int key : random.ints(0, 1200).distinct().limit(900).toArray()) {
      VertexId vertex = key % 10 == 0 ? Elements.createVertexId("other", "o" + key) : createId(key);
      mutations.add(
          random.nextDouble() < deleteFraction
              ? Mutations.deleteVertex(vertex)
              : Mutations.putVertex(vertex, lookups.drawProperties()));
    }
    cluster.write(mutations);
  }

  private void assertScansForMatches(String filter, int expectedCount) {
    List<ScanVerticesResponse> pages = readPages(createScan(filter).build());
    assertThat(pages.getFirst().getUsedPropertyIndex()).isFalse();
    assertThat(collectVertices(pages)).hasSize(expectedCount);
  }

  private long sumIndexBytes() {
    return listIndexes().stream().mapToLong(PropertyIndexes::getMemoryBytes).sum();
  }

  private String getStatusText() {
    return cluster.call(StatusRequest.getDefaultInstance(), StatusResponse.parser()).toString();
  }

  private void putAccounts(int count) {
    cluster.write(
        IntStream.range(0, count)
            .mapToObj(
                key ->
                    Mutations.putVertex(
                        createId(key),
                        Map.of("email", "user" + key + ".example.com", "risk", key % 100)))
            .toList());
  }

  private void declareIndexes(String propertyNames) {
    applySchema("{'vertices': {'%s': {'indexes': [%s]}}}".formatted(LABEL, propertyNames));
  }

  private void applySchema(String schema) {
    var _ =
        cluster.call(
            parseJson("{'schema': " + schema + "}", ApplySchemaRequest.newBuilder()).build(),
            ApplySchemaResponse.parser());
  }

  private List<PropertyIndexes> listIndexes() {
    return IntStream.range(0, NODE_COUNT * SHARD_COUNT)
        .mapToObj(index -> cluster.getReplica(1 + index % NODE_COUNT, index / NODE_COUNT))
        .map(replica -> replica.getState().getGraph().getPropertyIndexes())
        .toList();
  }

  private List<ScanVerticesResponse> readPages(ScanVerticesRequest request) {
    List<ScanVerticesResponse> pages = new ArrayList<>();
    ScanVerticesRequest.Builder next = request.toBuilder();
    do {
      pages.add(cluster.call(next.build(), ScanVerticesResponse.parser()));
      next.setPageToken(pages.getLast().getNextPageToken());
    } while (!next.getPageToken().isEmpty());
    return pages;
  }

  private static List<Vertex> collectVertices(List<ScanVerticesResponse> pages) {
    return pages.stream().flatMap(page -> page.getVerticesList().stream()).toList();
  }

  /** Returns two vertices of one shard with the same position in its scan order. */
  private static List<VertexId> findVerticesWithEqualHash() {
    Map<Long, VertexId> verticesByPosition = new HashMap<>();
    for (int key = 0; ; key++) {
      VertexId vertex = createId(key);
      long hash = Slice.of(vertex.toByteArray()).hash64() & Integer.MAX_VALUE;
      VertexId other =
          verticesByPosition.put(
              hash * SHARD_COUNT + ShardRouting.getShard(vertex, SHARD_COUNT), vertex);
      if (other != null) {
        return List.of(other, vertex);
      }
    }
  }

  private static ScanVerticesRequest.Builder createScan() {
    return ScanVerticesRequest.newBuilder().setLabel(LABEL);
  }

  private static ScanVerticesRequest.Builder createScan(String filter) {
    return createScan().setFilter(parseJson(filter, Filter.newBuilder()));
  }

  private static VertexId createId(int key) {
    return Elements.createVertexId(LABEL, "a" + key);
  }
}
