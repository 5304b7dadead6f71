package io.raftgraph.testing.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.ExpectedFailure;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports into a cluster that already has data. Each test uses its own labels. */
class StoredDataImportIT {
  private static final VertexId ANN = Elements.createVertexId("account", "ann");
  private static final VertexId BOB = Elements.createVertexId("account", "bob");

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(directory.resolve("cluster"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void importWithoutTimestampsKeepsStoredTimestamps() throws IOException {
    importEdges(
            "born",
            "id,from,to,time\n1,ann,bob,5000\n2,ann,bob,-5000",
            "--key=id",
            "--timestamp=time",
            "--timestamp-unit=ms")
        .requireSuccess();
    importEdges("born", "id,from,to,note\n1,ann,bob,x\n2,ann,bob,y\n3,ann,bob,z", "--key=id")
        .requireSuccess();

    assertThat(readEdges("born"))
        .extracting(Edge::getTimestampMs)
        .containsExactly(5000L, 0L, -5000L);
  }

  @Test
  void labelWithATtlAcceptsUpdatesButNoEdgeThatHasExpired() throws IOException {
    cluster.runCommand("admin", "ttl", "set", "login", "30d").requireSuccess();
    long nowMs = System.currentTimeMillis();
    assertThat(
            importEdges(
                    "login",
                    "id,from,to,time\n1,ann,bob,"
                        + nowMs
                        + "\n2,ann,bob,"
                        + (nowMs - Duration.ofDays(31).toMillis()),
                    "--key=id",
                    "--timestamp=time",
                    "--timestamp-unit=ms")
                .errorOutput())
        .contains(":3:", "older than the label's TTL");
    importEdges("login", "id,from,to,note\n1,ann,bob,x", "--key=id").requireSuccess();

    CommandResult refused =
        importEdges("login", "id,from,to,note\n1,ann,bob,y\n3,ann,bob,y", "--key=id");

    assertThat(refused.exitCode()).isEqualTo(1);
    assertThat(refused.errorOutput()).contains(":3:", "TTL", "--timestamp");
    assertThat(readEdges("login")).extracting(Edge::getTimestampMs).containsExactly(nowMs);
    assertThat(readEdges("login").getFirst().getProperties(0).getStringValue()).isEqualTo("x");
  }

  @Test
  void edgeColumnTakesTheStoredTypeOrIsRefused() throws IOException {
    importEdges("paid", "from,to,mcc,zip\neve,shop,7995,01067").requireSuccess();

    assertThat(importEdges("paid", "from,to,mcc\nann,vet,0742\nann,vet,7995").errorOutput())
        .contains("\"mcc\" has the type string, but the property is integer");
    importEdges("paid", "from,to,zip\nann,vet,10115", "--batch=second").requireSuccess();

    assertThat(readEdges("paid"))
        .extracting(edge -> Elements.toMap(edge.getPropertiesList()))
        .containsExactly(Map.of("zip", "10115"));
  }

  @Test
  void vertexColumnTakesTheStoredTypeOrIsRefused() throws IOException {
    List<String> options = List.of("--label=merchant", "--key=id", "--vertices");
    runImport("id,mcc,zip\na,7995,01067", options).requireSuccess();

    assertThat(runImport("id,mcc\nb,0742", options).errorOutput()).contains("--type mcc:string");
    runImport("id,zip,rating\nb,10115,4", options).requireSuccess();

    assertThat(
            Elements.toMap(
                cluster
                    .getClient()
                    .get(Elements.createVertexId("merchant", "b"))
                    .getPropertiesList()))
        .isEqualTo(Map.of("zip", "10115", "rating", 4L));
  }

  @Test
  void exportKeepsATimestampAfterTheYear9999() throws IOException {
    runImport(
            """
  {"raftgraph_export":1}
  {"put_edge":{"source":{"label":"account","key":"ann"},"label":"late","target":{"label":"account","key":"bob"},"timestamp_ms":1700000000000000}}
  {"end":{"vertex_count":0,"edge_count":1}}
  """,
            List.of())
        .requireSuccess();

    assertThat(readEdges("late"))
        .extracting(Edge::getTimestampMs)
        .containsExactly(1_700_000_000_000_000L);
  }

  @Test
  void timestampInSecondsNeedsAnOptionAndSurvivesAnExport() throws IOException {
    String content = "id,from,to,time\n1,ann,bob,1799537251";
    assertRefused(
        importEdges("early", content, "--key=id", "--timestamp=time", "--timestamp-unit=ms"),
        "--allow-small-timestamps");
    importEdges(
            "early",
            content,
            "--key=id",
            "--timestamp=time",
            "--timestamp-unit=ms",
            "--allow-small-timestamps")
        .requireSuccess();
    Path export = directory.resolve("early.jsonl");
    cluster.runCommand("export", export.toString()).requireSuccess();
    String edge =
        Files.readAllLines(export).stream()
            .filter(line -> line.contains("\"early\""))
            .findFirst()
            .orElseThrow();

    runImport(
            "{\"raftgraph_export\":2}\n"
                + edge.replace("early", "earlier")
                + "\n{\"end\":{\"edge_count\":1}}",
            List.of())
        .requireSuccess();

    assertThat(readEdges("earlier"))
        .extracting(Edge::getTimestampMs)
        .containsExactly(1_799_537_251L);
  }

  @Test
  void emptyJsonStringsKeepStoredValuesOfOtherTypes() throws IOException {
    List<String> options = List.of("--label=customer", "--key=id", "--vertices");
    runImport("id,risk,blocked,note\na,97,true,x", options).requireSuccess();
    runImport("{\"id\":\"a\",\"risk\":\"\",\"blocked\":\"\",\"note\":\"\"}", options)
        .requireSuccess();

    assertThat(
            Elements.toMap(
                cluster
                    .getClient()
                    .get(Elements.createVertexId("customer", "a"))
                    .getPropertiesList()))
        .isEqualTo(Map.of("risk", 97L, "blocked", true, "note", ""));
  }

  @Test
  void fileMayHaveMoreColumnsThanOneReadNames() throws IOException {
    String content =
        IntStream.range(0, 600)
                .mapToObj(index -> ",c" + index)
                .collect(Collectors.joining("", "from,to", "\nann,bob"))
            + ",1".repeat(600);
    importEdges("wide", content).requireSuccess();
    runImport(content, List.of("--label=wide", "--key=from", "--vertices")).requireSuccess();
    assertThat(readEdges("wide").getFirst().getPropertiesCount()).isEqualTo(600);
  }

  @Test
  void typeOfAnEdgeFromAnotherSourceLabelIsFound() throws IOException {
    VertexId card = Elements.createVertexId("card", "c");
    cluster.getClient().write(Mutations.putEdge(card, "charged", card, "", 0, Map.of("mcc", 7995)));
    assertThat(importEdges("charged", "from,to,mcc\nann,bob,0742").errorOutput())
        .contains("the property is integer");
  }

  @Test
  void typeOfAPropertyThatOnlyAnOldEdgeHasIsFound() throws IOException {
    cluster
        .getClient()
        .write(Mutations.putEdge(ANN, "layered", BOB, "old", -1, Map.of("mcc", 7995)));
    for (int index = 0; index < 3; index++) {
      importEdges(
              "layered",
              "from,to,time,p" + index + ("\nann,bob," + index + ",1").repeat(100),
              "--batch=default",
              "--timestamp=time",
              "--timestamp-unit=ms")
          .requireSuccess();
    }
    assertRefused(
        importEdges("layered", "from,to,p0,p1,p2,mcc\nann,bob,1,1,1,0742", "--batch=default"),
        "the property is integer");
  }

  @Test
  void typeOfAPropertyThatFewVerticesHaveIsFound() throws IOException {
    try (TestCluster large = startClusterWithManyVertices("rare-vertex")) {
      List<String> options = List.of("--label=account", "--key=id", "--vertices");
      runImport(large, "id,mcc\na999,7995", options).requireSuccess();
      assertRefused(runImport(large, "id,mcc\nnew,0742", options), "the property is integer");
    }
  }

  @Test
  void typeBeyondTheWorkBudgetOfAReadIsFound() throws IOException {
    VertexId hub = Elements.createVertexId("account", "hub");
    importEdges("pinged", "from,to\n" + "hub,hub\n".repeat(120_000)).requireSuccess();
    cluster.getClient().write(Mutations.putEdge(hub, "pinged", hub, "old", -1, Map.of("zip", 1)));

    importEdges("pinged", "id,from,to,mcc\n1,hub,hub,0742", "--key=id").requireSuccess();
    assertRefused(
        importEdges("pinged", "id,from,to,zip\n2,hub,hub,01067", "--key=id"),
        "the property is integer");
  }

  @Test
  void typeOfAnEdgeBetweenOtherVerticesIsFound() throws IOException {
    try (TestCluster large = startClusterWithManyVertices("rare-edge")) {
      List<String> options = List.of("--vertex-label=account");
      runImport(large, "~id,~from,~to,mcc:Int\n1,a999,a999,7995", options).requireSuccess();
      assertRefused(
          runImport(large, "~id,~from,~to,mcc\n2,ann,bob,0742", options),
          "the property is integer");
    }
  }

  @Test
  void keyThatHasLostItsLeadingZerosIsRefused() throws IOException {
    importEdges("debited", "id,from,to\n1,ann,00123", "--key=id").requireSuccess();
    assertRefused(importEdges("debited", "id,from,to\n1,ann,123", "--key=id"), "--verbatim");
  }

  @Test
  @ExpectedFailure(
      "An import does not detect fewer than five rounded keys beside intact ones that are no card numbers")
  void roundedKeysBesideIntactOnesAreRefused() throws IOException {
    String content = "from,to\nann,9000123456789011\nann,9000123456789020\nann,9000123456789030";
    assertRefused(importEdges("credited", content), "rounded");
  }

  @Test
  void keyWithAShortMaskIsRefused() throws IOException {
    assertRefused(importEdges("swiped", "from,to\nann,xx1234\nbob,xx1234"), "masked");
  }

  @Test
  void endpointWithAnIdSpaceIsAStoredVertexWithThatLabel() throws IOException {
    runImport(":ID(Payer)\np1\np2", List.of()).requireSuccess();
    runImport(":ID(Payee)\np1", List.of()).requireSuccess();

    CommandResult result =
        runImport(":START_ID(Payer),:END_ID(Payee),:TYPE\np1,p1,settled\np1,p2,settled", List.of());

    assertThat(result.errorOutput()).contains("with the label \"Payee\"");
    assertThat(readEdges(Elements.createVertexId("Payer", "p1"), "settled"))
        .extracting(Edge::getTarget)
        .containsExactly(Elements.createVertexId("Payee", "p1"));
  }

  @Test
  void columnKeepsTheSpellingOfAStoredProperty() throws IOException {
    importEdges("rated", "id,from,to,riskScore,zip\n1,ann,bob,2,a", "--key=id").requireSuccess();
    importEdges("rated", "ID,from,to,riskScore\n1,ann,bob,95", "--key=id").requireSuccess();
    importEdges("rated", "id,from,to,ZIP\n1,ann,bob,b", "--key=id").requireSuccess();

    assertThat(Elements.toMap(readEdges(ANN, "rated").getFirst().getPropertiesList()))
        .isEqualTo(Map.of("riskScore", 95L, "zip", "b"));
  }

  @Test
  void typeOfAVertexLabelOutsideTheSampleIsChecked() throws IOException {
    runImport("~id,~label,mcc:Int\nk0,kiosk,5411", List.of()).requireSuccess();
    // With "kiosk", the sample has the label but not its column.
    for (String otherLabel : List.of("visitor", "kiosk")) {
      String otherRow = "v," + otherLabel + ",,x\nw,guest,,x\n";
      String content = "~id,~label,mcc:String,note\nfirst,guest,,\nk1,kiosk,5411,\n";
      assertThat(runImport(content + otherRow.repeat(2500), List.of()).errorOutput())
          .contains("the property is integer");
    }
  }

  @Test
  void nullMarkerCausesNoTypeConflict() throws IOException {
    runImport("~id,~label,code:Int\ns0,shop,5", List.of()).requireSuccess();
    String content = "~id,~label,code:String\nfirst,buyer,x\ns1,shop,\\N\n";
    // With these rows, the marker is outside the sample.
    String otherRows = "b,buyer,x\n".repeat(5000);
    runImport(content + otherRows, List.of()).requireSuccess();
    runImport(content, List.of()).requireSuccess();
    assertThat(runImport(content + "s2,shop,x\n" + otherRows, List.of()).errorOutput())
        .contains("the property is integer");
  }

  @Test
  void typeOfAnEdgeLabelOutsideTheSampleIsChecked() throws IOException {
    importEdges("refunded", "from,to,mcc\nann,bob,5411").requireSuccess();
    String otherRow = "1,ann,bob,viewed,\n";
    String content = "~id,~from,~to,~label,mcc:String\n" + otherRow + "2,ann,bob,refunded,5411\n";
    assertThat(
            runImport(content + otherRow.repeat(5000), List.of("--vertex-label=account"))
                .errorOutput())
        .contains("the property is integer");
    assertThat(readEdges("refunded")).hasSize(1);
  }

  @Test
  void repeatedImportMayChangeTheConversionOfEmptyStrings() throws IOException {
    String prefix = "{\"from\":\"ann\",\"to\":\"bob\",\"code\":";
    String content = prefix + "\"\"}\n" + prefix + "5}";
    importEdges("converted", content).requireSuccess();
    importEdges("converted", content, "--type=code:string").requireSuccess();
    importEdges("converted", content, "--type=code:string", "--null", "").requireSuccess();
    assertThat(readProperties("converted"))
        .containsExactlyInAnyOrder(Map.of("code", ""), Map.of("code", "5"));
  }

  @Test
  void columnThatConflictsWithAnExportOfTheCommandIsRefused() throws IOException {
    String export =
"""
{"raftgraph_export":1}
{"put_vertex":{"vertex":{"label":"meter","key":"a"},"properties":{"value":97}}}
{"put_edge":{"source":{"label":"meter","key":"a"},"label":"feeds","target":{"label":"meter","key":"a"},"properties":{"active":true}}}
{"end":{"vertex_count":1,"edge_count":1}}
""";
    String exportFile = Files.writeString(directory.resolve("typed.jsonl"), export).toString();
    String vertices = "~id,~label,value\nb,meter,98";
    String vertexFile = Files.writeString(directory.resolve("meters.csv"), vertices).toString();

    assertRefused(runImport(vertices, List.of(exportFile)), "the property is integer in an export");
    assertRefused(runImport(export, List.of(vertexFile)), "the property is integer in an export");
    assertRefused(
        runImport(
            "~id,~from,~to,~label,active\n1,a,a,feeds,yes",
            List.of("--vertex-label=meter", exportFile)),
        "the property is boolean in an export");
    assertThat(cluster.getClient().get(Elements.createVertexId("meter", "a")).getFound()).isFalse();

    runImport("~id,~label,value\nb,gauge,98", List.of(exportFile)).requireSuccess();
    runImport(vertices, List.of("--type=value:integer", exportFile)).requireSuccess();
  }

  @Test
  void invalidRowOfAnExportCausesNoTypeConflict() throws IOException {
    Path exportFile =
        Files.writeString(
            directory.resolve("invalid.jsonl"),
            """
            {"raftgraph_export":1}
            {"put_vertex":{"vertex":{"label":"sensor","key":""},"properties":{"value":97}}}
            {"put_vertex":
            {"end":{"vertex_count":2,"edge_count":0}}
            """);
    CommandResult result =
        runImport("~id,~label,value\nb,sensor,x", List.of(exportFile.toString()));
    assertThat(result.parseJson().get("rejected_count").asInt()).isEqualTo(2);
    assertThat(result.parseJson().get("created_count").asInt()).isEqualTo(1);
  }

  @Test
  void nullWordCausesATypeConflictOnlyInAStringColumn() throws IOException {
    runImport("~id,~label,code,floor:Int\nd0,depot,x,1", List.of()).requireSuccess();
    String content = "~id,~label,code:Int\nfirst,truck,1\nd1,depot,NULL\n";
    runImport(content, List.of()).requireSuccess();
    // Both depot rows are outside the sample.
    assertThat(
            runImport(content + "d2,depot,2\n" + "t,truck,1\n".repeat(5000), List.of())
                .errorOutput())
        .contains("the property is string");
    assertThat(runImport("~id,~label,floor\nd1,depot,NULL", List.of()).errorOutput())
        .contains("the property is integer");
  }

  @Test
  void emptyColumnOfASingleLabelFileCausesNoTypeConflict() throws IOException {
    runImport("~id,~label,code:Int\nb0,branch,5", List.of()).requireSuccess();
    String content = "~id,~label,code\nb1,branch,\n";
    String otherRows = "b3,branch,\\N\n".repeat(5000);
    runImport(content + otherRows, List.of()).requireSuccess();
    assertThat(runImport(content + "b2,branch,x\n" + otherRows, List.of()).errorOutput())
        .contains("the property is integer");
  }

  @Test
  void exportReplacesTheTargetOfASymbolicLink() throws IOException {
    Path target = Files.writeString(directory.resolve("target.jsonl"), "outdated");
    Path link = Files.createSymbolicLink(directory.resolve("link.jsonl"), target.getFileName());
    cluster.runCommand("export", "--overwrite", link.toString()).requireSuccess();
    assertThat(link).isSymbolicLink();
    try (Stream<String> lines = Files.lines(target)) {
      assertThat(lines.findFirst()).get().asString().startsWith("{\"raftgraph_export\":2");
    }
  }

  @Test
  void exportRefusesALinkWhoseTargetHasAnotherCompression() throws IOException {
    for (List<String> names : List.of(List.of("latest", "a.gz"), List.of("latest.gz", "b.jsonl"))) {
      Path target = Files.writeString(directory.resolve(names.getLast()), "previous");
      Path link = Files.createSymbolicLink(directory.resolve(names.getFirst()), target);
      CommandResult result = cluster.runCommand("export", "--overwrite", link.toString());
      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.errorOutput()).contains("only one of the names ends in .gz");
      assertThat(target).hasContent("previous");
    }
  }

  @Test
  void exportAndCertificatesAreDurableWhenTheCommandEnds() throws IOException {
    Path exports = Files.createDirectory(directory.resolve("exports"));
    Path secrets = directory.resolve("secrets");
    Path events = directory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      cluster.runCommand("export", exports.resolve("graph.jsonl").toString()).requireSuccess();
      CommandResult.run("admin", "certificates", "--dir=" + secrets, "--host=db1").requireSuccess();
      recording.dump(events);
    }
    assertThat(RecordingFile.readAllEvents(events))
        .extracting(event -> Path.of(event.getString("path")).normalize())
        .contains(exports, directory, secrets, secrets.resolve("db1.pem.new"));
  }

  private static List<Map<String, Object>> readProperties(String label) {
    return readEdges(label).stream().map(edge -> Elements.toMap(edge.getPropertiesList())).toList();
  }

  private static void assertRefused(CommandResult result, String expectedCause) {
    assertThat(result.errorOutput()).contains(expectedCause);
    assertThat(result.exitCode()).isEqualTo(1);
  }

  private static List<Edge> readEdges(String label) {
    return readEdges(ANN, label);
  }

  private static List<Edge> readEdges(VertexId source, String label) {
    return cluster
        .getClient()
        .traverse(
            TraverseRequest.newBuilder()
                .addStart(source)
                .addSteps(Step.newBuilder().addLabels(label))
                .setResult(TraverseRequest.Result.EDGES)
                .build())
        .getEdgesList();
  }

  private static CommandResult importEdges(String label, String content, String... extraOptions)
      throws IOException {
    List<String> options = new ArrayList<>(List.of(extraOptions));
    options.addAll(
        List.of("--label=" + label, "--source=account:from", "--target=account:to", "--edges"));
    return runImport(content, options);
  }

  /** The cluster has more accounts than one page of a scan. */
  private static TestCluster startClusterWithManyVertices(String name) throws IOException {
    TestCluster large =
        TestCluster.start(directory.resolve(name), options -> options.setNodeCount(1));
    String keys =
        IntStream.range(0, 5000).mapToObj(index -> "\na" + index).collect(Collectors.joining());
    runImport(large, "~id" + keys, List.of("--vertex-label=account")).requireSuccess();
    return large;
  }

  private static CommandResult runImport(String content, List<String> options) throws IOException {
    return runImport(cluster, content, options);
  }

  private static CommandResult runImport(TestCluster target, String content, List<String> options)
      throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "import",
                "--format=json",
                "--timeout=60s",
                "--progress-file=" + directory.resolve("progress.json"),
                "--rejects=" + directory.resolve("rejects.jsonl")));
    arguments.addAll(options);
    arguments.add(Files.writeString(directory.resolve("input.csv"), content).toString());
    return target.runCommand(arguments.toArray(String[]::new));
  }
}
