package io.raftgraph.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.escape.ArrayBasedCharEscaper;
import com.google.common.escape.Escaper;
import com.google.protobuf.Message;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.server.json.JsonMessageWriter;
import io.raftgraph.server.json.ProtoJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.HexFormat;
import java.util.Map;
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

  private static final Escaper ESCAPER =
      new ArrayBasedCharEscaper(Map.of(), ' ', '~') {
        @Override
        protected char[] escapeUnsafe(char character) {
          return ("\\u" + HexFormat.of().toHexDigits(character)).toCharArray();
        }
      };

  /** Writes only printable ASCII, so that user text cannot control a terminal or end a line. */
  void writeLine(OutputStream output, int nodeId, Erasures erasures) throws IOException {
    ByteArrayOutputStream json = new ByteArrayOutputStream();
    writeJson(json, nodeId, erasures);
    // The generator has escaped the characters below U+0020, but copies the others of a message.
    output.write(ESCAPER.escape(json.toString(UTF_8)).getBytes(UTF_8));
    output.write('\n');
  }

  private void writeJson(OutputStream output, int nodeId, Erasures erasures) throws IOException {
    try (JsonGenerator json = ProtoJson.createGenerator(output)) {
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
    }
  }
}
