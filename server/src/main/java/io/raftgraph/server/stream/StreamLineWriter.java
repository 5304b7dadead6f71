package io.raftgraph.server.stream;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.Message;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.SnapshotRow;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.server.json.JsonMessageWriter;
import io.raftgraph.server.json.ProtoJson;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Writes stream events as JSON Lines. Not thread-safe. */
public final class StreamLineWriter {
  private final JsonGenerator generator;

  public StreamLineWriter(OutputStream output) throws IOException {
    generator = ProtoJson.createGenerator(output);
  }

  public void writeChange(int shard, String token, Change change) throws IOException {
    beginLine("change", shard, token);
    generator.writeNumberField("sequence", change.getSequence());
    long version =
        switch (change.getOperation()) {
          case PUT_OUT_EDGE, DELETE_OUT_EDGE -> change.getEdge().getVersion();
          default -> change.getVersion();
        };
    if (version > change.getSequence()) {
      generator.writeNumberField("version", version);
    }
    writeElement(change.getOperation(), change.hasVertex() ? change.getVertex() : change.getEdge());
    writeField("before", change.hasBefore() ? change.getBefore() : null);
    if (change.hasBeforeTimestampMs()) {
      generator.writeNumberField("before_timestamp_ms", change.getBeforeTimestampMs());
    }
    writeField("after", change.hasAfter() ? change.getAfter() : null);
    generator.writeStringField("cause", change.getCause().name());
    generator.writeNumberField("commit_time_ms", change.getCommitTimeMs());
    if (!change.getPrincipal().isEmpty()) {
      generator.writeStringField("principal", change.getPrincipal());
    }
    if (!change.getRequestId().isEmpty()) {
      generator.writeStringField("request_id", change.getRequestId());
    }
    endLine();
  }

  public void writeRow(int shard, SnapshotRow row) throws IOException {
    beginLine("snapshot_row", shard, row.getToken());
    writeElement(row.getOperation(), row.hasVertex() ? row.getVertex() : row.getEdge());
    writeField("after", row.getAfter());
    generator.writeNumberField("version", row.getVersion());
    endLine();
  }

  /** Writes the line of a batch {@code type} that has only a token. */
  public void writeMarker(int shard, String token, StreamBatch.Type type) throws IOException {
    beginLine(type.name().toLowerCase(Locale.ROOT), shard, token);
    endLine();
  }

  public void writeError(ErrorDetail error) throws IOException {
    generator.writeStartObject();
    generator.writeStringField("type", "error");
    writeField("error", error);
    endLine();
  }

  public void flush() throws IOException {
    generator.flush();
  }

  private void beginLine(String type, int shard, String token) throws IOException {
    generator.writeStartObject();
    generator.writeStringField("type", type);
    generator.writeStringField("token", token);
    generator.writeNumberField("shard", shard);
  }

  private void writeElement(Change.Operation operation, Message element) throws IOException {
    generator.writeStringField("operation", operation.name());
    if (element instanceof Edge edge) {
      generator.writeObjectFieldStart("edge");
      writeField("source", edge.getSource());
      generator.writeStringField("label", edge.getLabel());
      writeField("target", edge.getTarget());
      generator.writeStringField("key", edge.getKey());
      generator.writeNumberField("timestamp_ms", edge.getTimestampMs());
      generator.writeEndObject();
    } else {
      writeField("vertex", element);
    }
  }

  private void writeField(String name, @Nullable Message value) throws IOException {
    generator.writeFieldName(name);
    if (value == null) {
      generator.writeNull();
    } else {
      JsonMessageWriter.writeMessage(generator, value);
    }
  }

  private void endLine() throws IOException {
    generator.writeEndObject();
    generator.writeRaw('\n');
  }
}
