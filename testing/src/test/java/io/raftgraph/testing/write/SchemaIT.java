package io.raftgraph.testing.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import io.raftgraph.bulk.policy.SchemaFile;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.EdgeSchema;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.GetSchemaRequest;
import io.raftgraph.protocol.v1.GetSchemaResponse;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.ScanVerticesResponse;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.VertexSchema;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.HttpResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The schema on real processes, through each interface. */
class SchemaIT {
  private static final VertexId PAYER = Elements.createVertexId("account", "payer");
  private static final Schema TYPED =
      Schema.newBuilder()
          .putVertices("account", VertexSchema.getDefaultInstance())
          .putEdges("paid", EdgeSchema.newBuilder().putProperties("amount", "integer").build())
          .build();

  private static TestCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) {
    cluster =
        TestCluster.start(
            clusterDirectory, options -> options.putSetting("schema.scan.rate", "16KiB"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void removeSchemaAndData() {
    cluster.getClient().applySchema(Schema.getDefaultInstance());
    cluster.getClient().write(Mutations.deleteVertex(PAYER));
  }

  @ParameterizedTest
  @EnumSource(names = {"JAVA", "GRPC", "HTTP"})
  void schemaIsAppliedReadAndEnforced(ClientInterface api) {
    api.sendRequest(cluster, ApplySchemaRequest.newBuilder().setSchema(TYPED).build());

    assertThat(
            ((GetSchemaResponse) api.sendRequest(cluster, GetSchemaRequest.getDefaultInstance()))
                .getSchema())
        .isEqualTo(TYPED);
    assertThatThrownBy(
            () -> api.sendRequest(cluster, Mutations.createRequest(createPayment("k", "100"))))
        .hasMessageContainingAll("amount", "is declared as integer, but the value is a string");
  }

  @ParameterizedTest
  @EnumSource(names = {"JAVA", "GRPC", "HTTP"})
  void declaredIndexServesAPrefixLookup(ClientInterface api) throws IOException {
    cluster.getClient().write(Mutations.putVertex(PAYER, Map.of("email", "ann@example.com")));
    Path file =
        Files.writeString(
            directory.resolve("schema.yaml"), "vertices: {account: {indexes: [email]}}");
    cluster.runCommand("schema", "apply", file.toString()).requireSuccess();
    Filter.Builder filter =
        Filter.newBuilder().setProperty("email").setStartsWith(Elements.createValue("ann@"));

    var page =
        (ScanVerticesResponse)
            api.sendRequest(
                cluster,
                ScanVerticesRequest.newBuilder().setLabel("account").setFilter(filter).build());

    assertThat(page.getUsedPropertyIndex()).isTrue();
    assertThat(page.getVerticesList()).extracting(Vertex::getKey).containsExactly("payer");
    String json = "{\"filter\": {\"property\": \"email\", \"starts_with\": \"ann@\"}}";
    assertThat(cluster.runCommand("scan", "account", "--json", json).requireSuccess().output())
        .contains("payer");
  }

  @Test
  void httpUsesTheFormOfTheFileAndStrictModeCoversQueries() {
    String schema =
        """
        {"strict":true,"vertices":{"account":{"properties":{},"indexes":[],"index_names":{}}},"edges":{"paid":{"properties":{"amount":"integer"},"window_aggregates":[]}}}""";
    assertThat(cluster.sendPost(1, "/v1/apply_schema", "{\"schema\":" + schema + "}").statusCode())
        .isEqualTo(200);

    assertThat(cluster.sendGet(2, "/v1/get_schema").parseJson().get("schema")).hasToString(schema);
    HttpResult result =
        cluster.sendPost(
            3,
            "/v1/multi_read",
            """
            {"reads": [{"scan_vertices": {"label": "account"}}, {"scan_vertices": {"label": "acount"}}]}""");
    assertThat(result.parseJson().at("/results/0").has("scan_vertices")).isTrue();
    assertThat(result.parseJson().at("/results/1/error/message").asText())
        .isEqualTo("vertex label 'acount' is not declared in the strict schema");
  }

  @Test
  void applyAcceptsWhatShowPrintsForAnyNames() throws IOException {
    Schema.Builder schema = TYPED.toBuilder();
    for (String name :
        List.of(
            "007",
            "1e3",
            "no",
            "null",
            "~",
            "a: b",
            "# c",
            "*d",
            " é😀 ",
            "e\nf\u0085\u2028",
            "e\u0085f",
            "e\u2028f",
            "<<",
            "\u0000\uFEFF",
            "g".repeat(255))) {
      schema.putVertices(
          name, VertexSchema.newBuilder().putProperties(name, "list<boolean>").build());
    }
    for (String format : List.of("text", "json")) {
      cluster.getClient().applySchema(schema.build());
      String text =
          cluster.runCommand("schema", "show", "--format", format).requireSuccess().output();
      cluster.getClient().applySchema(Schema.getDefaultInstance());

      Path file = Files.writeString(directory.resolve("schema." + format), text);
      cluster.runCommand("schema", "apply", file.toString()).requireSuccess();

      assertThat(cluster.getClient().getSchema().getSchema()).isEqualTo(schema.build());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          vertices: {account: {unique: [email]}} | /vertices/account/unique is an unknown field
          edges: {paid: {aggregates: [amount]}} | /edges/paid/aggregates is an unknown field
          traversal_index: {labels: []} | /traversal_index/labels is an unknown field
          edges: {paid: {properties: {amount: int}}} | property 'amount' of edge label 'paid' has the unknown type 'int'
          edges: {paid: {properties: {amount: }}} | has the unknown type ''
          edges: {paid: {}, paid: {}} | Duplicate field 'paid'
          edges: {paid: &p {}, used: *p} | has a YAML alias
          edges: {"": {}} | a label of the schema is required
          `# nothing` | must be a YAML mapping
          edges: [ | is not valid YAML
          """)
  void invalidFileIsRefusedByName(String yaml, String expectedMessage) throws IOException {
    long version = cluster.getClient().getSchema().getVersion();

    CommandResult result = applyFile(yaml);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).startsWith("error: ").contains(expectedMessage);
    assertThat(cluster.getClient().getSchema().getVersion()).isEqualTo(version);
  }

  @Test
  void refusalPrintsAsManyExamplesAsFitInAnError() throws IOException {
    for (int index = 0; index < 10; index++) {
      cluster.getClient().write(createPayment(index + "k".repeat(1000), "100"));
    }

    CommandResult result = applyFile("edges: {paid: {properties: {amount: integer}}}");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput())
        .contains("edge from {\"label\":\"account\",\"key\":\"payer\"} to", "k".repeat(1000))
        .contains("error: CONDITION_FAILED: the data violates the schema");
  }

  @Test
  void applyOutlastsTheCrashOfEachNodeDuringItsScan() {
    RaftGraphClient client = cluster.getClient();
    client.write(
        IntStream.range(0, 500)
            .mapToObj(index -> createPayment("p" + index, index))
            .toArray(Mutation[]::new));
    var change = CompletableFuture.supplyAsync(() -> client.applySchema(TYPED));
    await().atMost(TestCluster.TIMEOUT).until(() -> client.getSchema().hasPendingSchema());

    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      client.write(createPayment("during-" + nodeId, 1));
      cluster.killNodes(nodeId);
      cluster.startNodes(nodeId);
      cluster.awaitComplete();
    }

    assertThat(change).succeedsWithin(TestCluster.TIMEOUT);
    assertThatThrownBy(() -> client.write(createPayment("k", "100")))
        .hasMessageContaining("is declared as integer");
  }

  @Test
  void restoreCarriesTheSchema() {
    cluster.getClient().write(createPayment("k", 100));
    cluster.getClient().applySchema(TYPED);
    String backupOption = "--dir=" + directory.resolve("backup");
    cluster.runCommand("backup", backupOption).requireSuccess();

    try (TestCluster target = startTarget()) {
      target.runCommand("restore", backupOption).requireSuccess();

      assertThat(target.getClient().getSchema().getSchema()).isEqualTo(TYPED);
      assertThatThrownBy(() -> target.getClient().write(createPayment("k", "100")))
          .hasMessageContaining("is declared as integer");
    }
  }

  @Test
  void restoreKeepsRowsThatPredateTheSchema() throws IOException {
    cluster.getClient().write(createPayment("k", "100"));
    Path backup = directory.resolve("backup");
    cluster.runCommand("backup", "--dir=" + backup).requireSuccess();
    ObjectNode manifest =
        (ObjectNode) new ObjectMapper().readTree(backup.resolve("manifest.json").toFile());
    String text = manifest.set("schema", SchemaFile.toJson(TYPED)).toString();
    Files.writeString(backup.resolve("manifest.json"), text);
    Files.writeString(
        backup.resolve("manifest.sha256"), Hashing.sha256().hashString(text, UTF_8).toString());

    try (TestCluster target = startTarget()) {
      CommandResult result = target.runCommand("restore", "--dir=" + backup);

      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.errorOutput())
          .contains("the value is a string", "all data is restored, but not the schema");
      assertThat(new GraphFixture(target).countEdges(PAYER)).isEqualTo(1);
    }
  }

  private TestCluster startTarget() {
    return TestCluster.start(directory.resolve("target"), options -> options.setNodeCount(1));
  }

  private CommandResult applyFile(String content) throws IOException {
    Path file = Files.writeString(directory.resolve("schema.yaml"), content);
    return cluster.runCommand("schema", "apply", file.toString());
  }

  private static Mutation createPayment(String key, Object amount) {
    return Mutations.putEdge(
        PAYER, "paid", Elements.createVertexId("account", "payee"), key, Map.of("amount", amount));
  }
}
