package io.raftgraph.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.PutEdge;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files in the syntax of other programs are read as their author meant them, or refused. */
class ForeignSyntaxImportTest {
  private static final String VERTEX_OPTIONS = "--label account --key id --vertices";
  private static final String EDGE_OPTIONS =
      "--label used --source account:from --target device:to --edges";
  private static final String GRAPH_OPTIONS = "--vertex-label account";

  @TempDir Path directory;

  @Test
  void textDumpIsRefusedUntilItsEscapesAreDecoded() throws IOException {
    String dump = "id\tnote\tphone\nCORP\\\\m\ta\\nb\\\nc\\\td\t\\N\n\"q\t\\\\N\t\\N\n\\.\n";
    runImport(VERTEX_OPTIONS, dump.replace("\"", "")).assertRefusal(":2: ", "--quoting escaped");

    DryRun run = runImport("--quoting escaped " + VERTEX_OPTIONS, dump);
    assertThat(run.getVertices())
        .extracting(put -> put.getVertex().getKey())
        .containsExactly("CORP\\m", "\"q");
    assertThat(run.getVertexProperties())
        .containsExactly(Map.of("note", "a\nb\nc\td"), Map.of("note", "\\N"));
    assertThat(run.exitCode()).isZero();
  }

  @Test
  void escapedLineBreakDoesNotEndAChunk() throws IOException {
    String dump = "id\tnote\n" + ("a\t" + "line\\\n".repeat(100) + "end\n").repeat(900);

    assertThat(runImport("--quoting escaped " + VERTEX_OPTIONS, dump).getVertexProperties())
        .hasSize(900)
        .containsOnly(Map.of("note", "line\n".repeat(100) + "end"));
  }

  @Test
  void escapedCrLfEndsNeitherARecordNorAChunk() throws IOException {
    String dump = "id\tnote\r\n" + ("a\t" + "line\\\r\n".repeat(100) + "end\\\\\r\n").repeat(900);

    assertThat(runImport("--quoting escaped " + VERTEX_OPTIONS, dump).getVertexProperties())
        .hasSize(900)
        .containsOnly(Map.of("note", "line\r\n".repeat(100) + "end\\"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"Big\" shop", "\"Big\r\nc\t24\"", "O\\'Neil", "one\\\r\ntwo"})
  void refusalOfATextDumpNamesEscapedQuoting(String field) throws IOException {
    runImport(VERTEX_OPTIONS, "id\tnote\r\na\t" + field + "\r\nb\tCORP\\\\ann\r\n")
        .assertRefusal("add --quoting escaped");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\tone\ntwo\r\n", "a\tone\r\nb\ttwo\n"})
  void textDumpWithTwoKindsOfLineEndIsRefused(String rows) throws IOException {
    runImport("--quoting escaped " + VERTEX_OPTIONS, "id\tnote\n" + rows)
        .assertRefusal(":3: ", "both LF and CR LF");
  }

  @Test
  void backslashThatNoDumpWritesShowsThatBackslashesAreText() throws IOException {
    assertThat(
            runImport(VERTEX_OPTIONS, "id,path\na,C:\\temp\nb,C:\\Windows\nc,\\N\n")
                .getVertexProperties())
        .containsExactly(Map.of("path", "C:\\temp"), Map.of("path", "C:\\Windows"), Map.of());
  }

  @ParameterizedTest
  @ValueSource(strings = {"'+4930123456", "'00789", "'-aB", "=\"00789\""})
  void textThatIsWrappedForASpreadsheetIsRefused(String text) throws IOException {
    runImport(VERTEX_OPTIONS, "id\n" + text).assertRefusal("spreadsheet", "--verbatim");
    runImport(VERTEX_OPTIONS, "id,code\na," + text)
        .assertRefusal("spreadsheet", "--type code:string");
    assertThat(
            runImport("--type code:string " + VERTEX_OPTIONS, "id,code\n't Hooft," + text)
                .getVertexProperties())
        .containsExactly(Map.of("code", text));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\u00A0", "\u200Ba", "\"a  \""})
  void paddedKeyIsRefused(String field) throws IOException {
    runImport(VERTEX_OPTIONS, "id\n" + field).assertRefusal("invisible character");
  }

  @Test
  void roundedKeysThatOutnumberIntactOnesAreRefused() throws IOException {
    String keys =
        IntStream.range(0, 30)
            .mapToObj(index -> "\n90001234567" + (1000 + index) + (index < 10 ? "1" : "0"))
            .collect(Collectors.joining());

    runImport(VERTEX_OPTIONS, "id" + keys).assertRefusal("rounded");
  }

  @Test
  void shortMaskIsRefusedIfMostKeysHaveOne() throws IOException {
    runImport(VERTEX_OPTIONS, "id\njxxxx@example.com\nxx1234\nann").assertRefusal("masked");
    assertThat(runImport(VERTEX_OPTIONS, "id\nab1234\nxx1234\nq81z00").getVertices()).hasSize(3);
  }

  @Test
  void bracketedTextInAStringArrayNeedsAType() throws IOException {
    String content = ":ID,tags:string[]\na,\"[\"\"vip\"\", \"\"new\"\"]\"\n";
    runImport(GRAPH_OPTIONS, content).assertRefusal("--type tags:list");
    assertThat(runImport("--type tags:list", content).getVertexProperties())
        .containsExactly(Map.of("tags", List.of("vip", "new")));
    assertThat(
            runImport("--type tags:string[]", ":ID,tags:string[]\na,[::1]").getVertexProperties())
        .containsExactly(Map.of("tags", List.of("[::1]")));
  }

  @Test
  void neo4jIdTypeIsAppliedAndAnUnknownOptionIsRefused() throws IOException {
    assertThat(
            runImport(GRAPH_OPTIONS, "\"number:ID(S){label:A, ID-Type:'long'}\"\n9\n")
                .getVertexProperties())
        .containsExactly(Map.of("number", 9L));
    runImport(GRAPH_OPTIONS, "number:ID{idType:long}\n9\n").assertRefusal("idtype");
  }

  @ParameterizedTest
  @ValueSource(strings = {":Person:Admin", "Person|Admin"})
  void labelListInAnotherSyntaxIsRefused(String labels) throws IOException {
    runImport(GRAPH_OPTIONS, ":ID,:LABEL\na," + labels).assertRefusal("list of labels");
  }

  @Test
  void vertexLabelDoesNotLinkAVertexOfAnotherIdSpace() throws IOException {
    DryRun run =
        DryRun.runImport(
            "--vertex-label Customer",
            Files.writeString(directory.resolve("nodes.csv"), ":ID(Customer)\n2\n3\n"),
            Files.writeString(
                directory.resolve("edges.csv"), ":START_ID(Customer),:END_ID(Merchant)\n2,3\n"));

    assertThat(run.getEdges()).isEmpty();
    assertThat(run.errorOutput()).contains("no vertex file of its id space");
  }

  @Test
  void columnThatLooksLikeTheKeyOrTimestampIsReported() throws IOException {
    runImport(EDGE_OPTIONS, "from,to,timestamp_ms\na,b,5")
        .assertRefusal("--timestamp timestamp_ms");
    runImport(EDGE_OPTIONS, "from,to,key\na,b,5").assertRefusal("--key key");
    assertThat(runImport(EDGE_OPTIONS, "from,to,seen\na,b,2026-01-31").errorOutput())
        .contains("warning: ", "--timestamp seen");
    assertThat(runImport(VERTEX_OPTIONS, "id,key\na,b").errorOutput()).contains("Cypher hides");
  }

  @Test
  void emptyKeyOptionGivesLinksTheKeyOfAPut() throws IOException {
    assertThat(runImport("--empty-key " + EDGE_OPTIONS, "from,to\na,b\na,b").getEdges())
        .extracting(PutEdge::getKey)
        .containsExactly("", "");
  }

  @ParameterizedTest
  @CsvSource({"ns,1799999999000", "us,1799999999", "s,20270110", "ms,20270110093000"})
  void timestampInAnotherUnitIsRefused(String unit, String time) throws IOException {
    runImport(
            "--timestamp time --timestamp-unit " + unit + " " + EDGE_OPTIONS,
            "from,to,time\na,b," + time)
        .assertRefusal("--allow-small-timestamps");
  }

  @Test
  void valuesThatWouldChangeAreRejected() throws IOException {
    DryRun run =
        runImport(
            GRAPH_OPTIONS,
            ":ID,card:long,seen:datetime{timezone:Europe/Berlin}\na,4.00012E+15,\nb,,2024-01-31-10:30\nc,1e+05,\n");

    assertThat(run.getVertexProperties()).containsExactly(Map.of("card", 100_000L));
  }

  @Test
  void rulerAndRowCountOfAnSqlClientAreRejected() throws IOException {
    assertThat(runImport(VERTEX_OPTIONS, "id\n-----\na\n(1 row)\n").getVertices()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n"})
  void headerFieldMayHaveALineBreak(String lineEnd) throws IOException {
    String content = "Report\n\"Daily limit\n(EUR)\";id\n5;a\n6;\n".replace("\n", lineEnd);

    DryRun run = runImport(VERTEX_OPTIONS, content);

    assertThat(run.getVertexProperties()).containsExactly(Map.of("Daily limit\n(EUR)", 5L));
    assertThat(run.errorOutput()).contains(":5: ");
  }

  private DryRun runImport(String options, String content) throws IOException {
    return DryRun.runImport(options, Files.writeString(directory.resolve("input.csv"), content));
  }
}
