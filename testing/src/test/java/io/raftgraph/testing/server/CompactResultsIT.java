package io.raftgraph.testing.server;

import static io.raftgraph.client.Elements.createVertexId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import io.raftgraph.client.Mutations;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.CompactResultsHeader;
import io.raftgraph.protocol.compact.CompactDecoder;
import io.raftgraph.protocol.compact.CompactEncoder;
import io.raftgraph.protocol.v1.BatchCall;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.GraphServiceGrpc;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.ShardRead;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.testing.process.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An index node's results with long runs decode to those of the shards, for every client. */
class CompactResultsIT {
  private static final VertexId HUB = createVertexId("a", "hub");
  private static final int UNIFORM_EDGE_COUNT = 280;
  private static final int VARIED_EDGE_COUNT = 150;
  private static final String SCHEMA =
      """
      vertices {key: 'a' value {properties {key: 'n' value: 'integer'}
        properties {key: 's' value: 'string'} properties {key: 'd' value: 'double'}}}
      edges {key: 'e' value {properties {key: 'n' value: 'integer'}
        properties {key: 's' value: 'string'} properties {key: 'd' value: 'double'}}}
      traversal_index {
        vertices {key: 'a' value {names: ['d', 'n', 's']}}
        edges {key: 'e' value {
          directions: ['out', 'in'] properties: ['d', 'n', 's'] whole_edges: true}}}
      """;

  @TempDir static Path directory;
  private static TestCluster cluster;
  private static final Map<TraverseRequest, TraverseResponse> SHARD_RESPONSES = new HashMap<>();

  @BeforeAll
  static void startNode() throws TextFormat.ParseException {
    cluster =
        TestCluster.start(
            directory,
            options ->
                options
                    .setNodeCount(1)
                    .setShardCount(8)
                    .putSetting("node.traversal_index", "true"));
    writeNeighbors(new Random(1));
    for (Direction direction : List.of(Direction.OUT, Direction.IN)) {
      TraverseRequest base = createRequest(direction);
      for (TraverseRequest.Builder request :
          List.of(
              base.toBuilder(),
              base.toBuilder().addAllVertexProperties(List.of("d", "n", "s")),
              base.toBuilder().addVertexProperties("n").setConsistency(Consistency.FOLLOWER),
              base.toBuilder().setResult(TraverseRequest.Result.EDGES),
              base.toBuilder().setResult(TraverseRequest.Result.EDGES).addEdgeProperties("s"))) {
        SHARD_RESPONSES.put(request.build(), cluster.getClient().traverse(request.build()));
      }
    }
    cluster.getClient().applySchema(TextFormat.parse(SCHEMA, Schema.class));
  }

  @AfterAll
  static void stopNode() {
    cluster.close();
  }

  @Test
  void indexReturnsTheElementsAndShardsThatTheShardsReturn() {
    SHARD_RESPONSES.forEach(
        (request, expected) -> {
          TraverseResponse response =
              await()
                  .atMost(TestCluster.TIMEOUT)
                  .until(
                      () -> cluster.getClient().traverse(request),
                      TraverseResponse::getAnsweredByIndex);

          assertThat(expected.getAnsweredByIndex()).isFalse();
          assertThat(response.getVerticesList()).isEqualTo(expected.getVerticesList());
          assertThat(response.getEdgesList()).isEqualTo(expected.getEdgesList());
          assertThat(response.getShardsList()).hasSameSizeAs(expected.getShardsList());
          for (ShardRead earlier : expected.getShardsList()) {
            assertThat(response.getShardsList())
                .filteredOn(read -> read.getShard() == earlier.getShard())
                .singleElement()
                .extracting(ShardRead::getAppliedIndex)
                .matches(index -> index >= earlier.getAppliedIndex());
          }
        });
  }

  @Test
  void onlyAClientThatAcceptsRunsGetsThem() {
    TraverseRequest request =
        createRequest(Direction.OUT).toBuilder().addVertexProperties("n").build();
    Metadata headers = new Metadata();
    headers.put(CompactResultsHeader.KEY, CompactResultsHeader.FORMAT_VERSION);
    ByteString withoutRuns = readCompactResult(request, headers);
    headers.put(CompactResultsHeader.RUNS_KEY, CompactResultsHeader.FORMAT_VERSION);
    ByteString withRuns = readCompactResult(request, headers);

    byte[] plain = decodeResult(withoutRuns);
    WireWriter expected = new WireWriter();
    new CompactEncoder().encode(plain, 0, plain.length).writeEncoding(expected);
    assertThat(withoutRuns.toByteArray()).isEqualTo(expected.toByteArray());
    assertThat(withRuns.size()).isLessThan(withoutRuns.size());
  }

  private static TraverseRequest createRequest(Direction direction) {
    return TraverseRequest.newBuilder()
        .addStart(HUB)
        .addSteps(Step.newBuilder().addLabels("e").setDirection(direction).setLimit(1000))
        .build();
  }

  /** The outgoing edges have one shape, and the incoming ones differ in every size. */
  private static void writeNeighbors(Random random) {
    List<Mutation> puts = new ArrayList<>();
    for (int index = 0; index < UNIFORM_EDGE_COUNT + VARIED_EDGE_COUNT; index++) {
      boolean isUniform = index < UNIFORM_EDGE_COUNT;
      VertexId neighbor = createVertexId("a", createKey(random, isUniform ? 0 : random.nextInt(7)));
      Map<String, Object> properties = new HashMap<>();
      properties.put("n", random.nextLong() >> random.nextInt(isUniform ? 40 : 0, Long.SIZE));
      if (!isUniform && random.nextInt(8) > 0) {
        properties.put("d", random.nextDouble());
        properties.put("s", "v".repeat(random.nextInt(1 << random.nextInt(9))));
      }
      puts.add(Mutations.putVertex(neighbor, properties));
      String key = isUniform ? "k" + index : createKey(random, random.nextInt(7));
      Mutation.Builder edge =
          Mutations.putEdge(
              isUniform ? HUB : neighbor, "e", isUniform ? neighbor : HUB, key, properties)
              .toBuilder();
      edge.getPutEdgeBuilder()
          .setTimestampMs((1L << 40) + (random.nextLong(1L << 40) >> random.nextInt(40)));
      puts.add(edge.build());
    }
    cluster.getClient().write(puts.toArray(Mutation[]::new));
  }

  private static String createKey(Random random, int form) {
    String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
    return switch (form) {
      case 0, 1 -> uuid;
      case 2 -> HexFormat.of().toHexDigits(random.nextLong());
      case 3, 4 -> ("AZ_az-09" + uuid + uuid).substring(random.nextInt(8), random.nextInt(9, 70));
      case 5 -> "é " + uuid.substring(random.nextInt(20));
      default -> "k".repeat(random.nextInt(120)) + uuid;
    };
  }

  /** Repeats the call until the index answers it. */
  private static ByteString readCompactResult(TraverseRequest request, Metadata headers) {
    try (RawGrpcClient grpc = new RawGrpcClient(cluster.getLauncher().getNode(1).grpcAddress())) {
      var stream =
          GraphServiceGrpc.newBlockingV2Stub(
                  ClientInterceptors.intercept(
                      grpc.channel, MetadataUtils.newAttachHeadersInterceptor(headers)))
              .batch();
      return await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  RawGrpcClient.sendBatch(
                          stream, List.of(BatchCall.newBuilder().setTraverse(request)))
                      .getFirst()
                      .getCompact(),
              compact -> !compact.isEmpty() && isAnsweredByIndex(decodeResult(compact)));
    }
  }

  private static boolean isAnsweredByIndex(byte[] response) {
    return new Slice()
        .wrap(response, 0, response.length)
        .parseMessage(TraverseResponse.parser())
        .getAnsweredByIndex();
  }

  private static byte[] decodeResult(ByteString compact) {
    CompactDecoder decoder = new CompactDecoder();
    int length = decoder.decode(compact.toByteArray(), 0, compact.size());
    return ByteString.copyFrom(decoder.getOutput(), 0, length).toByteArray();
  }
}
