package io.raftgraph.testing.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.TextFormat;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.FindPathsResponse;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.SubgraphResponse;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.simulation.BlockingCluster;
import io.raftgraph.testing.simulation.IndexedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
