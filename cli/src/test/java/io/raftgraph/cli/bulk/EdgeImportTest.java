package io.raftgraph.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Bytes;
import io.raftgraph.client.Elements;
import io.raftgraph.protocol.v1.PutEdge;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class EdgeImportTest {
  private static final String KEYLESS_OPTIONS =
      "--label calls --source function:from --target function:to --edges";
  private static final String MAPPING =
      "--label transfer --source account:from --target account:to --timestamp time";
  private static final String CLEAN =
      """
      from,to,time,amount
      00123,b,2024-03-15T10:30:00Z,12.5
      00123,b,2024-03-15T10:30:00Z,12.5
      b,é,2024-03-16,7
      """;

  @TempDir Path directory;

  static Stream<String> getEquivalentFiles() {
    return Stream.of(
        CLEAN.replace(',', ';'),
        CLEAN.replace(',', '\t'),
        CLEAN.replace(',', '|'),
        CLEAN.replace(",", ", "),
        "\uFEFF" + CLEAN,
        CLEAN.replace("\n", "\r\n"),
        CLEAN.replace("\n", "\r"),
        CLEAN.strip(),
        CLEAN.replace("\n", "\n\n  \n,,,\n"),
        CLEAN.replace("\n", ",\n"),
        CLEAN.replace("from,to,time,amount", "FROM,To,TIME,Amount"),
        "\"March\" transfers; all, of them\n\n" + CLEAN,
        CLEAN.replaceAll("[^,\n]+", "\"$0\""),
        CLEAN.replaceAll("(?m)^(.*),(.*)$", "$2,$1"),
        CLEAN.replaceAll("[^,\n]+", "\"$0\"").replace(",", "\t\t"));
  }

  @Test
  void repeatedRowsBecomeParallelEdgesAndKeysStayText() throws IOException {
    List<PutEdge> edges = importText(CLEAN, "").getEdges();
    assertThat(edges).extracting(PutEdge::getKey).hasSize(3).doesNotHaveDuplicates();
    assertThat(edges.getFirst().getSource()).isEqualTo(Elements.createVertexId("account", "00123"));
    assertThat(Elements.toMap(edges.getLast().getPropertiesList()))
        .isEqualTo(Map.of("amount", 7.0));
  }

  @ParameterizedTest
  @MethodSource("getEquivalentFiles")
  void equivalentFileGivesTheSameMutations(String content) throws IOException {
    DryRun result = importText(content, "");
    assertThat(result.getEdges()).isEqualTo(importText(CLEAN, "").getEdges());
    assertThat(result.exitCode()).isZero();
  }

  @Test
  void gzipIsReadAndTruncatedGzipIsRefused() throws IOException {
    Path file = directory.resolve("edges.CSV.GZ");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(CLEAN.getBytes(UTF_8));
    }
    assertThat(DryRun.runImport(MAPPING + " --edges", file).getEdges())
        .isEqualTo(importText(CLEAN, "").getEdges());
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 60));
    DryRun.runImport(MAPPING + " --edges", file).assertRefusal("cannot be read");
  }

  @ParameterizedTest
  @CsvSource({
    "1710498600.2509, 1710498600250",
    "1.7104986e9, 1710498600000",
    "-0.0001, -1",
    "1e-999999999, 0",
    "2024-03-15 10:30, 1710498600000",
    "2024/03/15, 1710460800000",
    "2024-3-15 9:30:00, 1710495000000",
    "2024/03/15 12:30 AM, 1710462600000",
    "15-MAR-2024 10:30:00 GMT, 1710498600000",
    "2024-03-15 11:30 GMT+01:00, 1710498600000",
    "'\"March 15, 2024\"', 1710460800000",
    "2024-03-15 10:30:00 UTC, 1710498600000",
    "2024-03-15 11:30:00.25+01, 1710498600250",
    "2024-03-15T16:00:00+0530, 1710498600000",
    "2024-03-15 05:30:00 -05:00, 1710498600000",
    "2024-03-15T11:30[Europe/Paris], 1710498600000"
  })
  void timestampIsConverted(String text, long expectedMs) throws IOException {
    assertThat(importText("from,to,time\na,b," + text, " --timestamp-unit s").getEdges())
        .extracting(PutEdge::getTimestampMs)
        .containsExactly(expectedMs);
  }

  @Test
  void invalidRowsAreReportedWithTheirLinesAndTheOthersAreImported() throws IOException {
    DryRun result =
        importText(
            CLEAN
                + "\"two\nlines\",b,2024-03-16,1\n,b,2024-03-16,1\na,b,2024-02-30,1\na,b,2024-03-16,n/a\na,b\n"
                + "a,b,2024-03-16,1,250\n"
                + "k".repeat(2000)
                + ",b,2024-03-16,1\nfrom,to,time,amount\n",
            "");
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.getEdges().getLast().getSource().getKey()).isEqualTo("two\nlines");
    assertThat(result.errorOutput())
        .contains(
            "edges.csv:7: column \"from\" is empty",
            ":8: column \"time\"",
            ":9: column \"amount\": \"n/a\"",
            ":10: the header has 4 fields, but the row has 2",
            ":11: the header has 4 fields, but the row has 5",
            ":12: source.key has 2000 bytes",
            ":13: the row repeats");
    JsonNode report = result.getReport();
    assertThat(
            Stream.of("row_count", "validated_count", "rejected_count")
                .map(name -> report.get(name).asInt()))
        .containsExactly(11, 4, 7);
    assertThat(Files.readAllLines(result.rejectsFile()))
        .hasSize(7)
        .element(3)
        .asString()
        .contains("\"line\":10", "[\"a\",\"b\"]");
  }

  @Test
  void ambiguousOrUnreadableFileIsRefusedWithItsCause() throws IOException {
    importText("from,to,time\na,b,1700000000", "").assertRefusal(":2:", "--timestamp-unit");
    importText("from,to,time\na,b,1700000000000", " --timestamp-unit s")
        .assertRefusal("--timestamp-unit");
    importText("from,to,time\na,b,01/02/2024", "").assertRefusal("01/02/2024", "ISO");
    importText("from;to;time;amount\na;b;2024-03-16;1,5", "")
        .assertRefusal(":2:", "--decimal-separator");
    importText("from,too,time\na,b,2024-03-16", "").assertRefusal("no header", "\"too\"");
    importText("from,to,time,x,x\n", "").assertRefusal("two columns");
    importText(CLEAN + "\"a,b,2024-03-16,1\n" + CLEAN, "").assertRefusal("invalid CSV", "line 5");
    importText(CLEAN, " --type amont:double").assertRefusal("amont", "\"amount\"");
    importText("\n", "").assertRefusal("empty");
    DryRun.runImport(
            MAPPING + " --edges",
            Files.writeString(directory.resolve("latin.csv"), CLEAN, StandardCharsets.ISO_8859_1))
        .assertRefusal("UTF-8");
  }

  @Test
  void rejectsFileMustNotOverwriteTheInput() throws IOException {
    Path file = Files.writeString(directory.resolve("rejects.jsonl"), CLEAN + "a\n");
    assertThat(DryRun.runImport(MAPPING + " --edges", file).exitCode()).isEqualTo(2);
    assertThat(file).hasContent(CLEAN + "a\n");
  }

  @Test
  void dateOrderResolvesDatesThatEndWithTheYear() throws IOException {
    assertThat(
            importText("from,to,time\na,b,02.01.1970", " --date-order dmy")
                .getEdges()
                .getFirst()
                .getTimestampMs())
        .isEqualTo(86_400_000);
    assertThat(
            importText("from,to,time\na,b,1/2/1970", " --date-order mdy")
                .getEdges()
                .getFirst()
                .getTimestampMs())
        .isEqualTo(86_400_000);
  }

  @Test
  void derivedKeysDoNotDependOnRowPositions() throws IOException {
    String earlierRows =
        IntStream.range(0, 900)
            .mapToObj(index -> "x,y,2024-03-16," + index + "\n")
            .collect(Collectors.joining());
    assertThat(
            importText(CLEAN.replace("amount\n", "amount\ninvalid\n" + earlierRows), "").getEdges())
        .doesNotHaveDuplicates()
        .containsAll(importText(CLEAN, "").getEdges());
  }

  @Test
  void fileWithoutAHeaderTakesItsColumnsFromTheOption() throws IOException {
    String rows = CLEAN.substring(CLEAN.indexOf('\n') + 1);
    importText(rows, "").assertRefusal("--columns");
    importText(rows, " --columns from,to,time").assertRefusal("--columns names 3 columns");
    assertThat(
            importText("# a\tb\tc\td\n" + rows.replace(',', '\t'), " --columns from,to,time,amount")
                .getEdges())
        .isEqualTo(importText(CLEAN, "").getEdges());
  }

  @Test
  void rejectsFileIsPrivateEvenIfItExisted() throws IOException {
    Path rejects = Files.createFile(directory.resolve("rejects.jsonl"));
    Files.setPosixFilePermissions(rejects, PosixFilePermissions.fromString("rw-r--r--"));
    importText(CLEAN + "invalid\n", "");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(rejects)))
        .isEqualTo("rw-------");
  }

  @Test
  void damagedHeaderOfALaterGzipMemberIsRefused() throws IOException {
    Path file = directory.resolve("edges.csv.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(CLEAN.getBytes(UTF_8));
    }
    byte[] member = Files.readAllBytes(file);
    byte[] damaged = member.clone();
    damaged[0] ^= 1;
    for (byte[] suffix : List.of(damaged, Arrays.copyOf(member, 5))) {
      Files.write(file, Bytes.concat(member, suffix));
      DryRun.runImport(MAPPING + " --edges", file).assertRefusal("cannot be read");
    }
  }

  @Test
  void onlyZeroPaddingMayFollowTheLastGzipMember() throws IOException {
    Path file = directory.resolve("edges.csv.gz");
    for (String content : List.of("from,to\na,b\n", "", "c,d\n".repeat(50))) {
      try (OutputStream output =
          new GZIPOutputStream(
              Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND))) {
        output.write(content.getBytes(UTF_8));
      }
    }
    byte[] members = Files.readAllBytes(file);
    for (int paddingBytes : new int[] {0, 1, 100_000}) {
      Files.write(file, Bytes.concat(members, new byte[paddingBytes]));
      assertThat(DryRun.runImport(KEYLESS_OPTIONS, file).getEdges()).hasSize(51);
    }
    Files.write(file, Bytes.concat(members, new byte[512], members));
    DryRun.runImport(KEYLESS_OPTIONS, file).assertRefusal("cannot be read");
  }

  @Test
  void lastEdgeMayHaveAnEndpointCalledSum() throws IOException {
    Path file = Files.writeString(directory.resolve("calls.csv"), "from,to\nmain,add\nmain,sum\n");
    DryRun result = DryRun.runImport(KEYLESS_OPTIONS, file);
    assertThat(result.getEdges()).hasSize(2);
    assertThat(result.exitCode()).isZero();

    Files.writeString(file, "from,to,count\nmain,add,2\nTotal,,2\n");
    assertThat(DryRun.runImport(KEYLESS_OPTIONS, file).getEdges()).hasSize(1);
  }

  @Test
  void labelOrIgnoredFieldDoesNotMakeATotalsRow() throws IOException {
    Path vertices =
        Files.writeString(
            directory.resolve("v.csv"), ":ID,kind:IGNORE,:LABEL\na,avg,Invoice\nb,sum,Total\n");
    Path edges =
        Files.writeString(
            directory.resolve("e.csv"), ":START_ID,:END_ID,:TYPE\na,b,TOTAL\nb,a,TOTAL\n");
    DryRun result = DryRun.runImport("--label edge", vertices, edges);
    assertThat(result.getVertices()).hasSize(2);
    assertThat(result.getEdges()).hasSize(2);
    assertThat(result.errorOutput()).doesNotContain("totals row");
  }

  private DryRun importText(String content, String extraOptions) throws IOException {
    return DryRun.runImport(
        MAPPING + extraOptions + " --edges",
        Files.writeString(directory.resolve("edges.csv"), content));
  }
}
