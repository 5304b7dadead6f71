package io.raftgraph.bulk.export;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Message;
import io.raftgraph.bulk.input.InputFile;
import io.raftgraph.bulk.input.Row;
import io.raftgraph.bulk.policy.Policies;
import io.raftgraph.bulk.policy.SchemaFile;
import io.raftgraph.bulk.table.JsonLinesTable;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.SnapshotRow;
import io.raftgraph.server.json.JsonMessageWriter;
import io.raftgraph.server.json.ProtoJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The JSON Lines format of an export: a header with the {@link Policies}, one {@link Mutation} per
 * line as the HTTP API takes it, and a trailer that shows that the file is complete.
 */
public final class ExportFormat {
  static final String TRAILER_FIELD = "end";

  private static final String VERSION_FIELD = "raftgraph_export";
  private static final String TTLS_FIELD = "ttl_ms_by_label";
  private static final String SCHEMA_FIELD = "schema";

  /** Version 1 has no policies. */
  private static final int VERSION = 2;

  /** The content of the trailer. */
  public record Counts(long vertexCount, long edgeCount) {}

  private ExportFormat() {}

  public static String encodeHeader(Policies policies) throws IOException {
    ObjectNode header = JsonLinesTable.MAPPER.createObjectNode().put(VERSION_FIELD, VERSION);
    policies.ttlMsByLabel().forEach(header.putObject(TTLS_FIELD)::put);
    return header.set(SCHEMA_FIELD, SchemaFile.toJson(policies.schema())).toString();
  }

  static Policies decodeHeader(InputFile file, Row line) {
    JsonNode header = JsonLinesTable.parseLine(line);
    JsonNode version = header.path(VERSION_FIELD);
    if (version.isMissingNode()) {
      throw file.createError(
          "is not a raftgraph export; other JSON Lines files need --edges or --vertices");
    }
    if (version.asInt() < 1 || version.asInt() > VERSION) {
      throw file.createError(
          "export format %s is not supported; expected 1 to %d".formatted(version, VERSION));
    }
    Map<String, Long> ttlMsByLabel = new TreeMap<>();
    for (Map.Entry<String, JsonNode> ttl : header.path(TTLS_FIELD).properties()) {
      if (!ttl.getValue().isIntegralNumber()
          || !ttl.getValue().canConvertToLong()
          || ttl.getValue().asLong() <= 0) {
        throw file.createError(
            line.line(), TTLS_FIELD + " must have positive integers, but has " + ttl.getValue());
      }
      ttlMsByLabel.put(ttl.getKey(), ttl.getValue().asLong());
    }
    try {
      return new Policies(
          ttlMsByLabel,
          header.has(SCHEMA_FIELD)
              ? SchemaFile.fromJson(header.get(SCHEMA_FIELD))
              : Policies.NONE.schema());
    } catch (IOException | RaftGraphException e) {
      throw file.createError(line.line(), "the schema is invalid: " + e.getMessage());
    }
  }

  static byte[] encodeRows(List<SnapshotRow> rows) throws IOException {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    try (JsonGenerator json = ProtoJson.createGenerator(lines)) {
      for (SnapshotRow row : rows) {
        writeRow(row, json);
      }
    }
    return lines.toByteArray();
  }

  private static void writeRow(SnapshotRow row, JsonGenerator json) throws IOException {
    json.writeStartObject();
    if (row.hasVertex()) {
      json.writeObjectFieldStart("put_vertex");
      writeField("vertex", row.getVertex(), json);
    } else {
      json.writeObjectFieldStart("put_edge");
      writeField("source", row.getEdge().getSource(), json);
      json.writeStringField("label", row.getEdge().getLabel());
      writeField("target", row.getEdge().getTarget(), json);
      json.writeStringField("key", row.getEdge().getKey());
      json.writeNumberField("timestamp_ms", row.getEdge().getTimestampMs());
    }
    writeField("properties", row.getAfter(), json);
    json.writeEndObject();
    json.writeEndObject();
    json.writeRaw('\n');
  }

  private static void writeField(String name, Message value, JsonGenerator json)
      throws IOException {
    json.writeFieldName(name);
    JsonMessageWriter.writeMessage(json, value);
  }
}
