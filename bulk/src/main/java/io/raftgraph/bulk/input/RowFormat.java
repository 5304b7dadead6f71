package io.raftgraph.bulk.input;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.util.List;

/** Divides the text of a file into rows. By default a row is a non-blank line. */
@FunctionalInterface
public interface RowFormat {
  InputFile file();

  /** Skips what precedes the data rows of {@code content}. */
  default ChunkReader openChunks(BufferedInputStream content) throws IOException {
    return new ChunkReader(
        file(), content, 1, lines -> ChunkReader.findLastLineEnd(lines, 0, lines.length()));
  }

  /** Returns the data rows of {@code chunk}, without blank ones. Thread-safe. */
  default List<Row> parseRows(TextChunk chunk) {
    return chunk.splitLines();
  }
}
