package io.raftgraph.bulk.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.raftgraph.bulk.conversion.ConversionPipeline;
import io.raftgraph.bulk.conversion.ConvertedRow;
import io.raftgraph.bulk.conversion.ImportSource;
import io.raftgraph.bulk.inference.KnownTypes;
import io.raftgraph.bulk.input.InputFile;
import io.raftgraph.bulk.input.InvalidRowException;
import io.raftgraph.bulk.input.ParallelPass;
import io.raftgraph.bulk.input.Row;
import io.raftgraph.bulk.input.RowFormat;
import io.raftgraph.bulk.input.TextChunk;
import io.raftgraph.bulk.policy.Policies;
import io.raftgraph.bulk.table.JsonLinesTable;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.server.json.ProtoJson;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads a file in the {@link ExportFormat}. */
public final class ExportSource implements ImportSource, RowFormat {
  private final InputFile file;
  private final long rowCount;
  private long headerLine;
  private Policies policies = Policies.NONE;
  private Row trailer = new Row(0, List.of(""));

  /** Checks the header and the trailer of {@code file}. */
  public ExportSource(InputFile file) {
    this.file = file;
    rowCount = ParallelPass.mapFile(() -> file, (lines, _) -> lines, this::observeLines) - 2;
    JsonNode counts = JsonLinesTable.parseLine(trailer).path(ExportFormat.TRAILER_FIELD);
    if (counts.isMissingNode()) {
      throw file.createError(trailer.line(), "the export is truncated: it has no end line");
    }
    long expectedCount = counts.path("vertex_count").asLong() + counts.path("edge_count").asLong();
    if (expectedCount != rowCount) {
      throw file.createError(
          trailer.line(),
          "the end line counts " + expectedCount + " rows, but the export has " + rowCount);
    }
  }

  public Policies getPolicies() {
    return policies;
  }

  @Override
  public InputFile file() {
    return file;
  }

  @Override
  public RowFormat getFormat() {
    return this;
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
  public List<Row> parseRows(TextChunk chunk) {
    return chunk.splitLines().stream()
        .filter(row -> row.line() != headerLine && row.line() != trailer.line())
        .toList();
  }

  @Override
  public void writeMutation(Row row, long rowIndex, WireWriter output) {
    Mutation mutation =
        ProtoJson.parse(row.values().getFirst().getBytes(UTF_8), Mutation.newBuilder()).build();
    PutVertex vertex = mutation.getPutVertex();
    PutEdge edge = mutation.getPutEdge();
    // A resumed import repeats rows, so each must be idempotent.
    if (!(mutation.hasPutVertex() || mutation.hasPutEdge())
        || vertex.hasExpectedVersion()
        || edge.hasExpectedVersion()
        || edge.getIfWithinCount() > 0
        || vertex.hasIfExists()
        || edge.hasIfExists()
        || vertex.hasIfMatch()
        || edge.hasIfMatch()
        || vertex.getIncrementsCount() + edge.getIncrementsCount() > 0) {
      throw new InvalidRowException(
          "expected put_vertex or put_edge, without increments or conditions");
    }
    output.writeRaw(mutation.toByteArray());
  }

  /** Adds the types that the valid rows give to {@code propertyNames} to {@code types}. */
  public void collectTypes(Set<String> propertyNames, KnownTypes types) {
    if (propertyNames.isEmpty()) {
      return;
    }
    ConversionPipeline.convertRows(
        this,
        0,
        _ -> {},
        rows -> {
          for (ConvertedRow row : rows) {
            if (row instanceof ConvertedRow.Accepted accepted) {
              Mutation put = accepted.decodeMutation();
              types.addTypes(KnownTypes.ElementLabel.of(put), selectValues(put, propertyNames));
            }
          }
        });
  }

  /** Omits the properties that {@code put} removes. */
  private static List<Property> selectValues(Mutation put, Set<String> propertyNames) {
    List<Property> properties =
        put.hasPutEdge()
            ? put.getPutEdge().getPropertiesList()
            : put.getPutVertex().getPropertiesList();
    return properties.stream()
        .filter(property -> propertyNames.contains(property.getName()))
        .filter(property -> property.getKindCase() != Property.KindCase.KIND_NOT_SET)
        .toList();
  }

  private void observeLines(List<Row> lines) {
    if (lines.isEmpty()) {
      return;
    }
    if (headerLine == 0) {
      headerLine = lines.getFirst().line();
      policies = ExportFormat.decodeHeader(file, lines.getFirst());
    }
    trailer = lines.getLast();
  }
}
