package io.raftgraph.bulk.table;

import io.raftgraph.bulk.input.ChunkReader;
import io.raftgraph.bulk.input.InputFile;
import io.raftgraph.bulk.input.ParallelPass;
import io.raftgraph.bulk.input.Row;
import io.raftgraph.bulk.input.RowFormat;
import io.raftgraph.bulk.input.TextChunk;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses a file in which two backslashes in a quoted field may stand for one or for two. Otherwise
 * an added row could change how all earlier rows are read.
 */
public final class BackslashCheck implements RowFormat {
  private static final String BACKSLASH_PAIR = "\\\\";
  private static final Pattern ESCAPE = Pattern.compile("\\\\.?|\"\"", Pattern.DOTALL);

  /** The escapes that programs such as MySQL write. */
  private static final Pattern BACKSLASH_ESCAPE = Pattern.compile("\\\\[\\\\\"0bnrtZN\r\n]");

  private final CsvTable table;
  private final DumpEscapeCheck dumpEscapes;
  private long firstPairLine;
  private boolean hasDoubledQuotingEvidence;

  private BackslashCheck(CsvTable table) {
    this.table = table;
    dumpEscapes = new DumpEscapeCheck(table);
  }

  /** {@code table} must be valid in its dialect, whose quoting was detected. */
  public static void requireUnambiguousQuoting(CsvTable table) {
    BackslashCheck check = new BackslashCheck(table);
    ParallelPass.mapFile(check, (rows, _) -> rows, rows -> rows.forEach(check::addEscape));
    check.dumpEscapes.requireNoEscapes();
    boolean isReadAsDoubled = table.dialect().quoting() == null;
    if (check.firstPairLine > 0 && isReadAsDoubled != check.hasDoubledQuotingEvidence) {
      throw table
          .file()
          .createError(
              check.firstPairLine,
              "a quoted field has \\\\, which may be one backslash or two; add --quoting backslash if it is one, or --quoting doubled");
    }
  }

  @Override
  public InputFile file() {
    return table.file();
  }

  @Override
  public ChunkReader openChunks(BufferedInputStream content) throws IOException {
    return table.openChunks(content);
  }

  /** Returns one row for the first occurrence of each distinct escape in a quoted field. */
  @Override
  public List<Row> parseRows(TextChunk chunk) {
    dumpEscapes.examineChunk(chunk);
    String text = chunk.text();
    List<Row> escapes = new ArrayList<>();
    Matcher matcher = ESCAPE.matcher(text);
    table
        .dialect()
        .forEachQuotedField(
            text,
            (start, end) -> {
              for (matcher.region(start + 1, Math.max(start + 1, end - 1)); matcher.find(); ) {
                List<String> escape = List.of(matcher.group());
                if (escapes.stream().noneMatch(row -> row.values().equals(escape))) {
                  long lineIndex = text.substring(0, start + 1).lines().count() - 1;
                  escapes.add(new Row(chunk.firstLine() + lineIndex, escape));
                }
              }
            });
    return escapes;
  }

  private void addEscape(Row row) {
    String escape = row.values().getFirst();
    if (firstPairLine == 0 && escape.equals(BACKSLASH_PAIR)) {
      firstPairLine = row.line();
    }
    hasDoubledQuotingEvidence |= !BACKSLASH_ESCAPE.matcher(escape).matches();
  }
}
