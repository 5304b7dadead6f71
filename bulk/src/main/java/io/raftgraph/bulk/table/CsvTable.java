package io.raftgraph.bulk.table;

import com.google.common.base.Throwables;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.raftgraph.bulk.input.ChunkReader;
import io.raftgraph.bulk.input.InputFile;
import io.raftgraph.bulk.input.Row;
import io.raftgraph.bulk.input.TextChunk;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A delimited text file.
 *
 * @param skippedLineCount the number of lines above the header, or above the first row if there is
 *     none
 * @param headerLineCount 0 if there is no header
 * @param headers the column names, without the empty ones that trailing delimiters produce
 * @param maxFieldCount the number of fields of the header, with those
 */
public record CsvTable(
    InputFile file,
    CsvDialect dialect,
    int skippedLineCount,
    int headerLineCount,
    List<String> headers,
    int maxFieldCount)
    implements Table {
  private static final Pattern SQL_CLIENT_LINE =
      Pattern.compile("-{3,}|\\(\\d+ rows?( affected)?\\)");
  private static final Pattern LINE_NUMBER = Pattern.compile("(?<=line )\\d+");
  private static final String UNQUOTED_ADVICE =
      "add --quoting escaped for a text dump of PostgreSQL or MySQL, or else --quoting none";

  /** The file is invalid with doubled quotes, and has a backslash before a quote. */
  public static final class BackslashQuoteException extends RuntimeException {
    private final transient InputFile file;

    private BackslashQuoteException(InputFile file) {
      this.file = file;
    }

    public InputFile getFile() {
      return file;
    }
  }

  public boolean hasHeader() {
    return headerLineCount > 0;
  }

  @Override
  public ChunkReader openChunks(BufferedInputStream content) throws IOException {
    // A title need not be valid CSV, so it is skipped by lines.
    int lineCount = skippedLineCount + headerLineCount;
    for (int line = 0; line < lineCount; line++) {
      InputFile.skipLine(content);
    }
    return new ChunkReader(file, content, lineCount + 1L, dialect::findLastRecordEnd);
  }

  @Override
  public List<Row> parseRows(TextChunk chunk) {
    long lineOffset = chunk.firstLine() - 1;
    List<Row> rows = new ArrayList<>();
    if (dialect.quoting() == CsvDialect.Quoting.ESCAPED) {
      int mismatchIndex =
          EscapedFields.splitRecords(
              chunk.text(),
              dialect.delimiter(),
              (lineIndex, fields) -> addRow(chunk.firstLine() + lineIndex, fields, rows));
      if (mismatchIndex >= 0) {
        throw file.createError(
            chunk.firstLine() + mismatchIndex,
            "lines end with both LF and CR LF, so a line break may be part of a value; write each one in a value as \\n or \\r, and end all lines alike");
      }
      return rows;
    }
    if (dialect.quoting() == CsvDialect.Quoting.NONE || chunk.text().indexOf('"') < 0) {
      UnquotedFields.splitLines(
          chunk.text(),
          dialect.delimiter(),
          (lineIndex, fields) -> addRow(chunk.firstLine() + lineIndex, fields, rows));
      return rows;
    }
    try {
      for (Iterator<CsvRecord> records = dialect.parseRecords(chunk.text()); records.hasNext(); ) {
        CsvRecord record = records.next();
        long line = lineOffset + record.getStartingLineNumber();
        checkHiddenRows(line, record.getFields());
        addRow(line, record.getFields(), rows);
      }
    } catch (CsvParseException e) {
      if (dialect.quoting() == null && chunk.text().contains("\\\"")) {
        throw new BackslashQuoteException(file);
      }
      throw file.createError(
          "invalid CSV: "
              + LINE_NUMBER
                  .matcher(String.valueOf(Throwables.getRootCause(e).getMessage()))
                  .replaceAll(number -> Long.toString(lineOffset + Long.parseLong(number.group())))
              + "; if quotes are ordinary text in this file, "
              + UNQUOTED_ADVICE);
    }
    return rows;
  }

  private void checkHiddenRows(long line, List<String> fields) {
    for (int index = 0; index < fields.size(); index++) {
      if (dialect.mayHideRows(fields, index, maxFieldCount)) {
        throw file.createError(
            line,
            "the quote that opens field "
                + (index + 1)
                + " encloses lines that look like rows; if they are rows, "
                + UNQUOTED_ADVICE
                + "; if they are one field, add --quoting doubled");
      }
    }
  }

  private void addRow(long line, List<String> fields, List<Row> rows) {
    int usedFieldCount = countUsedFields(fields);
    if (usedFieldCount > 0) {
      rows.add(new Row(line, fields, List.of(), findSyntaxError(fields, usedFieldCount)));
    }
  }

  private @Nullable String findSyntaxError(List<String> fields, int usedFieldCount) {
    if (fields.size() < headers.size()
        || fields.size() > maxFieldCount
        || usedFieldCount > headers.size()) {
      return "the header has " + headers.size() + " fields, but the row has " + fields.size();
    }
    String first = fields.getFirst();
    if ((first.startsWith("-") || first.startsWith("("))
        && SQL_CLIENT_LINE.matcher(String.join("", fields)).matches()) {
      return "the row is the ruler or the row count that an SQL client prints";
    }
    if (first.startsWith(InputFile.BYTE_ORDER_MARK)) {
      return "the row starts with a byte order mark, as the header of a concatenated file does";
    }
    boolean repeatsHeader =
        first.equals(headers.getFirst()) && fields.subList(0, headers.size()).equals(headers);
    return repeatsHeader ? "the row repeats the header" : null;
  }

  public static int countUsedFields(List<String> fields) {
    int count = fields.size();
    while (count > 0 && fields.get(count - 1).isEmpty()) {
      count--;
    }
    return count;
  }
}
