package io.raftgraph.cli.bulk;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.Message;
import io.raftgraph.protocol.v1.SnapshotRow;
import io.raftgraph.server.json.JsonMessageWriter;
import io.raftgraph.server.json.ProtoJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;

/**
 * The JSON Lines format of an export: a header, one {@link Mutation} per line as the HTTP API takes
 * it, and a trailer that shows that the file is complete.
 */
final class ExportFormat {
  static final String VERSION_FIELD = "raftgraph_export";
  static final String TRAILER_FIELD = "end";
  static final int VERSION = 1;
  static final String HEADER = "{\"" + VERSION_FIELD + "\":" + VERSION + "}";

  /** The content of the trailer. */
  record Counts(long vertexCount, long edgeCount) {}

  private ExportFormat() {}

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
