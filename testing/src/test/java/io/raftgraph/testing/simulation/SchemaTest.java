package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.BlockingCluster.NODE_COUNT;
import static io.raftgraph.testing.simulation.BlockingCluster.SHARD_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.graph.schema.ShardSchema;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.GetSchemaRequest;
import io.raftgraph.protocol.v1.GetSchemaResponse;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.server.api.ApiMethods;
import io.raftgraph.server.json.ProtoJson;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SchemaTest {
  private static final String DECLARATIONS =
      """
      'vertices': {'account': {'properties': {'risk': 'integer', 'score': 'double', 'tags': 'list<string>', 'weights': 'list<double>'}}},
      'edges': {'paid': {'properties': {'amount': 'integer'}}}""";
  private static final Schema TYPED = parseSchema("{" + DECLARATIONS + "}");
  private static final Schema STRICT = TYPED.toBuilder().setStrict(true).build();
  private static final VertexId PAYER = BlockingCluster.findVertex("account", 0);
  private static final VertexId PAYEE = BlockingCluster.findVertex("account", 1);

  /** A scan of {@link #putPayments} takes about 2 s. */
  private final BlockingCluster cluster =
      new BlockingCluster(1, Map.of("schema.scan.rate", "16KiB"));

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'properties': {'risk': '100'} | property 'risk' of vertex label 'account' is declared as integer, but the value is a string
          'properties': {'risk': 1.0} | is declared as integer, but the value is a double
          'properties': {'risk': [1]} | is declared as integer, but the value is a list
          'increments': {'risk': 0.5} | is declared as integer, but the value is a double
          'increments': {'tags': 1} | is declared as list<string>, but the value is an integer
          'properties': {'tags': ['a', true]} | is declared as list<string>, but an element is a boolean
          'properties': {'score': 9007199254740993} | is declared as double, but the value is an integer
          """)
  void wrongTypeIsRefusedAndChangesNothing(String fields, String expectedMessage) {
    cluster.write(List.of(Mutations.putVertex(PAYER, Map.of("risk", 1))));
    applySchema(TYPED);
    Mutation.Builder put = parseJson("{'put_vertex': {" + fields + "}}", Mutation.newBuilder());
    put.getPutVertexBuilder().setVertex(PAYER);

    assertThatThrownBy(() -> cluster.write(List.of(createPayment("k", 1), put.build())))
        .hasMessageStartingWith("INVALID_ARGUMENT: mutations[1]: ")
        .hasMessageEndingWith(expectedMessage);
    assertThat(cluster.getChanges(0)).hasSize(1);
  }

  @Test
  void integersOfADoublePropertyAreStoredAsDoubles() {
    applySchema(TYPED);
    Mutation.Builder put =
        Mutations.putVertex(PAYER, Map.of("weights", List.of(0, 2.5), "tags", List.of(), "n", 1))
            .toBuilder();
    put.getPutVertexBuilder().addIncrements(Elements.createProperty("score", 3));

    cluster.write(List.of(put.build()));

    assertThat(
            Elements.toMap(
                cluster.get(GetRequest.newBuilder().setVertex(PAYER).build()).getPropertiesList()))
        .isEqualTo(Map.of("weights", List.of(0.0, 2.5), "tags", List.of(), "n", 1L, "score", 3.0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          write | 'mutations': [{'put_vertex': {'vertex': {'label': 'typo', 'key': 'a'}}}]
          write | 'mutations': [{'put_vertex': {'vertex': $, 'properties': {'typo': 1}}}]
          write | 'mutations': [{'put_vertex': {'vertex': $, 'properties': {'typo': null}}}]
          write | 'mutations': [{'put_vertex': {'vertex': $, 'increments': {'typo': 1}}}]
          write | 'mutations': [{'put_vertex': {'vertex': $, 'if_match': {'not': {'property': 'typo', 'eq': 1}}}}]
          write | 'mutations': [{'put_edge': {'source': $, 'label': 'typo', 'target': $}}]
          write | 'mutations': [{'put_edge': {'source': $, 'label': 'paid', 'target': {'label': 'typo', 'key': 'a'}}}]
          write | 'mutations': [{'delete_vertex': {'vertex': {'label': 'typo', 'key': 'a'}, 'erase': true}}]
          write | 'mutations': [{'delete_edge': {'source': $, 'label': 'typo', 'target': $}}]
          write | 'mutations': [{'delete_edges': {'vertex': $, 'labels': ['typo']}}]
          get | 'vertex': $, 'properties': ['typo']
          get | 'edge': {'source': $, 'label': 'typo', 'target': $}
          traverse | 'start': [{'label': 'typo', 'key': 'a'}], 'steps': [{}]
          traverse | 'start': [$], 'steps': [{'labels': ['paid', 'typo']}]
          traverse | 'start': [$], 'steps': [{'edge_filter': {'or': [{'property': 'typo', 'eq': 1}]}}]
          traverse | 'start': [$], 'steps': [{'neighbor_edges': [{'step': {'vertex_labels': ['typo']}, 'min_count': 1}]}]
          traverse | 'start': [$], 'steps': [{}], 'result': 'AGGREGATES', 'aggregates': {'sum': ['typo']}
          traverse | 'start': [$], 'steps': [{}], 'result': 'EDGES', 'order_by': [{'field': 'properties.typo'}]
          find_paths | 'start': $, 'max_hops': 2, 'until': {'property': 'typo', 'eq': 1}
          subgraph | 'start': $, 'max_hops': 2, 'vertex_properties': ['typo']
          scan_vertices | 'label': 'typo'
          """)
  void undeclaredNameIsRefusedOnlyInStrictMode(String method, String fields) {
    Message request = parseRequest(method, fields);
    applySchema(STRICT);
    assertThatThrownBy(() -> cluster.call(1, request, Empty.parser()))
        .hasMessageStartingWith("INVALID_ARGUMENT")
        .hasMessageContainingAll("'typo'", "is not declared in the strict schema");

    applySchema(TYPED);
    assertThat(cluster.call(1, request, Empty.parser()).getSerializedSize()).isPositive();
  }

  @Test
  void strictModeTellsVertexPropertiesFromEdgeProperties() {
    applySchema(STRICT);
    cluster.write(List.of(createPayment("k", 1)));
    String fields =
        "'start': [$], 'steps': [{'labels': ['paid'], 'edge_filter': {'property': '%s', 'gt': 0}, 'vertex_filter': {'property': 'risk', 'exists': false}}]";

    assertThat(
            cluster
                .call(
                    parseRequest("traverse", fields.formatted("amount")), TraverseResponse.parser())
                .getVerticesCount())
        .isEqualTo(1);
    assertThatThrownBy(
            () -> cluster.call(parseRequest("traverse", fields.formatted("risk")), Empty.parser()))
        .hasMessageContaining("edge property 'risk' is not declared");
  }

  @Test
  void violatedChangeIsRefusedWithExamplesThatReachNoFile() {
    Schema former = TYPED.toBuilder().clearEdges().build();
    long version = applySchema(former);
    cluster.write(List.of(createPayment("good", 1), createPayment("bad-edge-key", "100")));

    RaftGraphException refusal =
        catchThrowableOfType(RaftGraphException.class, () -> applySchema(TYPED));

    assertThat(refusal.getCode()).isEqualTo(ErrorCode.CONDITION_FAILED);
    assertThat(refusal.getDetail().getSchemaViolationsList())
        .singleElement()
        .satisfies(violation -> assertThat(violation.getEdge().getKey()).isEqualTo("bad-edge-key"));
    assertThat(cluster.cluster.observer.getEntries(SHARD_COUNT))
        .noneMatch(
            entry -> ByteString.copyFrom(entry.payload()).toStringUtf8().contains("bad-edge-key"));
    assertThat(getSchema())
        .isEqualTo(GetSchemaResponse.newBuilder().setSchema(former).setVersion(version).build());
    cluster.write(List.of(createPayment("bad-edge-key", 100)));
    assertThat(applySchema(TYPED)).isGreaterThan(version);
  }

  @Test
  void violatingWriteDuringTheValidationSucceedsAndEndsTheChange() {
    putPayments();
    CompletableFuture<byte[]> change = startValidation(TYPED);

    // The scan has passed this shard.
    cluster.write(
        List.of(
            Mutations.putVertex(BlockingCluster.findVertex("account", 2), Map.of("risk", "high"))));
    cluster.runUntil(change::isDone);

    assertThat(change.exceptionNow()).hasMessageContaining("in a write during the validation");
    assertThat(getSchema().getVersion()).isZero();
  }

  @Test
  void changeOutlivesItsClientAndTheMetadataLeader() {
    putPayments();
    startValidation(TYPED).cancel(false);

    cluster.restartNode(cluster.findLeader(SHARD_COUNT).orElseThrow());
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(getSchema().getSchema()).isEqualTo(TYPED);
    assertPaymentTypeIsEnforced(1);
  }

  @Test
  void laterApplyReplacesARunningOne() {
    putPayments();
    CompletableFuture<byte[]> change = startValidation(TYPED);

    applySchema(Schema.getDefaultInstance());
    cluster.runUntil(change::isDone);

    assertThat(change.exceptionNow()).hasMessageContaining("a concurrent apply has replaced");
    assertThat(cluster.write(List.of(createPayment("k", "100"))).getResultsCount()).isEqualTo(1);
  }

  @Test
  void acceptedChangeSucceedsAlthoughALaterOneFollowsIt() {
    ApplySchemaRequest poll = acceptWithoutWaiting("{'vertices': {'account': {'indexes': ['a']}}}");
    long version = getSchema().getVersion();

    applySchema(parseSchema("{'vertices': {'account': {'indexes': ['a', 'b']}}}"));

    assertThat(cluster.call(poll, ApplySchemaResponse.parser()).getVersion()).isEqualTo(version);
  }

  @Test
  void acceptedChangeThatIsNoLongerEnforcedIsPartiallyApplied() {
    applySchema(STRICT);
    ApplySchemaRequest poll =
        acceptWithoutWaiting(
            "{" + DECLARATIONS.replace("'account': {", "'account': {'indexes': ['risk'], ") + "}");

    applySchema(Schema.getDefaultInstance());

    assertThatThrownBy(() -> cluster.call(poll, ApplySchemaResponse.parser()))
        .hasMessageStartingWith("PARTIALLY_APPLIED");
  }

  /** Starts a change that builds an index, and returns the request that waits for it. */
  private ApplySchemaRequest acceptWithoutWaiting(String schema) {
    putPayments();
    ApplySchemaRequest.Builder request =
        ApplySchemaRequest.newBuilder().setSchema(parseSchema(schema)).setWaitMs(0);
    cluster.stallBackgroundTasks(true);
    ApplySchemaResponse pending = cluster.call(request.build(), ApplySchemaResponse.parser());
    assertThat(pending.hasPendingChange()).isTrue();
    cluster.stallBackgroundTasks(false);
    return request.clearWaitMs().setPendingChange(pending.getPendingChange()).build();
  }

  @Test
  void repeatWithAStaleVersionLeavesARunningChange() {
    putPayments();
    ApplySchemaRequest first =
        ApplySchemaRequest.newBuilder()
            .setSchema(parseSchema("{'vertices': {'other': {}}}"))
            .setExpectedVersion(0)
            .build();
    cluster.call(first, ApplySchemaResponse.parser());
    CompletableFuture<byte[]> change = startValidation(TYPED);

    cluster.call(first, ApplySchemaResponse.parser());

    cluster.runUntil(change::isDone);
    assertThat(change).isCompleted();
    assertThat(getSchema().getSchema()).isEqualTo(TYPED);
  }

  @Test
  void expectedVersionPreventsALostUpdate() {
    long version = applySchema(TYPED);
    ApplySchemaRequest.Builder request = ApplySchemaRequest.newBuilder().setSchema(STRICT);

    assertThatThrownBy(
            () -> cluster.call(request.setExpectedVersion(0).build(), ApplySchemaResponse.parser()))
        .hasMessageStartingWith("CONDITION_FAILED");
    request.setExpectedVersion(version);
    ApplySchemaResponse response = cluster.call(request.build(), ApplySchemaResponse.parser());
    assertThat(cluster.call(request.build(), ApplySchemaResponse.parser())).isEqualTo(response);
  }

  @Test
  void retryOfAnAppliedWriteKeepsItsOutcomeUnderANewSchema() {
    WriteRequest write =
        WriteRequest.newBuilder().setRequestId("r").addMutations(createPayment("k", "100")).build();
    cluster.call(write, WriteResponse.parser());
    cluster.write(List.of(createPayment("k", 100)));
    applySchema(TYPED);

    assertThat(cluster.call(write, WriteResponse.parser()).getDuplicate()).isTrue();
  }

  @Test
  void nodeThatMissedAChangeRefusesNoNewlyDeclaredLabel() {
    applySchema(STRICT.toBuilder().clearEdges().build());
    cluster.runFor(Duration.ofSeconds(5));
    int metadataNode = cluster.findLeader(SHARD_COUNT).orElseThrow();
    int staleNode = metadataNode % NODE_COUNT + 1;
    cluster.crashNode(staleNode, Duration.ofHours(1));
    cluster.call(
        metadataNode, ApplySchemaRequest.newBuilder().setSchema(STRICT).build(), Empty.parser());
    cluster.restartNode(staleNode);
    // The node cannot store, and so does not use, newer metadata.
    cluster.cluster.getMachine(staleNode).stallsBackgroundTasks = true;

    Message query = parseRequest("traverse", "'start': [$], 'steps': [{'labels': ['paid']}]");
    assertThat(cluster.call(staleNode, query, TraverseResponse.parser()).getMissingStartList())
        .containsExactly(PAYER);
  }

  @Test
  void shardsEnforceTheSchemaWithoutTheMetadataGroup() {
    try (BlockingCluster unreplicated = new BlockingCluster(1, 1, Map.of())) {
      unreplicated.call(
          ApplySchemaRequest.newBuilder().setSchema(STRICT).build(), ApplySchemaResponse.parser());
      int metadataNode = unreplicated.findLeader(SHARD_COUNT).orElseThrow();
      int node = metadataNode % NODE_COUNT + 1;
      VertexId vertex = findVertexOnNode(unreplicated, node);
      unreplicated.crashNode(metadataNode, Duration.ofHours(1));
      unreplicated.crashNode(node, Duration.ZERO);
      unreplicated.runFor(Duration.ofSeconds(10));

      unreplicated.call(
          node,
          Mutations.createRequest(Mutations.putVertex(vertex, Map.of("risk", 1))),
          WriteResponse.parser());
      assertThatThrownBy(
              () ->
                  unreplicated.call(
                      node,
                      Mutations.createRequest(Mutations.putVertex(vertex, Map.of("risk", "1"))),
                      WriteResponse.parser()))
          .hasMessageContaining("is declared as integer");
      assertThat(
              unreplicated
                  .call(
                      node, GetRequest.newBuilder().setVertex(vertex).build(), GetResponse.parser())
                  .getFound())
          .isTrue();
    }
  }

  @Test
  void changeReportsAnUnavailableShardAndEndsWhenItReturns() {
    try (BlockingCluster unreplicated = new BlockingCluster(1, 1, Map.of())) {
      unreplicated.runFor(Duration.ofSeconds(3));
      int metadataNode = unreplicated.findLeader(SHARD_COUNT).orElseThrow();
      unreplicated.isolateNode(metadataNode % NODE_COUNT + 1);
      ApplySchemaRequest request = ApplySchemaRequest.newBuilder().setSchema(TYPED).build();

      assertThatThrownBy(() -> unreplicated.call(metadataNode, request, Empty.parser()))
          .hasMessageStartingWith("OUTCOME_UNKNOWN: the change waits for the shards [");
      unreplicated.healNetwork();
      unreplicated.runFor(Duration.ofSeconds(10));

      assertThat(
              unreplicated
                  .call(GetSchemaRequest.getDefaultInstance(), GetSchemaResponse.parser())
                  .getSchema())
          .isEqualTo(TYPED);
    }
  }

  /** Each node in turn is lost with the only replicas of its groups, once the metadata group. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void rebuiltGroupsEnforceAndChangeTheSchema(int lostNode) {
    try (BlockingCluster unreplicated = new BlockingCluster(1, 1, Map.of())) {
      int node = lostNode % NODE_COUNT + 1;
      ApplySchemaRequest.Builder request = ApplySchemaRequest.newBuilder();
      unreplicated.call(node, request.setSchema(TYPED).build(), Empty.parser());
      unreplicated.runFor(Duration.ofSeconds(3));
      unreplicated.crashNode(lostNode, Duration.ofDays(1));
      unreplicated.runFor(Duration.ofSeconds(10));
      unreplicated.forceLeader(node);
      List<WriteRequest> writes =
          IntStream.range(0, SHARD_COUNT)
              .mapToObj(shard -> BlockingCluster.findVertex("account", shard))
              .map(id -> Mutations.createRequest(Mutations.putVertex(id, Map.of("risk", "1"))))
              .toList();

      for (WriteRequest write : writes) {
        assertThatThrownBy(() -> unreplicated.call(node, write, Empty.parser()))
            .hasMessageContaining("is declared as integer");
      }
      unreplicated.call(node, request.setSchema(STRICT).build(), Empty.parser());
      unreplicated.call(
          node, request.setSchema(Schema.getDefaultInstance()).build(), Empty.parser());
      for (WriteRequest write : writes) {
        assertThat(unreplicated.call(node, write, WriteResponse.parser()).getResultsCount())
            .isOne();
      }
    }
  }

  @Test
  void validationWaitsForTheMirrorOfACorrectedEdge() {
    try (BlockingCluster unreplicated = new BlockingCluster(1, 1, Map.of())) {
      SchemaChecker checker = new SchemaChecker(SHARD_COUNT, new Coverage());
      unreplicated.cluster.observer.commitListener =
          (replica, entry, _) -> checker.checkCommit(replica, entry);
      unreplicated.runFor(Duration.ofSeconds(3));
      int metadataNode = unreplicated.findLeader(SHARD_COUNT).orElseThrow();
      int sourceNode = metadataNode % NODE_COUNT + 1;
      int targetNode = sourceNode % NODE_COUNT + 1;
      VertexId source = findVertexOnNode(unreplicated, sourceNode);
      VertexId target = findVertexOnNode(unreplicated, targetNode);

      // Both mirrors are lost, and are sent again after a timeout.
      unreplicated.cluster.network.lossProbability = 1;
      for (Object amount : List.of("100", 100)) {
        Mutation put = Mutations.putEdge(source, "paid", target, "", Map.of("amount", amount));
        var _ = unreplicated.send(sourceNode, Mutations.createRequest(put));
        unreplicated.runFor(Duration.ofMillis(10));
      }
      unreplicated.cluster.network.lossProbability = 0;
      assertThat(unreplicated.cluster.observer.getUnmirroredChangeCount()).isEqualTo(2);

      unreplicated.call(
          metadataNode, ApplySchemaRequest.newBuilder().setSchema(TYPED).build(), Empty.parser());

      assertThat(unreplicated.cluster.observer.getUnmirroredChangeCount()).isZero();
    }
  }

  /** The mirror of a correction is not awaited, so a clean out half proves nothing. */
  @Test
  void validationChecksAnInHalfWhoseOutHalfIsCorrectedLater() {
    putPayments();
    VertexId target = BlockingCluster.findVertex("account", 2);
    cluster.write(List.of(Mutations.putEdge(PAYER, "paid", target, "", 0, Map.of("amount", "1"))));
    CompletableFuture<byte[]> change =
        cluster.send(1, ApplySchemaRequest.newBuilder().setSchema(TYPED).build());
    cluster.runFor(Duration.ofMillis(100));

    cluster.write(List.of(Mutations.putEdge(PAYER, "paid", target, "", 0, Map.of("amount", 1))));
    cluster.runUntil(change::isDone);

    assertThat(change.exceptionNow()).hasMessageContaining("the value is a string");
  }

  private static VertexId findVertexOnNode(BlockingCluster unreplicated, int nodeId) {
    return BlockingCluster.findVertex(
        "account",
        IntStream.range(0, SHARD_COUNT)
            .filter(shard -> unreplicated.findLeader(shard).orElseThrow() == nodeId)
            .findFirst()
            .orElseThrow());
  }

  /** Returns once the shards without payments have been scanned. */
  private CompletableFuture<byte[]> startValidation(Schema schema) {
    CompletableFuture<byte[]> change =
        cluster.send(1, ApplySchemaRequest.newBuilder().setSchema(schema).build());
    cluster.runFor(Duration.ofMillis(500));
    assertThat(getSchema().getPendingSchema()).isEqualTo(schema);
    assertThat(cluster.getReplica(1, 2).getState().getSystemValue(ShardSchema.KEY)).isNotNull();
    return change;
  }

  private void assertPaymentTypeIsEnforced(int nodeId) {
    WriteRequest write = Mutations.createRequest(createPayment("k", "100"));
    assertThatThrownBy(() -> cluster.call(nodeId, write, WriteResponse.parser()))
        .hasMessageContaining("is declared as integer");
  }

  private void putPayments() {
    cluster.write(
        IntStream.range(0, 400).mapToObj(index -> createPayment("p" + index, 1)).toList());
  }

  private long applySchema(Schema schema) {
    return cluster
        .call(
            1,
            ApplySchemaRequest.newBuilder().setSchema(schema).build(),
            ApplySchemaResponse.parser())
        .getVersion();
  }

  private GetSchemaResponse getSchema() {
    return cluster.call(GetSchemaRequest.getDefaultInstance(), GetSchemaResponse.parser());
  }

  private static Mutation createPayment(String key, Object amount) {
    return Mutations.putEdge(PAYER, "paid", PAYEE, key, Map.of("amount", amount));
  }

  /** In {@code fields}, '$' stands for {@link #PAYER}. */
  private static Message parseRequest(String method, String fields) {
    Message prototype =
        ApiMethods.ALL.stream()
            .filter(candidate -> candidate.name().equals(method))
            .findFirst()
            .orElseThrow()
            .requestPrototype();
    return parseJson(
            "{" + fields.replace("$", ProtoJson.toText(PAYER)) + "}", prototype.toBuilder())
        .build();
  }

  private static Schema parseSchema(String json) {
    return parseJson(json, Schema.newBuilder()).build();
  }

  private static <B extends Message.Builder> B parseJson(String json, B builder) {
    return ProtoJson.parse(json.replace('\'', '"').getBytes(UTF_8), builder);
  }
}
