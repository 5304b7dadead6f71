package io.raftgraph.testing.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.EdgeSchema;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.VertexSchema;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** TTLs and the schema in imports and exports. */
class PolicyImportIT {
  private static final VertexId ANN = Elements.createVertexId("account", "ann");
  private static final Schema SCHEMA =
      Schema.newBuilder()
          .setStrict(true)
          .putVertices(
              "account",
              VertexSchema.newBuilder()
                  .putProperties("zip", "string")
                  .putProperties("risk", "double")
                  .putProperties("opened", "integer")
                  .putProperties("tags", "list<string>")
                  .build())
          .putEdges("used", EdgeSchema.getDefaultInstance())
          .build();
  private static final String EXPORT_WITH_AN_EXPIRED_EDGE =
"""
{"raftgraph_export":2,"ttl_ms_by_label":{"used":86400000}}
{"put_edge":{"source":{"label":"account","key":"eve"},"label":"used","target":{"label":"account","key":"eve"},"timestamp_ms":5}}
{"end":{"vertex_count":0,"edge_count":1}}
""";

  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void startCluster() {
    cluster = TestCluster.start(directory.resolve("cluster"), options -> options.setNodeCount(1));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void importOfAnExportRestoresItsTtlsAndSchema() throws IOException {
    Path export = directory.resolve("export.jsonl");
    try (TestCluster source =
        TestCluster.start(directory.resolve("source"), options -> options.setNodeCount(1))) {
      source.getClient().applySchema(SCHEMA);
      source.runCommand("admin", "ttl", "set", "used", "30d").requireSuccess();
      source.getClient().write(Mutations.putVertex(ANN, Map.of("zip", "01067")));
      source.runCommand("export", export.toString()).requireSuccess();
    }

    importText(Files.readString(export)).requireSuccess();
    importText(Files.readString(export)).requireSuccess();

    assertThat(listTtls()).contains("used: 30d");
    assertThat(cluster.getClient().getSchema().getSchema()).isEqualTo(SCHEMA);
    assertThat(readProperties()).isEqualTo(Map.of("zip", "01067"));
  }

  @Test
  void edgeThatHasExpiredByTheTtlOfItsExportIsNoError() throws IOException {
    importText(EXPORT_WITH_AN_EXPIRED_EDGE).requireSuccess();
    importText(EXPORT_WITH_AN_EXPIRED_EDGE).requireSuccess();

    assertThat(listTtls()).contains("used: 1d");
  }

  @Test
  void exportNeitherDeletesStoredEdgesNorReplacesAPolicy() throws IOException {
    cluster.getClient().write(Mutations.putEdge(ANN, "used", ANN, "", 5, Map.of()));
    assertRefused(importText(EXPORT_WITH_AN_EXPIRED_EDGE), "would delete", "--skip-policies");
    assertThat(cluster.getClient().get(Elements.createVertexId("account", "eve")).getFound())
        .isFalse();

    cluster.runCommand("admin", "ttl", "set", "used", "36500d").requireSuccess();
    assertRefused(importText(EXPORT_WITH_AN_EXPIRED_EDGE), "TTL of 86400000 ms");
    cluster.getClient().applySchema(SCHEMA);
    assertRefused(
        importText(
            EXPORT_WITH_AN_EXPIRED_EDGE.replace(
                "\"ttl_ms_by_label\":{\"used\":86400000}", "\"schema\":{\"strict\":true}")),
        "the schema differs");

    importText(EXPORT_WITH_AN_EXPIRED_EDGE, "--skip-policies").requireSuccess();
    assertThat(listTtls()).contains("used: 36500d");
  }

  @Test
  void columnsTakeTheTypesOfTheSchema() throws IOException {
    cluster.getClient().applySchema(SCHEMA);
    Map<String, Object> expected =
        Map.of("zip", "10115", "risk", 3.0, "opened", 86_400_000L, "tags", List.of("1", "2"));

    importVertices("id,zip,risk,opened,tags\nann,10115,3,1970-01-02,1;2", "--type=opened:timestamp")
        .requireSuccess();
    assertThat(readProperties()).isEqualTo(expected);

    importVertices("{\"id\":\"ann\",\"zip\":10115,\"tags\":[\"1\",\"2\"]}").requireSuccess();
    importText("~id,~label,zip:Int,risk\nann,account,10115,3").requireSuccess();
    assertThat(readProperties()).isEqualTo(expected);
  }

  @Test
  void fileThatContradictsTheSchemaIsRefusedBeforeAnyRowIsWritten() throws IOException {
    cluster.getClient().applySchema(SCHEMA);

    assertRefused(importVertices("id,zip\nann,1", "--type=zip:integer"), "declares string");
    assertRefused(importVertices("id,note\nann,\nbob,x"), "--ignore note");
    assertRefused(importVertices("id;risk\nann;1.250"), "--decimal-separator");
    assertRefused(importText("~id,~label\nann,account\nbob,shop"), "vertex label \"shop\"");
    assertThat(cluster.getClient().get(ANN).getFound()).isFalse();
  }

  @Test
  void schemaDecidesTheSpellingAndTheSyntaxOfAColumn() throws IOException {
    cluster
        .getClient()
        .applySchema(
            Schema.newBuilder()
                .putVertices(
                    "account",
                    VertexSchema.newBuilder()
                        .putProperties("riskScore", "double")
                        .putProperties("postCode", "string")
                        .putProperties("tags", "list<string>")
                        .build())
                .build());

    importVertices("ID,riskScore,POSTCODE\nann,95,20095").requireSuccess();

    assertThat(readProperties()).isEqualTo(Map.of("riskScore", 95.0, "postCode", "20095"));
    assertRefused(importVertices("id,tags\nann,['vip']"), "--type tags:list");
    assertRefused(importText(":ID;:LABEL;riskScore\nann;account;12.000"), "--decimal-separator");
  }

  private Map<String, Object> readProperties() {
    return Elements.toMap(cluster.getClient().get(ANN).getPropertiesList());
  }

  private String listTtls() {
    return cluster.runCommand("admin", "ttl", "list").requireSuccess().output();
  }

  private static void assertRefused(CommandResult result, String... expectedFragments) {
    assertThat(result.errorOutput()).contains(expectedFragments);
    assertThat(result.exitCode()).isEqualTo(1);
  }

  private CommandResult importVertices(String content, String... options) throws IOException {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.addAll(List.of("--label=account", "--key=id", "--vertices"));
    return importText(content, arguments.toArray(String[]::new));
  }

  private CommandResult importText(String content, String... options) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "import",
                "--timeout=60s",
                "--progress-file=" + directory.resolve("progress.json"),
                "--rejects=" + directory.resolve("rejects.jsonl")));
    arguments.addAll(List.of(options));
    arguments.add(Files.writeString(directory.resolve("input"), content).toString());
    return cluster.runCommand(arguments.toArray(String[]::new));
  }
}
