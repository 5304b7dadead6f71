package io.raftgraph.cli.bulk;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;

/** Divides the text of a file into rows. By default a row is a non-blank line. */
@FunctionalInterface
interface RowFormat {
  InputFile file();

  /** Skips what precedes the data rows of {@code text}. */
  default ChunkReader openChunks(BufferedReader text) throws IOException {
    return new ChunkReader(
        file(), text, 1, lines -> ChunkReader.findLastLineEnd(lines, 0, lines.length()));
  }

  /** Returns the data rows of {@code chunk}, without blank ones. Thread-safe. */
  default List<Row> parseRows(TextChunk chunk) {
    return chunk.splitLines();
  }
}
