package io.raftgraph.testing.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.TextFormat;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.FindPathsResponse;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.SubgraphResponse;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.simulation.BlockingCluster;
import io.raftgraph.testing.simulation.IndexedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Sends seeded random reads to an index node and to a node that uses the shards, and compares. */
final class IndexAgreementTest {
  private static final int SHARD_NODE = 1;
  private static final int ROUND_COUNT = 3;
  private static final int READS_PER_ROUND = 60;

  /** Only the shards read ahead for these conditions. */
  private static final Pattern READ_AHEAD_FIELDS =
      Pattern.compile(
          "vertex_filter|min_share|neighbor_edges \\{\\s+step \\{.*_count", Pattern.DOTALL);

  private final List<GetRequest.EdgeId> edges = new ArrayList<>();
  private int readCount;
  private int errorCount;
  private int indexAnswerCount;

  static Stream<Arguments> listCases() {
    return LongStream.range(0, Long.getLong("seeds", 1))
        .boxed()
        .flatMap(
            seed ->
                Stream.of(
                    Arguments.of(seed, Named.of("complete", IndexSchemas.COMPLETE), 1024, 65),
                    Arguments.of(seed + 1000, Named.of("complete", IndexSchemas.COMPLETE), 18, 40),
                    Arguments.of(seed + 4000, Named.of("newest", IndexSchemas.NEWEST), 1024, 30),
                    Arguments.of(seed + 2000, Named.of("partial", IndexSchemas.PARTIAL), 1024, 3),
                    Arguments.of(
                        seed + 3000,
                        Named.of("without labels", IndexSchemas.WITHOUT_LABELS),
                        1024,
                        3)));
  }

  @ParameterizedTest(name = "seed {0}, {1}, slices of {2} edges")
  @MethodSource("listCases")
  void bothPathsGiveTheSameResponsesAndErrors(
      long seed, Schema schema, int sliceEdgeCount, int minIndexPercent) {
    RandomRequests random = new RandomRequests(seed, true);
    Map<String, String> settings =
        Map.of("query.forward_to_index", "false", "query.slice_edges", "" + sliceEdgeCount);
    try (IndexedCluster indexed = new IndexedCluster(settings)) {
      writeElements(indexed.cluster, random);
      indexed.applySchema(schema);
      indexed.awaitReady();
      for (int round = 0; round < ROUND_COUNT; round++) {
        writeElements(indexed.cluster, random);
        for (int read = 0; read < READS_PER_ROUND; read++) {
          compareRandomReads(indexed.cluster, random);
        }
      }
      assertThat(indexed.getQueryCount("fallbacks", "reason", "error"))
          .isLessThanOrEqualTo(errorCount);
    }
    assertThat(100 * indexAnswerCount / readCount).isGreaterThanOrEqualTo(minIndexPercent);
  }

  /** The lists of two vertices have many leaves, and runs of equal timestamps across their ends. */
  @Test
  void bothPathsAgreeOnLongLists() {
    RandomRequests random = new RandomRequests(1, true);
    try (IndexedCluster indexed = new IndexedCluster(Map.of("query.forward_to_index", "false"))) {
      indexed.applySchema(IndexSchemas.COMPLETE);
      indexed.awaitReady();
      List<VertexId> hubs = RandomRequests.VERTICES.subList(0, 2);
      for (int batch = 0; batch < 6; batch++) {
        List<Mutation> puts = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
          GetRequest.EdgeId.Builder id = random.createEdgeId().toBuilder();
          puts.add(
              createPut(
                  id.setSource(random.chooseOne(hubs)).setKey(batch + "-" + index).build(),
                  random));
        }
        indexed.cluster.write(puts);
      }
      for (int read = 0; read < 300; read++) {
        TraverseRequest.Builder traversal =
            TraverseRequest.newBuilder()
                .addStart(random.chooseOne(hubs))
                .addSteps(random.createNestedStep().setLimit(random.chooseInteger(1, 300)))
                .setResult(TraverseRequest.Result.EDGES);
        if (random.chooseOneIn(2)) {
          traversal
              .setResult(TraverseRequest.Result.AGGREGATES)
              .getAggregatesBuilder()
              .addSum("amount");
        }
        compareResponses(indexed.cluster, traversal.build(), TraverseResponse.parser());
      }
    }
    assertThat(indexAnswerCount).isGreaterThan(readCount * 3 / 4);
  }

  /** The index writes these results as copies of earlier elements, with packed keys. */
  @Test
  void bothPathsAgreeOnLargeResultsWithKeysOfEveryForm() {
    RandomRequests random = new RandomRequests(2, true);
    Random values = new Random(2);
    VertexId hub = VertexId.newBuilder().setLabel("account").setKey(new UUID(1, 2) + "").build();
    try (IndexedCluster indexed = new IndexedCluster(Map.of("query.forward_to_index", "false"))) {
      indexed.applySchema(IndexSchemas.COMPLETE);
      indexed.awaitReady();
      for (int batch = 0; batch < 8; batch++) {
        List<Mutation> puts = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
          VertexId neighbor =
              random.chooseOne(RandomRequests.VERTICES).toBuilder()
                  .setKey(createKey(values))
                  .build();
          PutVertex.Builder row =
              PutVertex.newBuilder()
                  .setVertex(neighbor)
                  .addAllProperties(varyValues(random.createVertexProperties(), values));
          puts.add(Mutation.newBuilder().setPutVertex(row).build());
          boolean isIncoming = random.chooseOneIn(3);
          GetRequest.EdgeId.Builder id =
              random.createEdgeId().toBuilder()
                  .setSource(isIncoming ? neighbor : hub)
                  .setTarget(isIncoming ? hub : neighbor);
          random.runOneIn(2, () -> id.setKey(createKey(values)));
          Mutation.Builder put = createPut(id.build(), random).toBuilder();
          put.getPutEdgeBuilder()
              .clearProperties()
              .addAllProperties(varyValues(random.createProperties(), values));
          puts.add(put.build());
        }
        indexed.cluster.write(puts);
      }
      for (int read = 0; read < 150; read++) {
        Step.Builder step = random.createNestedStep().setLimit(random.chooseInteger(1, 500));
        random.runOneIn(2, () -> step.setVertexFilter(random.createFilter()));
        TraverseRequest.Builder traversal =
            TraverseRequest.newBuilder().addStart(hub).addSteps(step);
        if (random.chooseOneIn(3)) {
          traversal
              .setResult(TraverseRequest.Result.EDGES)
              .addAllEdgeProperties(random.choosePropertyNames());
        } else {
          traversal.addAllVertexProperties(random.choosePropertyNames());
        }
        compareResponses(indexed.cluster, traversal.build(), TraverseResponse.parser());
      }
    }
    assertThat(indexAnswerCount).isGreaterThan(readCount / 2);
  }

  @Test
  void indexWithoutWholeEdgesReturnsOnlyTheirIdentities() {
    RandomRequests random = new RandomRequests(3, true);
    try (IndexedCluster indexed = new IndexedCluster(Map.of("query.forward_to_index", "false"))) {
      writeElements(indexed.cluster, random);
      indexed.applySchema(IndexSchemas.PARTIAL);
      indexed.awaitReady();
      TraverseRequest request =
          TraverseRequest.newBuilder()
              .addAllStart(RandomRequests.VERTICES)
              .addSteps(Step.newBuilder().addLabels("transfer"))
              .setResult(TraverseRequest.Result.EDGES)
              .addAllResponseFields(List.of("edges.source", "edges.target.key", "edges.key"))
              .build();
      Function<TraverseRequest, TraverseResponse> indexNode =
          sent -> indexed.cluster.call(IndexedCluster.INDEX_NODE, sent, TraverseResponse.parser());

      TraverseResponse response = indexNode.apply(request);

      assertThat(response.getAnsweredByIndex()).isTrue();
      assertThat(listIdentities(response))
          .isNotEmpty()
          .isEqualTo(
              listIdentities(indexed.cluster.call(SHARD_NODE, request, TraverseResponse.parser())));
      for (String path : List.of("edges", "edges.version", "edges.properties.name")) {
        TraverseRequest widerRequest = request.toBuilder().addResponseFields(path).build();
        assertThat(indexNode.apply(widerRequest).getAnsweredByIndex()).as(path).isFalse();
      }
    }
  }

  @ParameterizedTest(name = "seed {0}, {1}, slices of {2} edges")
  @MethodSource("listCases")
  void bothPathsAgreeAtTheLimitOfTheEdgeBudget(long seed, Schema schema, int sliceEdgeCount) {
    RandomRequests random = new RandomRequests(seed, true);
    Map<String, String> settings =
        Map.of("query.forward_to_index", "false", "query.slice_edges", "" + sliceEdgeCount);
    try (IndexedCluster indexed = new IndexedCluster(settings)) {
      writeElements(indexed.cluster, random);
      writeElements(indexed.cluster, random);
      indexed.applySchema(schema);
      indexed.awaitReady();
      for (int read = 0; read < READS_PER_ROUND; read++) {
        compareAtBudgetLimit(
            indexed.cluster,
            new RandomTraversals(random).createTraversal(),
            TraverseResponse.parser());
        compareAtBudgetLimit(
            indexed.cluster, random.createPathSearch(), FindPathsResponse.parser());
        compareAtBudgetLimit(
            indexed.cluster, random.createShortestPathSearch(), FindPathsResponse.parser());
        compareAtBudgetLimit(
            indexed.cluster, random.createSubgraphRequest(), SubgraphResponse.parser());
      }
    }
    assertThat(errorCount).isGreaterThan(readCount / 4);
  }

  /** Compares with a budget of exactly the edges that the shards examine, and with one less. */
  private void compareAtBudgetLimit(
      BlockingCluster cluster, Message request, Parser<? extends Message> parser) {
    Message response = callNode(cluster, SHARD_NODE, request, parser, false);
    var examinedField = response.getDescriptorForType().findFieldByName("edges_examined");
    long examinedCount = examinedField == null ? 0 : (Long) response.getField(examinedField);
    var budgetField = request.getDescriptorForType().findFieldByName("max_edges_examined");
    for (long budget = Math.max(1, examinedCount - 1); budget <= examinedCount; budget++) {
      compareResponses(cluster, request.toBuilder().setField(budgetField, budget).build(), parser);
    }
  }

  private static List<Edge> listIdentities(TraverseResponse response) {
    return response.getEdgesList().stream()
        .map(edge -> edge.toBuilder().clearProperties().clearVersion().build())
        .toList();
  }

  private static String createKey(Random random) {
    String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
    return switch (random.nextInt(10)) {
      case 0, 1 -> HexFormat.of().toHexDigits(random.nextLong());
      case 2 -> uuid.toUpperCase(Locale.ROOT);
      case 3 -> "k".repeat(random.nextInt(150)) + uuid;
      case 4 -> uuid.substring(random.nextInt(20));
      default -> uuid;
    };
  }

  /** Gives some integers and strings a random encoded size. */
  private static List<Property> varyValues(List<Property> properties, Random random) {
    List<Property> varied = new ArrayList<>();
    for (Property property : properties) {
      Property.Builder builder = property.toBuilder();
      if (property.hasIntegerValue() && random.nextInt(3) == 0) {
        builder.setIntegerValue(random.nextLong() >> random.nextInt(Long.SIZE));
      } else if (property.hasStringValue() && random.nextInt(3) == 0) {
        builder.setStringValue(
            "v".repeat(random.nextInt(1 << random.nextInt(9))) + random.nextInt(3));
      }
      varied.add(builder.build());
    }
    return varied;
  }

  private static Mutation createPut(GetRequest.EdgeId id, RandomRequests random) {
    PutEdge.Builder put =
        PutEdge.newBuilder()
            .setSource(id.getSource())
            .setLabel(id.getLabel())
            .setTarget(id.getTarget())
            .setKey(id.getKey())
            .setTimestampMs(random.chooseTimestampMs())
            .addAllProperties(random.createProperties())
            .setReplace(true);
    return Mutation.newBuilder().setPutEdge(put).build();
  }

  private void writeElements(BlockingCluster cluster, RandomRequests random) {
    cluster.write(List.of(Mutations.deleteVertex(random.chooseOne(RandomRequests.VERTICES))));
    for (int index = 0; index < RandomRequests.VERTICES.size(); index++) {
      PutVertex.Builder put =
          PutVertex.newBuilder()
              .setVertex(random.chooseOne(RandomRequests.VERTICES))
              .addAllProperties(random.createVertexProperties())
              .setReplace(true);
      cluster.write(List.of(Mutation.newBuilder().setPutVertex(put).build()));
    }
    for (int index = 0; index < 35; index++) {
      GetRequest.EdgeId id = random.createEdgeId();
      edges.add(id);
      cluster.write(List.of(createPut(id, random)));
    }
    // The edges of the deleted vertex are removed in the background.
    cluster.runFor(Duration.ofMillis(200));
  }

  private void compareRandomReads(BlockingCluster cluster, RandomRequests random) {
    long maxEdgeCount = random.chooseOneIn(4) ? random.chooseInteger(1, 40) : 0;
    for (int index = 0; index < 3; index++) {
      TraverseRequest.Builder traversal =
          new RandomTraversals(random)
              .createTraversal().toBuilder().setMaxEdgesExamined(maxEdgeCount);
      if (traversal.hasAggregates() && random.chooseOneIn(10)) {
        traversal.getAggregatesBuilder().addSum("flag");
      }
      compareResponses(cluster, traversal.build(), TraverseResponse.parser());
    }
    for (FindPathsRequest search :
        List.of(random.createPathSearch(), random.createShortestPathSearch())) {
      compareResponses(
          cluster,
          search.toBuilder()
              .setMaxEdgesExamined(maxEdgeCount)
              .addAllEdgeProperties(random.choosePropertyNames())
              .build(),
          FindPathsResponse.parser());
    }
    compareResponses(cluster, random.createSubgraphRequest(), SubgraphResponse.parser());
    GetRequest.Builder get = GetRequest.newBuilder().addAllProperties(random.choosePropertyNames());
    if (random.chooseOneIn(2)) {
      get.setVertex(random.chooseVertex());
    } else {
      get.setEdge(random.chooseOneIn(3) ? random.createEdgeId() : random.chooseOne(edges));
    }
    compareResponses(cluster, get.build(), GetResponse.parser());
  }

  private void compareResponses(
      BlockingCluster cluster, Message request, Parser<? extends Message> parser) {
    readCount++;
    String text = TextFormat.printer().printToString(request);
    boolean readsAhead = READ_AHEAD_FIELDS.matcher(text).find();
    Message expected = callNode(cluster, SHARD_NODE, request, parser, readsAhead);
    assertThat(callNode(cluster, IndexedCluster.INDEX_NODE, request, parser, readsAhead))
        .as(text)
        .isEqualTo(expected);
  }

  /** Returns the error, or the response without the fields that describe its execution. */
  private Message callNode(
      BlockingCluster cluster,
      int node,
      Message request,
      Parser<? extends Message> parser,
      boolean readsAhead) {
    Message.Builder response;
    try {
      response = cluster.call(node, request, parser).toBuilder();
    } catch (RaftGraphException e) {
      errorCount += node == SHARD_NODE ? 1 : 0;
      return e.getDetail();
    }
    for (var field : List.copyOf(response.getAllFields().keySet())) {
      boolean isIndexFlag = field.getName().equals("answered_by_index");
      if (isIndexFlag) {
        assertThat(node).isEqualTo(IndexedCluster.INDEX_NODE);
        indexAnswerCount++;
      }
      if (isIndexFlag
          || field.getName().equals("shards")
          || (readsAhead && field.getName().equals("edges_examined"))) {
        response.clearField(field);
      }
    }
    return response.build();
  }
}
