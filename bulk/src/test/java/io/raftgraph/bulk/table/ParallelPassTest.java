package io.raftgraph.bulk.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.bulk.input.ChunkReader;
import io.raftgraph.bulk.input.InputFile;
import io.raftgraph.bulk.input.ParallelPass;
import io.raftgraph.bulk.input.Row;
import io.raftgraph.bulk.input.TextChunk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParallelPassTest {
  private static final List<String> FIELDS =
      List.of(
          "",
          "plain",
          "é😀",
          "5\" disk",
          "a\"\"",
          "\"\"",
          "\"a,;\t\"",
          " \"a\nb\" ",
          "\"\"\"\r\n\"\"\"",
          "\"a\r\"",
          "\u001f\"\n\"",
          "\"\n,\"\"\n\"");
  private static final List<String> LINE_ENDS = List.of("\n", "\r\n", "\r", "\n\n");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(chars = {',', ';', '\t'})
  void chunksGiveTheRowsAndLineNumbersOfTheWholeText(char delimiter) throws IOException {
    Random random = new Random(delimiter);
    StringBuilder body = new StringBuilder();
    while (body.length() < 20 * ChunkReader.CHUNK_BYTES) {
      body.append(FIELDS.get(random.nextInt(FIELDS.size()))).append(delimiter);
      body.append(FIELDS.get(random.nextInt(FIELDS.size())))
          .append(LINE_ENDS.get(random.nextInt(LINE_ENDS.size())));
    }
    body.append("last")
        .append(delimiter)
        .append('"')
        .repeat("long\n", ChunkReader.CHUNK_BYTES)
        .append('"');
    CsvTable table = writeTable(delimiter, body.toString());

    List<Row> rows = new ArrayList<>();
    long rowCount =
        ParallelPass.mapFile(
            table,
            (chunk, firstRowIndex) -> Map.entry(firstRowIndex, chunk),
            chunk -> {
              assertThat(chunk.getKey()).isEqualTo(rows.size());
              rows.addAll(chunk.getValue());
            });

    assertThat(rows.equals(table.parseRows(new TextChunk(body.toString(), 2)))).isTrue();
    assertThat(rowCount).isEqualTo(rows.size());
  }

  @ParameterizedTest
  @ValueSource(chars = {',', '\t'})
  void textWithoutQuotesGivesTheRowsOfTheGeneralParser(char delimiter) throws IOException {
    CsvTable table = writeTable(delimiter, "");
    List<String> tokens =
        List.of("id", "note", "é😀", "#", " ", "\u2003", "\u0001", ",", "\t", "\n", "\r");
    Random random = new Random(delimiter);
    for (int count = 0; count < 5000; count++) {
      String text =
          random
              .ints(random.nextInt(16), 0, tokens.size())
              .mapToObj(tokens::get)
              .collect(Collectors.joining());

      // The first line is blank, and its quotes select the general parser.
      assertThat(table.parseRows(new TextChunk(text, 3)))
          .as(text)
          .isEqualTo(table.parseRows(new TextChunk("\"\"\n" + text, 2)));
    }
  }

  @Test
  void lineEndThatStraddlesTwoChunksCountsOnce() throws IOException {
    CsvTable table =
        writeTable(',', "a," + "x".repeat(ChunkReader.CHUNK_BYTES - 3) + "\r\nb,c\r\n");
    List<Row> rows = new ArrayList<>();

    ParallelPass.mapFile(table, (chunk, _) -> chunk, rows::addAll);

    assertThat(rows).extracting(Row::line).containsExactly(2L, 3L);
  }

  @Test
  void syntaxErrorInALateChunkNamesItsLineInTheFile() throws IOException {
    CsvTable table = writeTable(',', "a,b\n".repeat(100_000) + "a,\"b\n");

    assertThatThrownBy(() -> ParallelPass.mapFile(table, (chunk, _) -> chunk, _ -> {}))
        .hasMessageContaining("Unclosed")
        .hasMessageContaining("line 100002");
  }

  @Test
  void unclosedQuoteInALargeFileIsRefusedInBoundedMemory() throws IOException {
    CsvTable table = writeTable(',', "a,b\na,\"b\n" + "a,b\n".repeat(5_000_000));

    assertThatThrownBy(() -> ParallelPass.mapFile(table, (chunk, _) -> chunk, _ -> {}))
        .hasMessageContaining("table.csv:3: ")
        .hasMessageContaining("unclosed quote");
  }

  private CsvTable writeTable(char delimiter, String body) throws IOException {
    Path path =
        Files.writeString(directory.resolve("table.csv"), "id" + delimiter + "note\n" + body);
    return new CsvTable(
        new InputFile(path),
        new CsvDialect(delimiter, CsvDialect.Quoting.DOUBLED),
        0,
        1,
        List.of("id", "note"),
        2);
  }
}
