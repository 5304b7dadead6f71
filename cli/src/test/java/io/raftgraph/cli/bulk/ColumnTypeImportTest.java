package io.raftgraph.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnTypeImportTest {
  @TempDir Path directory;

  @Test
  void eachColumnHasOneTypeForTheWholeFile() throws IOException {
    String content =
        "id,count,amount,zip,card,isFraud,note\n"
            + "a,1,1,10115,1,true,x\n".repeat(5000)
            + "b,,2.5,01067,12345678901234567890,FALSE,7\n";
    DryRun result = importText(content, "");
    assertThat(result.getReport().at("/files/0/types").toString().replace("\"", ""))
        .isEqualTo(
            "{amount:double,card:string,count:integer,isFraud:boolean,note:string,zip:string}");
    assertThat(result.getVertexProperties().getFirst())
        .isEqualTo(
            Map.of(
                "count", 1L, "amount", 1.0, "zip", "10115", "card", "1", "isFraud", true, "note",
                "x"));
    assertThat(result.errorOutput()).contains("column \"note\" looks numeric");
    assertThat(result.exitCode()).isZero();
  }

  @Test
  void optionsOverrideTypesAndDropColumns() throws IOException {
    DryRun result =
        importText(
            "id,code,opened,tags,mixed,secret\na,7,1970-01-02,x;y\\;z,\"[1,\"\"b\"\"]\",s",
            "--type code:string --type opened:timestamp --type tags:string[] --type mixed:list --ignore secret ");
    assertThat(result.getVertexProperties())
        .containsExactly(
            Map.of(
                "code",
                "7",
                "opened",
                86_400_000L,
                "tags",
                List.of("x", "y;z"),
                "mixed",
                List.of(1L, "b")));
  }

  @Test
  void decimalSeparatorAllowsOnlyConsistentGrouping() throws IOException {
    DryRun result =
        importText("id;x\na;1.234,5\nb;1.234\nc;-0,5\nd;1.5\n", "--decimal-separator , ");
    assertThat(result.getVertexProperties())
        .containsExactly(Map.of("x", 1234.5), Map.of("x", 1234.0), Map.of("x", -0.5));
    assertThat(result.errorOutput()).contains(":5: column \"x\": \"1.5\"");
  }

  @Test
  void unicodeMinusSignNegatesNumbersAndStaysInStrings() throws IOException {
    assertThat(importText("id,x,y,note\na,−20.5,−3,a−b\n", "").getVertexProperties())
        .containsExactly(Map.of("x", -20.5, "y", -3L, "note", "a−b"));
    assertThat(importText("id;x\na;−1 234,5\n", "--decimal-separator , ").getVertexProperties())
        .containsExactly(Map.of("x", -1234.5));
  }

  @Test
  void numberThatWouldChangeIsRejected() throws IOException {
    DryRun result =
        importText(
            "id,x,y\na,0.5,12.0\nb,9007199254740993,1\nc,1e999,1\nd,1,1.5\n", "--type y:integer ");
    assertThat(result.getVertexProperties()).containsExactly(Map.of("x", 0.5, "y", 12L));
    assertThat(result.getReport().get("rejected_count").asInt()).isEqualTo(3);
  }

  @Test
  void jsonLinesKeepTheirTypes() throws IOException {
    DryRun result =
        importText(
            """
        {"id": 1, "code": "7", "x": 1, "tags": ["a", 2], "none": null}
        {"id": 2
        {"x": 2.5, "id": "b", "big": 9007199254740993}
        {"id": "\\ud800"}
        """,
            "");
    assertThat(result.getVertexProperties())
        .containsExactly(
            Map.of("code", "7", "x", 1.0, "tags", List.of("a", 2L)),
            Map.of("x", 2.5, "big", 9007199254740993L));
    assertThat(result.errorOutput())
        .contains(":2: the line is not one valid JSON object", ":4: a string has an unpaired");
  }

  @Test
  void rejectionOfInvalidJsonNamesTheToken() throws IOException {
    assertThat(importText("{\"id\": 1}\n{\"id\": 2, \"x\": NaN}\n", "").errorOutput())
        .contains(":2: the line is not one valid JSON object: Non-standard token 'NaN'\n");
  }

  @Test
  void emptyJsonStringIsKept() throws IOException {
    assertThat(importText("{\"id\": 1, \"note\": \"\"}", "").getVertexProperties())
        .containsExactly(Map.of("note", ""));
  }

  @Test
  void numbersWithUnitsStayStringsWithAWarning() throws IOException {
    DryRun result = importText("id,x\na,$5\nb,7 EUR\n", "");
    assertThat(result.getVertexProperties())
        .containsExactly(Map.of("x", "$5"), Map.of("x", "7 EUR"));
    assertThat(result.errorOutput()).contains("column \"x\" looks numeric");
  }

  static Stream<Arguments> getColumnsAndValues() {
    return Stream.of(
        Arguments.of("\"0012E3\" 5", List.of("0012E3", "5")),
        Arguments.of("042.10 250.00", List.of("042.10", "250.00")),
        Arguments.of("-007 5", List.of("-007", "5")),
        Arguments.of("-30 +125", List.of(-30L, 125L)),
        Arguments.of("0 +125", List.of(0L, 125L)),
        Arguments.of("+49 +1", List.of("+49", "+1")),
        Arguments.of("+4930123456 30123456", List.of("+4930123456", "30123456")),
        Arguments.of("12.000 0.125 1e3", List.of(12.0, 0.125, 1000.0)),
        Arguments.of("0.10000000000000001 0.250000000000000000000", List.of(0.1, 0.25)),
        Arguments.of("NULL \\N null 5", List.of(5L)),
        Arguments.of("NULL \\N Ann", List.of("NULL", "Ann")),
        Arguments.of("NULL NULL", List.of()),
        Arguments.of("\"a\\\"b\\\";\\\\\" \"24\\\"\"", List.of("a\"b\";\\", "24\"")),
        Arguments.of("\"24\\\"\" \"27\\\"\"", List.of("24\"", "27\"")),
        Arguments.of("\"a\\\"b\\\"c\"", List.of("a\"b\"c")),
        Arguments.of("\"C:\\\" \"\\\\host\"", List.of("C:\\", "\\\\host")));
  }

  @ParameterizedTest
  @MethodSource("getColumnsAndValues")
  void columnKeepsTheMeaningOfItsFields(String fields, List<Object> expected) throws IOException {
    DryRun result = importText("id;x\na;" + fields.replace(" ", "\na;"), "");
    assertThat(
            result.getVertexProperties().stream()
                .flatMap(properties -> properties.values().stream()))
        .containsExactlyElementsOf(expected);
    assertThat(result.exitCode()).isZero();
  }

  @Test
  void ambiguousNumbersAreRefusedUntilAnOptionDecides() throws IOException {
    String grouped = "id;x\na;12.000\nb;1.250\n";
    importText(grouped, "").assertRefusal(":2:", "ambiguous", "--decimal-separator");
    importText(grouped, "--type x:integer ").assertRefusal("--decimal-separator");
    assertThat(importText(grouped, "--decimal-separator , ").getVertexProperties())
        .containsExactly(Map.of("x", 12_000L), Map.of("x", 1250L));
    importText("id,x\na,1234\nb,12E3\n", "").assertRefusal(":3:", "a code or a number");
    for (String precise :
        List.of("id,x\na,1.123456789012345678", "{\"id\":1,\"x\":1.123456789012345678}")) {
      importText(precise, "").assertRefusal("a double cannot hold");
      assertThat(importText(precise, "--type x:string ").getVertexProperties())
          .containsExactly(Map.of("x", "1.123456789012345678"));
    }
    assertThat(importText("{\"id\":1,\"x\":[1.123456789012345678]}", "").errorOutput())
        .contains("a double cannot hold");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\t", ","})
  void strayQuotesDoNotMergeRows(String delimiter) throws IOException {
    String content = "id,x\na,\"Spring sale\nb,cable\nc,monitor 24\"\n".replace(",", delimiter);
    importText(content, "").assertRefusal(":2:", "--quoting none");
    importText(content.replace("24\"", "24\" black"), "").assertRefusal("--quoting none");
    importText("id,x\na,\"Spring\" sale\n".replace(",", delimiter), "")
        .assertRefusal("--quoting none");
    assertThat(importText(content, "--quoting none ").getVertexProperties())
        .containsExactly(
            Map.of("x", "\"Spring sale"), Map.of("x", "cable"), Map.of("x", "monitor 24\""));
    assertThat(importText(content, "--quoting doubled ").getVertices()).hasSize(1);
  }

  @Test
  void filesOfOneCommandAgreeOnTypes() throws IOException {
    Path numbers = Files.writeString(directory.resolve("numbers.csv"), "id,mcc\na,7995\n");
    Path codes = Files.writeString(directory.resolve("codes.csv"), "id,mcc\nb,0742\n");
    String options = "--label merchant --key id --vertices";
    DryRun.runImport(options, numbers, codes).assertRefusal("codes.csv", "--type mcc:string");
    assertThat(DryRun.runImport(options, codes, numbers).getVertexProperties())
        .containsExactly(Map.of("mcc", "0742"), Map.of("mcc", "7995"));
  }

  @Test
  void jsonStringsThatAreCodesStayStrings() throws IOException {
    String content = "{\"id\":1,\"x\":94105}\n{\"id\":2,\"x\":10001}\n{\"id\":3,\"x\":\"%s\"}";
    for (String code : List.of("02134", "+4930123456")) {
      assertThat(importText(content.formatted(code), "").getVertexProperties())
          .containsExactly(Map.of("x", "94105"), Map.of("x", "10001"), Map.of("x", code));
    }
    importText(content.formatted("12E3"), "").assertRefusal(":3:", "a code or a number");
  }

  @Test
  void jsonDecimalsKeepTheirText() throws IOException {
    DryRun result =
        importText(
            "{\"id\":12345678.0,\"nested\":{\"x\":1.5},\"x\":10.50,\"y\":1E5}",
            "--type x:string --verbatim id ");
    assertThat(result.getVertices().getFirst().getVertex().getKey()).isEqualTo("12345678.0");
    assertThat(result.getVertexProperties())
        .containsExactly(Map.of("nested", "{\"x\":1.5}", "x", "10.50", "y", 1e5));
  }

  @Test
  void ipAddressesAreNotReadAsGroupedNumbers() throws IOException {
    String content = "id;x\na;192.168.100.200\n";
    importText(content, "--decimal-separator , ").assertRefusal(":2:", "IP address");
    assertThat(importText(content + "b;1.500\nc;7", "--decimal-separator , ").getVertexProperties())
        .contains(Map.of("x", 192_168_100_200L));
  }

  @Test
  void fileWithoutAHeaderThatFitsTwoDelimitersIsRefused() throws IOException {
    String content = "a;1000,10\nb;2,50\n";
    String options = "--columns id,x --decimal-separator , ";
    importText(content, options).assertRefusal("comma, semicolon", "--delimiter");
    importText(content.repeat(5) + "invalid,row\n", options).assertRefusal("--delimiter");
    assertThat(importText(content, options + "--delimiter semicolon ").getVertexProperties())
        .containsExactly(Map.of("x", 1000.1), Map.of("x", 2.5));
  }

  @Test
  void backslashPairThatAnAddedRowWouldReinterpretIsRefused() throws IOException {
    String content = "id,x\na,\"CORP\\\\ann\"\n";
    importText(content, "").assertRefusal(":2:", "--quoting backslash");
    assertThat(importText(content, "--quoting backslash ").getVertexProperties())
        .containsExactly(Map.of("x", "CORP\\ann"));

    String doubled = content + "b,\"24\"\" screen\"\n";
    assertThat(importText(doubled, "").getVertexProperties()).contains(Map.of("x", "CORP\\\\ann"));
    importText(doubled + "c,\"a \\\"b\\\" c\"\n", "").assertRefusal(":2:", "--quoting");
  }

  @Test
  void nullKeyConcatenatedHeaderAndTotalsRowAreRejected() throws IOException {
    DryRun result = importText("id,x\nNULL,a\nNull,b\n\uFEFFid,x\nTotal,c\nGrand total,d\n", "");
    assertThat(result.getVertices())
        .extracting(put -> put.getVertex().getKey())
        .containsExactly("Null", "Total");
    assertThat(result.errorOutput()).contains("missing value", "byte order mark", "totals row");
    assertThat(importText("id,x\nNULL,a\n", "--verbatim id ").getVertices()).hasSize(1);
  }

  @Test
  void exportKeepsItsPositionAmongTheFiles() throws IOException {
    Path export =
        Files.writeString(
            directory.resolve("graph.jsonl"),
            """
            {"raftgraph_export":1}
            {"put_vertex":{"vertex":{"label":"account","key":"a"},"properties":{"risk":1}}}
            {"end":{"vertex_count":1,"edge_count":0}}
            """);
    Path corrections = Files.writeString(directory.resolve("v.csv"), ":ID,risk:int\na,99\n");
    assertThat(
            DryRun.runImport("--vertex-label account", export, corrections).getVertexProperties())
        .containsExactly(Map.of("risk", 1L), Map.of("risk", 99L));
  }

  private DryRun importText(String content, String extraOptions) throws IOException {
    return DryRun.runImport(
        extraOptions + "--label account --key id --vertices",
        Files.writeString(directory.resolve("input"), content));
  }
}
