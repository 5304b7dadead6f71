package io.raftgraph.bulk.input;

import java.util.ArrayList;
import java.util.List;

/**
 * Whole records of an input file.
 *
 * @param firstLine the number in the file of the first line of {@code text}, from 1
 */
public record TextChunk(String text, long firstLine) {
  /** Returns each non-blank line as a row with one value. */
  public List<Row> splitLines() {
    List<Row> rows = new ArrayList<>();
    long lineNumber = firstLine;
    for (String line : text.lines().toList()) {
      if (!line.isBlank()) {
        rows.add(new Row(lineNumber, List.of(line)));
      }
      lineNumber++;
    }
    return rows;
  }
}
