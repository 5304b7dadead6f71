package io.raftgraph.testing.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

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
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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
                    "id,from,to,time\n1,ann,bob," + nowMs + "\n2,ann,bob," + nowMs / 1000,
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
  void rowsReuseThePositionalKeysOfStoredEdges() throws IOException {
    // The keys of "ann,bob,900" at the row indexes 1 and 2.
    for (String key : List.of("u4-nc-EDwQAAAAAB", "u4-nc-EDwQAAAAAC")) {
      cluster.getClient().write(Mutations.putEdge(ANN, "sent", BOB, key, 0, Map.of("amount", 900)));
    }
    String rows = "ann,bob,900\nann,bob,900\n";
    for (String prefix : List.of("invalid\n", "", "invalid\n".repeat(5))) {
      assertThat(
              importEdges("sent", "from,to,amount\n" + prefix + rows)
                  .parseJson()
                  .get("unchanged_count")
                  .asInt())
          .isEqualTo(2);
    }

    assertThat(importEdges("sent", "from,to,amount\nann,bob,900\n" + rows).errorOutput())
        .contains("2 rows equal rows of an earlier import");
    assertThat(readEdges("sent")).hasSize(3);
  }

  @Test
  void movedRowReusesThePositionalKeyOfARetimedEdge() throws IOException {
    cluster
        .getClient()
        .write(
            Mutations.putEdge(
                ANN, "remitted", BOB, "u4-nc-EDwQAAAAAB", 5000, Map.of("amount", 900)));
    importEdges(
            "remitted",
            "from,to,amount\n" + "eve,bob,1\n".repeat(5) + "ann,bob,900\n",
            "--timestamp=amount",
            "--timestamp-unit=ms")
        .requireSuccess();
    assertThat(readEdges("remitted")).hasSize(1);
  }

  @Test
  void edgeColumnTakesTheStoredTypeOrIsRefused() throws IOException {
    importEdges("paid", "from,to,mcc,zip\neve,shop,7995,01067").requireSuccess();

    assertThat(importEdges("paid", "from,to,mcc\nann,vet,0742\nann,vet,7995").errorOutput())
        .contains("\"mcc\" has the type string, but the property is integer");
    importEdges("paid", "from,to,zip\nann,vet,10115").requireSuccess();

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
  void rowsInAnotherSpellingKeepTheirEdges() throws IOException {
    String header = "from,to,time,amount\n";
    importEdges(
            "spent",
            header + "ann,bob,2024-03-15,12.50\n".repeat(1500) + "ann,bob,2024-03-16,7.00",
            "--timestamp=time")
        .requireSuccess();

    String respelled = header + "ann,bob,15 Mar 2024,12.5\n".repeat(1501) + "ann,bob,2024/3/16,7";
    assertAmbiguous(importEdges("spent", respelled, "--timestamp=time"));
    for (int attempt = 0; attempt < 2; attempt++) {
      importEdges("spent", respelled, "--timestamp=time", "--equal-values=merge").requireSuccess();
      assertThat(readEdges("spent")).hasSize(1502);
    }
  }

  @Test
  void rowsThatDifferOnlyInWhatIsNotStoredStaySeparate() throws IOException {
    for (int number = 1; number <= 2; number++) {
      importEdges("ignored", "from,to,id\nann,bob," + number, "--ignore=id").requireSuccess();
      importEdges(
              "precise",
              "from,to,time\nann,bob,2024-03-15T10:00:00.00000" + number,
              "--timestamp=time")
          .requireSuccess();
    }
    assertThat(readEdges("ignored")).hasSize(2);
    assertThat(readEdges("precise")).hasSize(2);
  }

  @Test
  void rowsThatDifferOnlyInTruncatedDigitsStaySeparate() throws IOException {
    for (String digits : List.of("456", "999", "000")) {
      String content = "from,to,x\nann,bob,2024-01-01T10:00:00.123" + digits + "Z";
      importEdges("property", content, "--type=x:timestamp").requireSuccess();
      importEdges("timestamp", content, "--timestamp=x").requireSuccess();
      importEdges("epoch", "from,to,x\nann,bob,5" + digits, "--timestamp=x", "--timestamp-unit=ns")
          .requireSuccess();
      importEdges(
              "rounded", "from,to,x\nann,bob,1.12345678901234567891" + digits, "--type=x:double")
          .requireSuccess();
    }
    assertThat(List.of("property", "timestamp", "epoch", "rounded"))
        .allSatisfy(label -> assertThat(readEdges(label)).hasSize(3));
  }

  @Test
  void rowDiffersFromAStoredRowThatHadAnIgnoredColumn() throws IOException {
    importEdges("called", "from,to,id\nann,bob,1", "--ignore=id").requireSuccess();
    assertAmbiguous(importEdges("called", "from,to\nann,eve\nann,bob"));
    importEdges("called", "from,to\nann,bob", "--equal-values=separate").requireSuccess();
    importEdges("called", "from,to\nann,bob").requireSuccess();
    assertThat(readEdges("called")).hasSize(2);
  }

  @Test
  void rowDiffersFromAStoredRowThatHadMicroseconds() throws IOException {
    String content = "from,to,x\nann,bob,2024-01-01T10:00:00.123";
    importEdges("pinged", content + "456", "--timestamp=x").requireSuccess();
    assertAmbiguous(importEdges("pinged", content, "--timestamp=x"));
    importEdges("pinged", content, "--timestamp=x", "--equal-values=separate").requireSuccess();
    assertThat(readEdges("pinged")).hasSize(2);
  }

  @Test
  void keyOfAJsonDecimalDoesNotDependOnTheOptions() throws IOException {
    String row = "{\"from\":\"ann\",\"to\":\"bob\",\"amount\":12.50}";
    importEdges("retyped", row).requireSuccess();
    for (String option :
        List.of(
            "--ignore=amount",
            "--type=amount:string",
            "--type=amount:double",
            "--type=amount:string")) {
      importEdges("retyped", row, option).requireSuccess();
      // The key that release 0.2.0 derives.
      assertThat(readEdges("retyped")).extracting(Edge::getKey).containsExactly("SXsIfluebYAAAAAA");
    }
  }

  @Test
  void jsonDecimalsOfAStringColumnHaveDistinctKeys() throws IOException {
    importVersions("installed", "1.10").requireSuccess();
    assertAmbiguous(importVersions("installed", "1.1"));
    assertThat(readVersions("installed")).containsExactly("1.10");

    importVersions("installed", "1.1", "--equal-values=separate").requireSuccess();
    for (String versions : List.of("1.1", "1.10", "1.1 1.10", "1.10 1.1")) {
      importVersions("installed", versions).requireSuccess();
      importVersions("installed", versions, "--equal-values=separate").requireSuccess();
      assertThat(readVersions("installed")).containsExactlyInAnyOrder("1.1", "1.10");
    }
  }

  @Test
  void addedJsonDecimalDoesNotOverwriteTheEdgeOfALaterRow() throws IOException {
    importVersions("extended", "1.10").requireSuccess();
    Edge storedEdge = readEdges("extended").getFirst();
    for (int attempt = 0; attempt < 2; attempt++) {
      importVersions("extended", "1.1 1.100 1.10").requireSuccess();
      assertThat(readEdges("extended")).contains(storedEdge);
      assertThat(readVersions("extended")).containsExactlyInAnyOrder("1.1", "1.100", "1.10");
    }
  }

  @Test
  void decimalTextDoesNotOverwriteTheEdgeOfAJsonDecimal() throws IOException {
    importVersions("quoted", "1.10").requireSuccess();
    assertAmbiguous(importVersions("quoted", "\"1.1\""));
    assertAmbiguous(importEdges("quoted", "from,to,version\nann,bob,1.1"));
    assertThat(readVersions("quoted")).containsExactly("1.10");

    importVersions("quoted", "\"1.1\"", "--equal-values=separate").requireSuccess();
    for (String versions : List.of("\"1.1\"", "1.10", "\"1.1\" 1.10", "1.10 \"1.1\"")) {
      importVersions("quoted", versions).requireSuccess();
      assertThat(readVersions("quoted")).containsExactlyInAnyOrder("1.1", "1.10");
    }
  }

  @Test
  void jsonDecimalInAStringArrayColumnIsNotOverwritten() throws IOException {
    String prefix = "{\"from\":\"ann\",\"to\":\"bob\",\"versions\":";
    importEdges("listed", prefix + "1.10}", "--type=versions:string[]").requireSuccess();
    assertAmbiguous(importEdges("listed", prefix + "1.1}", "--type=versions:string[]"));
  }

  @Test
  void mergeReplacesTheSpellingOfAJsonDecimal() throws IOException {
    importVersions("respelled", "1.1").requireSuccess();
    assertAmbiguous(importVersions("respelled", "1.10"));
    importVersions("respelled", "1.10", "--equal-values=merge").requireSuccess();
    assertThat(readVersions("respelled")).containsExactly("1.10");
  }

  @Test
  void rowOfAFileWithANullColumnDiffersFromAnEdgeThatHasTheProperty() throws IOException {
    String prefix = "from,to,amount,reference\nann,bob,20,";
    importEdges("invoiced", prefix + "invoice-17").requireSuccess();
    assertUnmatched(importEdges("invoiced", prefix + "NULL", "--equal-values=merge"));
    importEdges("invoiced", prefix + "NULL", "--equal-values=merge", "--create-unmatched")
        .requireSuccess();
    importEdges("invoiced", prefix + "NULL", "--equal-values=merge").requireSuccess();
    assertThat(readProperties("invoiced"))
        .containsExactlyInAnyOrder(
            Map.of("amount", 20L, "reference", "invoice-17"), Map.of("amount", 20L));
  }

  @Test
  void sparseJsonRowDiffersFromAnEdgeThatHasMoreProperties() throws IOException {
    String prefix = "{\"from\":\"ann\",\"to\":\"bob\",\"amount\":20";
    importEdges("sparse", prefix + ",\"refund_of\":\"t1\"}").requireSuccess();
    assertUnmatched(importEdges("sparse", prefix + "}", "--equal-values=merge"));
    importEdges("sparse", prefix + "}", "--equal-values=merge", "--create-unmatched")
        .requireSuccess();
    assertThat(readProperties("sparse"))
        .containsExactlyInAnyOrder(Map.of("amount", 20L, "refund_of", "t1"), Map.of("amount", 20L));
  }

  @Test
  void mergedRowKeepsAnEdgeThatHasAnAddedProperty() throws IOException {
    String content = "from,to,amount\nann,bob,12.5";
    importEdges("flagged", content + "0").requireSuccess();
    importEdges("flagged", content, "--equal-values=merge").requireSuccess();
    updateEdges("flagged", Map.of("zone", "eu"));
    List<Edge> expectedEdges = readEdges("flagged");

    assertUnmatched(importEdges("flagged", content, "--equal-values=merge"));
    assertThat(readEdges("flagged")).isEqualTo(expectedEdges);
    importEdges("flagged", content, "--equal-values=separate").requireSuccess();
    assertThat(readEdges("flagged")).hasSize(2);
  }

  @Test
  void separatedDecimalKeepsAnEdgeThatHasAnAddedProperty() throws IOException {
    importVersions("zoned", "1.10").requireSuccess();
    importVersions("zoned", "1.1", "--equal-values=separate").requireSuccess();
    updateEdges("zoned", 5000, Map.of("zone", "eu", "weight", "0.50", "warning", ""));
    importVersions("zoned", "1.1", "--equal-values=separate").requireSuccess();
    assertThat(readVersions("zoned")).containsExactlyInAnyOrder("1.1", "1.10");
  }

  @Test
  void mergedRowKeepsAnEdgeThatHasAChangedValue() throws IOException {
    String content = "from,to,amount\nann,bob,12.5";
    importEdges("corrected", content + "0").requireSuccess();
    importEdges("corrected", content, "--equal-values=merge").requireSuccess();
    updateEdges("corrected", Map.of("amount", 13.5));
    assertUnmatched(importEdges("corrected", content, "--equal-values=merge"));
    updateEdges("corrected", 5000, Map.of());
    assertUnmatched(importEdges("corrected", content, "--equal-values=merge"));
    assertThat(readEdges("corrected")).extracting(Edge::getTimestampMs).containsExactly(5000L);
  }

  @Test
  @ExpectedFailure("Without --equal-values merge, a respelled keyless row doubles a changed edge")
  void respelledRowDoesNotDoubleAChangedEdge() throws IOException {
    importEdges("resaved", "from,to,amount\nann,bob,12.50").requireSuccess();
    updateEdges("resaved", Map.of("zone", "eu"));
    assertAmbiguous(importEdges("resaved", "from,to,amount\nann,bob,12.5"));
  }

  @Test
  @Timeout(60)
  void importReadsLargeStoredEdgesInPages() throws IOException {
    importEdges("mailed", "from,to,body\n" + ("ann,eve," + "z".repeat(20_000) + "\n").repeat(4000))
        .requireSuccess();
    importEdges("mailed", "from,to,body\nann,bob,hello").requireSuccess();
  }

  @Test
  void positionalKeyOutsideTheSampleIsReused() throws IOException {
    cluster
        .getClient()
        .write(Mutations.putEdge(ANN, "wired", BOB, "u4-nc-EDwQAAAAAB", 0, Map.of("amount", 900)));
    String otherRow = "eve,bob,1\n";
    importEdges(
            "wired",
            "from,to,amount\n" + otherRow.repeat(5001) + "ann,bob,900\n" + otherRow.repeat(5000))
        .requireSuccess();
    assertThat(readEdges("wired")).hasSize(1);
  }

  @Test
  void typeOfAPropertyThatOnlyAnOldEdgeHasIsFound() throws IOException {
    cluster
        .getClient()
        .write(Mutations.putEdge(ANN, "bought", BOB, "old", -1, Map.of("mcc", 7995)));
    importEdges("bought", "from,to\n" + "ann,bob\n".repeat(200)).requireSuccess();
    assertThat(importEdges("bought", "from,to,mcc\nann,bob,0742").errorOutput())
        .contains("the property is integer");
  }

  @Test
  void typeBehindTheEdgesOfOtherPropertiesIsFound() throws IOException {
    cluster
        .getClient()
        .write(Mutations.putEdge(ANN, "layered", BOB, "old", -1, Map.of("mcc", 7995)));
    for (int index = 0; index < 3; index++) {
      importEdges(
              "layered",
              "from,to,time,p" + index + ("\nann,bob," + index + ",1").repeat(100),
              "--timestamp=time",
              "--timestamp-unit=ms")
          .requireSuccess();
    }
    assertThat(importEdges("layered", "from,to,p0,p1,p2,mcc\nann,bob,1,1,1,0742").errorOutput())
        .contains("the property is integer");
  }

  @Test
  void typeBeyondTheWorkBudgetOfAReadIsFound() throws IOException {
    try (TestCluster limitedCluster =
        TestCluster.start(
            directory.resolve("limited"),
            options ->
                options
                    .setNodeCount(1)
                    .setShardCount(1)
                    .putSetting("query.max_edges_examined", "100"))) {
      for (int index = 0; index < 300; index++) {
        limitedCluster
            .getClient()
            .write(
                Mutations.putEdge(
                    ANN,
                    "paid",
                    BOB,
                    "k" + index,
                    index,
                    index == 0 ? Map.of("mcc", 7995) : Map.of()));
      }
      Path file = Files.writeString(directory.resolve("limited.csv"), "from,to,mcc\nann,bob,0742");
      assertThat(
              limitedCluster
                  .runCommand(
                      "import",
                      "--progress-file=" + directory.resolve("limited.json"),
                      "--label=paid",
                      "--source=account:from",
                      "--target=account:to",
                      "--edges=" + file)
                  .errorOutput())
          .contains("the property is integer");
    }
  }

  @Test
  void typeOfAnEdgeFromAnotherSourceLabelIsFound() throws IOException {
    VertexId card = Elements.createVertexId("card", "c");
    cluster.getClient().write(Mutations.putEdge(card, "charged", card, "", 0, Map.of("mcc", 7995)));
    assertThat(importEdges("charged", "from,to,mcc\nann,bob,0742").errorOutput())
        .contains("the property is integer");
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
  @ExpectedFailure("Equal keyless rows of two import commands become one edge")
  void equalRowsOfTwoCommandsAreSeparateEdges() throws IOException {
    importEdges("tipped", "from,to\nann,bob\nann,monday").requireSuccess();
    importEdges("tipped", "from,to\nann,bob\nann,tuesday").requireSuccess();
    assertThat(readEdges("tipped")).hasSize(4);
  }

  @Test
  @ExpectedFailure(
      "Keyless rows of two import commands that differ only as \"\" and null become one edge")
  void rowWithAnEmptyStringDoesNotOverwriteTheEdgeOfARowWithNull() throws IOException {
    importVersions("blank", "null").requireSuccess();
    assertAmbiguous(importVersions("blank", "\"\""));
    importVersions("blank", "\"\"", "--equal-values=separate").requireSuccess();
    assertThat(readProperties("blank")).containsExactlyInAnyOrder(Map.of(), Map.of("version", ""));
  }

  @Test
  @ExpectedFailure(
      "Keyless rows of two import commands that differ only as \"\" and null become one edge")
  void rowWithNullIsAmbiguousBesideAStoredEmptyString() throws IOException {
    importVersions("nulled", "\"\"").requireSuccess();
    assertAmbiguous(importVersions("nulled", "null"));
    importVersions("nulled", "null", "--equal-values=merge").requireSuccess();
    // Neither of these files distinguishes an empty version from an absent one.
    importEdges("nulled", "from,to,version\nann,bob,").requireSuccess();
    importEdges("nulled", "{\"from\":\"ann\",\"to\":\"bob\"}").requireSuccess();
    assertThat(readProperties("nulled")).containsExactly(Map.of("version", ""));
  }

  @Test
  void rowKeepsItsKeyIfAnApplicationOverwroteTheDistinguishingValues() throws IOException {
    for (String versions : List.of("null \"\"", "\"\" null")) {
      String label = "overwritten" + versions.indexOf(' ');
      importVersions(label, versions).requireSuccess();
      List<Object> expectedVersions =
          readProperties(label).stream()
              .map(properties -> properties.getOrDefault("version", "latest"))
              .toList();
      updateEdges(label, Map.of("version", "latest"));
      importVersions(label, versions).requireSuccess();
      assertThat(readVersions(label)).isEqualTo(expectedVersions);
    }
  }

  @Test
  void rowsWithAnEmptyStringAndNullKeepTheirChangedEdges() throws IOException {
    importVersions("reviewed", "null").requireSuccess();
    updateEdges("reviewed", Map.of("version", "latest"));
    importVersions("reviewed", "null \"\"").requireSuccess();
    updateEdges("reviewed", Map.of("zone", ""));
    List<Edge> expectedEdges = readEdges("reviewed");
    assertThat(expectedEdges).hasSize(2);

    for (String versions : List.of("\"\"", "null", "\"\" null", "null \"\"")) {
      importVersions("reviewed", versions).requireSuccess();
      assertThat(readEdges("reviewed")).isEqualTo(expectedEdges);
    }
  }

  @Test
  void reorderedRowsWithAnEmptyStringAndNullKeepTheirEdges() throws IOException {
    importVersions("reordered", "\"\" null").requireSuccess();
    importVersions("reordered", "null \"\"").requireSuccess();
    assertThat(readProperties("reordered"))
        .containsExactlyInAnyOrder(Map.of(), Map.of("version", ""));
  }

  @Test
  void rowsWithOneHashKeepEdgesWhoseTimestampsHaveChanged() throws IOException {
    for (List<String> versions : List.of(List.of("null", "\"\""), List.of("1.10", "1.1"))) {
      String label = "retimed" + versions.getLast().length();
      importVersions(label, versions.getFirst()).requireSuccess();
      importVersions(label, String.join(" ", versions.reversed())).requireSuccess();
      updateEdges(label, 5000, Map.of());
      List<Edge> expectedEdges = readEdges(label);

      for (List<String> rows : List.of(versions.reversed(), versions, versions.subList(1, 2))) {
        importVersions(label, String.join(" ", rows)).requireSuccess();
        assertThat(readEdges(label)).hasSize(2).isEqualTo(expectedEdges);
      }
    }
  }

  @Test
  void csvDecimalDoesNotOverwriteAnEdgeWhoseTimestampHasChanged() throws IOException {
    importVersions("postdated", "1.10").requireSuccess();
    updateEdges("postdated", 5000, Map.of());
    assertAmbiguous(importEdges("postdated", "from,to,version\nann,bob,1.1"));
    assertThat(readVersions("postdated")).containsExactly("1.10");
  }

  @Test
  void resumedImportKeepsTheKeysOfTheInterruptedRun() throws IOException {
    importVersions("resumed", "null \"\"").requireSuccess();
    for (Edge edge : readEdges("resumed")) {
      if (edge.getPropertiesCount() > 0) {
        cluster
            .getClient()
            .write(
                Mutations.putEdge(
                    ANN, "resumed", BOB, edge.getKey(), 0, Map.of("version", "latest")));
      }
    }
    String emptyRow = "{\"from\":\"ann\",\"to\":\"bob\",\"version\":\"\"}\n";
    importWithInterruption("resumed", true, emptyRow, emptyRow + emptyRow.replace("\"\"", "null"));
    assertThat(readEdges("resumed")).hasSize(3);
  }

  @Test
  void resumedImportKeepsARowWhoseEdgeNowEqualsALaterRow() throws IOException {
    String prefix = "{\"from\":\"ann\",\"to\":\"bob\",";
    importEdges("combined", prefix + "\"note\":\"\"}", "--type=note:string").requireSuccess();
    importWithInterruption(
        "combined",
        false,
        prefix + "\"version\":\"\"}\n",
        prefix + "\"version\":\"\",\"note\":\"\"}\n");
    assertThat(readEdges("combined")).hasSize(2);
  }

  @Test
  void rowWithNullDoesNotUpdateTheRetimedEdgeOfAnEmptyString() throws IOException {
    String row = "{\"from\":\"ann\",\"to\":\"bob\",\"at\":1000,\"note\":null}\n";
    String[] options = {"--timestamp=at", "--timestamp-unit=ms", "--type=note:string"};
    for (long emptyTimestampMs : List.of(9000L, 1000L)) {
      String label = "booked" + emptyTimestampMs;
      importEdges(label, row.replace("null", "\"\"") + row, options).requireSuccess();
      for (Edge edge : readEdges(label)) {
        long timestampMs = edge.getPropertiesCount() == 1 ? emptyTimestampMs : 9000;
        cluster
            .getClient()
            .write(Mutations.putEdge(ANN, label, BOB, edge.getKey(), timestampMs, Map.of()));
      }

      importEdges(label, row, options).requireSuccess();

      assertThat(readEdges(label))
          .hasSize(2)
          .allMatch(
              edge ->
                  edge.getTimestampMs()
                      == (edge.getPropertiesCount() == 1 ? emptyTimestampMs : 1000));
    }
  }

  @Test
  void resumedImportWritesEachOfSeveralEqualCandidates() throws IOException {
    String row = "{\"from\":\"ann\",\"to\":\"bob\",\"at\":1000,\"version\":null}\n";
    String[] options = {"--timestamp=at", "--timestamp-unit=ms", "--type=version:string"};
    importEdges("reordered_ids", row.replace("null", "\"\"").repeat(2) + row.repeat(2), options)
        .requireSuccess();
    updateEdges("reordered_ids", 1500, Map.of("flagged", true));

    importWithInterruption(
        "reordered_ids",
        false,
        row + "{\"from\":\"eve\",\"to\":\"bob\",\"at\":2000}\n".repeat(3000) + row,
        150,
        options);

    assertThat(readEdges("reordered_ids").stream().map(Edge::getTimestampMs))
        .containsExactlyInAnyOrder(1000L, 1000L, 1500L, 1500L);
  }

  @Test
  void separateDoesNotDoubleAnEdgeWhoseEmptyStringWasRemoved() throws IOException {
    importVersions("cleared", "\"\"", "--equal-values=separate").requireSuccess();
    updateEdges("cleared", Collections.singletonMap("version", null));
    importVersions("cleared", "\"\"", "--equal-values=separate").requireSuccess();
    assertThat(readEdges("cleared")).hasSize(1);
  }

  @Test
  void rowKeepsAnAllocatedKeyWhoseEmptyStringWasRemoved() throws IOException {
    importVersions("allocated", "null").requireSuccess();
    for (String versions : List.of("\"\" null", "\"\" null", "null \"\"")) {
      importVersions("allocated", versions).requireSuccess();
      assertThat(readProperties("allocated"))
          .containsExactlyInAnyOrder(Map.of(), Map.of("version", ""));
      updateEdges("allocated", Collections.singletonMap("version", null));
    }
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
      assertThat(lines.findFirst()).hasValue("{\"raftgraph_export\":1}");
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

  /** Imports one JSON row for each of the space-separated {@code versions}. */
  private static CommandResult importVersions(String label, String versions, String... extraOptions)
      throws IOException {
    return importEdges(
        label,
        versions.replaceAll("(\\S+) ?", "{\"from\":\"ann\",\"to\":\"bob\",\"version\":$1}\n"),
        Stream.concat(Stream.of("--type=version:string"), Stream.of(extraOptions))
            .toArray(String[]::new));
  }

  /** Interrupts an import between {@code firstRows} and {@code lastRows}, and resumes it. */
  private static void importWithInterruption(
      String label, boolean mustSkipRows, String firstRows, String lastRows) throws IOException {
    String otherRows = "{\"from\":\"eve\",\"to\":\"bob\"}\n".repeat(3000);
    importWithInterruption(
        label, mustSkipRows, firstRows + otherRows + lastRows, 20, "--type=version:string");
  }

  /** Interrupts an import once the vertex eve has {@code minEdgeCount} edges, and resumes it. */
  private static void importWithInterruption(
      String label, boolean mustSkipRows, String content, int minEdgeCount, String... options)
      throws IOException {
    Path file = Files.writeString(directory.resolve(label + ".jsonl"), content);
    Function<String, CommandResult> importer =
        option ->
            cluster.runCommand(
                Stream.concat(
                        Stream.of(
                            "import",
                            "--timeout=60s",
                            "--progress-file=" + directory.resolve(label + ".json"),
                            "--label=" + label,
                            "--source=account:from",
                            "--target=account:to",
                            "--edges=" + file,
                            option),
                        Stream.of(options))
                    .toArray(String[]::new));
    CompletableFuture<CommandResult> interrupted =
        CompletableFuture.supplyAsync(
            () -> importer.apply("--rate=20"), Thread::startVirtualThread);
    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () ->
                readEdges(Elements.createVertexId("account", "eve"), label).size() >= minEdgeCount);
    if (mustSkipRows) {
      await()
          .atMost(Duration.ofSeconds(60))
          .untilAsserted(
              () ->
                  assertThat(directory.resolve(label + ".json"))
                      .content()
                      .containsPattern("\"created_count\":[1-9]"));
    }

    assertThat(importer.apply("--resume").requireSuccess().errorOutput())
        .containsPattern(mustSkipRows ? "Resuming after [1-9]" : "Resuming after");
    assertThat(interrupted.join().errorOutput()).contains("Another run of this import");
  }

  private static void updateEdges(String label, Map<String, ?> properties) {
    updateEdges(label, 0, properties);
  }

  private static void updateEdges(String label, long timestampMs, Map<String, ?> properties) {
    for (Edge edge : readEdges(label)) {
      cluster
          .getClient()
          .write(Mutations.putEdge(ANN, label, BOB, edge.getKey(), timestampMs, properties));
    }
  }

  private static List<Map<String, Object>> readProperties(String label) {
    return readEdges(label).stream().map(edge -> Elements.toMap(edge.getPropertiesList())).toList();
  }

  private static List<String> readVersions(String label) {
    return readEdges(label).stream().map(edge -> edge.getProperties(0).getStringValue()).toList();
  }

  private static void assertRefused(CommandResult result, String expectedCause) {
    assertThat(result.errorOutput()).contains(expectedCause);
    assertThat(result.exitCode()).isEqualTo(1);
  }

  private static void assertUnmatched(CommandResult result) {
    assertThat(result.errorOutput()).contains("matches no stored edge", "--create-unmatched");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  private static void assertAmbiguous(CommandResult result) {
    assertThat(result.errorOutput()).contains("--equal-values merge", "--equal-values separate");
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

  private static CommandResult runImport(String content, List<String> options) throws IOException {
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
    return cluster.runCommand(arguments.toArray(String[]::new));
  }
}
