package io.raftgraph.server.cypher.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.Position;
import io.raftgraph.cypher.execution.ResultElement;
import io.raftgraph.cypher.function.ConversionFunctions;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.plan.Notification;
import io.raftgraph.cypher.session.ResultConsumer;
import io.raftgraph.cypher.session.StatementSummary;
import io.raftgraph.cypher.transaction.UpdateCounters;
import io.raftgraph.cypher.value.Null;
import io.raftgraph.cypher.value.ValueType;
import io.raftgraph.cypher.value.VertexId;
import io.raftgraph.server.cypher.CypherErrors;
import io.raftgraph.server.json.ProtoJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/** Writes one statement's result. A value that JSON lacks is an object with {@link #TYPE_FIELD}. */
public final class JsonResultWriter implements ResultConsumer {
  public static final String TYPE_FIELD = "$type";

  private interface Output {
    void write() throws IOException;
  }

  private final JsonGenerator json;

  public JsonResultWriter(OutputStream output) {
    try {
      json = ProtoJson.createGenerator(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the body of a native error, with the status code and the position added. */
  public static byte[] encodeError(CypherException error) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator json = ProtoJson.createGenerator(output)) {
      json.writeStartObject();
      json.writeObjectFieldStart("error");
      json.writeStringField("code", CypherErrors.toNativeCode(error.getKind()).name());
      json.writeStringField("message", error.getMessage());
      json.writeStringField("status_code", error.getKind().getStatusCode());
      Position position = error.getPosition();
      if (position != null) {
        json.writeNumberField("line", position.line());
        json.writeNumberField("column", position.column());
      }
      json.writeEndObject();
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  @Override
  public void acceptColumns(List<String> names) {
    writeUnchecked(
        () -> {
          json.writeStartObject();
          writeField("columns", names);
          json.writeArrayFieldStart("rows");
        });
  }

  /** Flushes, so that {@code output} can refuse a large result before its statement commits. */
  @Override
  public void acceptRecord(List<Object> values) {
    writeUnchecked(
        () -> {
          writeValue(values);
          json.flush();
        });
  }

  /** Ends the document. */
  public void writeSummary(StatementSummary summary) {
    writeUnchecked(
        () -> {
          json.writeEndArray();
          if (summary.isWriting()) {
            writeCounters(summary.counters());
          }
          json.writeArrayFieldStart("notifications");
          for (Notification notification : summary.notifications()) {
            json.writeStartObject();
            json.writeStringField("code", notification.name());
            json.writeStringField("description", notification.getDescription());
            json.writeEndObject();
          }
          json.writeEndArray();
          if (!summary.plan().isEmpty()) {
            writeField("plan", summary.plan());
          }
          if (summary.lagMs() != null) {
            json.writeNumberField("lag_ms", summary.lagMs());
          }
          json.writeStringField("bookmark", summary.bookmark());
          json.writeEndObject();
          json.writeRaw('\n');
          json.close();
        });
  }

  private void writeCounters(UpdateCounters counters) throws IOException {
    json.writeObjectFieldStart("counters");
    json.writeNumberField("vertices_created", counters.verticesCreated());
    json.writeNumberField("vertices_deleted", counters.verticesDeleted());
    json.writeNumberField("edges_created", counters.edgesCreated());
    json.writeNumberField("edges_deleted", counters.edgesDeleted());
    json.writeNumberField("properties_set", counters.propertiesSet());
    json.writeEndObject();
  }

  private void writeField(String name, Object value) throws IOException {
    json.writeFieldName(name);
    writeValue(value);
  }

  private void writeValue(Object value) throws IOException {
    switch (value) {
      case String text -> json.writeString(text);
      case Long number -> json.writeNumber(number);
      case Double number when Double.isFinite(number) -> json.writeNumber(number);
      case Boolean flag -> json.writeBoolean(flag);
      case Null _ -> json.writeNull();
      case List<?> list -> {
        json.writeStartArray();
        for (Object element : list) {
          writeValue(element);
        }
        json.writeEndArray();
      }
      case Map<?, ?> map when !map.containsKey(TYPE_FIELD) -> writeEntries(map);
      default -> {
        json.writeStartObject();
        writeTypedFields(value);
        json.writeEndObject();
      }
    }
  }

  private void writeTypedFields(Object value) throws IOException {
    switch (value) {
      case ResultElement.ResultVertex vertex -> {
        json.writeStringField(TYPE_FIELD, "Node");
        writeIdentity(vertex.id());
        json.writeFieldName("properties");
        writeEntries(vertex.properties());
      }
      case ResultElement.ResultEdge edge -> {
        json.writeStringField(TYPE_FIELD, "Relationship");
        json.writeStringField("element_id", DataMapping.encodeElementId(edge.id()));
        json.writeStringField("label", edge.id().label());
        writeEndpoint("source", edge.id().source());
        writeEndpoint("target", edge.id().target());
        json.writeFieldName("properties");
        writeEntries(edge.properties());
      }
      case ResultElement.ResultPath path -> {
        json.writeStringField(TYPE_FIELD, "Path");
        writeField("vertices", path.vertices());
        writeField("edges", path.edges());
      }
      case Map<?, ?> map -> {
        json.writeStringField(TYPE_FIELD, "Map");
        json.writeFieldName("value");
        writeEntries(map);
      }
      default -> {
        json.writeStringField(TYPE_FIELD, ValueType.of(value).toString());
        json.writeStringField("value", ConversionFunctions.formatValue(value));
      }
    }
  }

  private void writeEndpoint(String name, VertexId id) throws IOException {
    json.writeObjectFieldStart(name);
    writeIdentity(id);
    json.writeEndObject();
  }

  private void writeIdentity(VertexId id) throws IOException {
    json.writeStringField("element_id", DataMapping.encodeElementId(id));
    writeField("label", id.label().equals(DataMapping.NO_LABEL) ? Null.NULL : id.label());
    writeField("key", DataMapping.toKeyValue(id.key()));
  }

  private void writeEntries(Map<?, ?> map) throws IOException {
    json.writeStartObject();
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      writeField((String) entry.getKey(), entry.getValue());
    }
    json.writeEndObject();
  }

  private static void writeUnchecked(Output output) {
    try {
      output.write();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
