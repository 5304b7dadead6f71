package io.raftgraph.cli.bulk;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.LineNumberReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the data rows of one file, without blank rows. */
@FunctionalInterface
interface RowReader {
  /** Returns the next row, or null at the end. */
  @Nullable Row readRow() throws IOException;

  /** Returns a reader whose rows are the non-blank lines of {@code text}. */
  static RowReader readLines(BufferedReader text) {
    LineNumberReader lines = new LineNumberReader(text);
    return () -> {
      String line = lines.readLine();
      while (line != null && line.isBlank()) {
        line = lines.readLine();
      }
      return line == null
          ? null
          : new Row(Integer.toUnsignedLong(lines.getLineNumber()), List.of(line));
    };
  }
}
