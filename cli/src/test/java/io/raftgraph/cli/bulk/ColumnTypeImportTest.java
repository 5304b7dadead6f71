package io.raftgraph.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  private DryRun importText(String content, String extraOptions) throws IOException {
    return DryRun.runImport(
        extraOptions + "--label account --key id --vertices",
        Files.writeString(directory.resolve("input"), content));
  }
}
