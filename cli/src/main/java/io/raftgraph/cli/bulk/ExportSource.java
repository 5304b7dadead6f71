package io.raftgraph.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.server.json.ProtoJson;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.Map;

/** Reads a file in the {@link ExportFormat}. */
final class ExportSource implements ImportSource {
  private final InputFile file;
  private final long rowCount;
  private final long trailerLine;

  private ExportSource(InputFile file, long rowCount, long trailerLine) {
    this.file = file;
    this.rowCount = rowCount;
    this.trailerLine = trailerLine;
  }

  static ExportSource analyzeFile(InputFile file) {
    return file.runPass(
        text -> {
          RowReader lines = RowReader.readLines(text);
          Row lastLine = requireNonNull(lines.readRow());
          checkVersion(file, JsonLinesTable.parseLine(lastLine).path(ExportFormat.VERSION_FIELD));
          long lineCount = 0;
          for (Row line = lines.readRow(); line != null; line = lines.readRow()) {
            lastLine = line;
            lineCount++;
          }
          JsonNode counts = JsonLinesTable.parseLine(lastLine).path(ExportFormat.TRAILER_FIELD);
          if (counts.isMissingNode()) {
            throw file.createError(lastLine.line(), "the export is truncated: it has no end line");
          }
          long expectedCount =
              counts.path("vertex_count").asLong() + counts.path("edge_count").asLong();
          if (expectedCount != lineCount - 1) {
            throw file.createError(
                lastLine.line(),
                "the end line counts "
                    + expectedCount
                    + " rows, but the export has "
                    + (lineCount - 1));
          }
          return new ExportSource(file, lineCount - 1, lastLine.line());
        });
  }

  @Override
  public InputFile getFile() {
    return file;
  }

  @Override
  public long getRowCount() {
    return rowCount;
  }

  @Override
  public boolean hasOnlyVertices() {
    return false;
  }

  @Override
  public Map<String, String> getPropertyTypes() {
    return Map.of();
  }

  @Override
  public RowReader openRows(BufferedReader text) throws IOException {
    RowReader lines = RowReader.readLines(text);
    lines.readRow();
    return () -> {
      Row line = lines.readRow();
      return line == null || line.line() == trailerLine ? null : line;
    };
  }

  @Override
  public Mutation convertRow(Row row, long rowIndex) {
    Mutation mutation =
        ProtoJson.parse(row.values().getFirst().getBytes(UTF_8), Mutation.newBuilder()).build();
    PutVertex vertex = mutation.getPutVertex();
    PutEdge edge = mutation.getPutEdge();
    // A resumed import repeats rows, so each must be idempotent.
    if (!(mutation.hasPutVertex() || mutation.hasPutEdge())
        || vertex.hasExpectedVersion()
        || edge.hasExpectedVersion()
        || vertex.getIncrementsCount() + edge.getIncrementsCount() > 0) {
      throw new InvalidRowException(
          "expected put_vertex or put_edge, without increments or expected_version");
    }
    return mutation;
  }

  private static void checkVersion(InputFile file, JsonNode version) {
    if (version.isMissingNode()) {
      throw file.createError(
          "is not a raftgraph export; other JSON Lines files need --edges or --vertices");
    }
    if (version.asInt() != ExportFormat.VERSION) {
      throw file.createError(
          "export format "
              + version.asInt()
              + " is not supported; expected "
              + ExportFormat.VERSION);
    }
  }
}
