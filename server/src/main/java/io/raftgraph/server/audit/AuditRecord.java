package io.raftgraph.server.audit;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.Message;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.server.json.JsonMessageWriter;
import io.raftgraph.server.json.ProtoJson;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import org.jspecify.annotations.Nullable;

/**
 * One line of the audit log. It holds no response and no error message, because those can quote
 * tokens and stored data.
 *
 * @param callId links the two records of an action; empty for a sampled call
 * @param omittedCount if not 0, the record stands for this many calls that sampling left out
 */
record AuditRecord(
    AuditCategory category,
    Instant time,
    String callId,
    AuditCaller caller,
    String action,
    String outcome,
    @Nullable Message request,
    long omittedCount) {
  /** Has a fixed width, so that lines sort by time. */
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(6).toFormatter();

  void writeLine(OutputStream output, int nodeId, Erasures erasures) throws IOException {
    try (JsonGenerator json = ProtoJson.createGenerator(output)) {
      // Leaves only printable ASCII, so that user text cannot control a terminal or end a line.
      json.setHighestNonEscapedChar(Byte.MAX_VALUE);
      json.writeStartObject();
      json.writeStringField("time", TIME_FORMAT.format(time));
      json.writeNumberField("node", nodeId);
      json.writeStringField("principal", caller.principal());
      json.writeStringField("action", action);
      json.writeStringField("outcome", outcome);
      if (omittedCount > 0) {
        json.writeNumberField("omitted_count", omittedCount);
      } else {
        json.writeStringField("protocol", caller.protocol());
        json.writeStringField("address", caller.address());
      }
      if (!callId.isEmpty()) {
        json.writeStringField("call", callId);
      }
      if (request instanceof WriteRequest write) {
        erasures.writeFields(json, write);
      } else if (request != null) {
        json.writeFieldName("request");
        JsonMessageWriter.writeMessage(json, request);
      }
      json.writeEndObject();
      json.writeRaw('\n');
    }
  }
}
