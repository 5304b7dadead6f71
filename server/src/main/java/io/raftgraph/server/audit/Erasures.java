package io.raftgraph.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Ascii;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.DeleteEdge;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Describes the erasures of a request by labels and by HMACs of keys. A plain hash would not do:
 * keys such as email addresses can be guessed. Confined to the log's thread.
 */
final class Erasures {
  private static final String KEY_FILE = "hmac.key";
  private static final int KEY_BYTES = 32;

  private final Path directory;
  private @Nullable HashFunction hmac;

  Erasures(Path directory) {
    this.directory = directory;
  }

  /** Leaves out the other mutations, and all conditions, which can hold values. */
  void writeFields(JsonGenerator json, WriteRequest request) throws IOException {
    writeHmac(json, "request_id_hmac", request.getRequestId());
    json.writeArrayFieldStart("erasures");
    for (Mutation mutation : request.getMutationsList()) {
      if (mutation.getDeleteVertex().getErase()) {
        beginErasure(json, "delete_vertex", mutation.getDeleteVertex().getVertex());
      } else if (mutation.getDeleteEdges().getErase()) {
        beginErasure(json, "delete_edges", mutation.getDeleteEdges().getVertex());
      } else if (mutation.getDeleteEdge().getErase()) {
        DeleteEdge edge = mutation.getDeleteEdge();
        beginErasure(json, "delete_edge", edge.getSource());
        writeLabel(json, "edge_label", edge.getLabel());
        writeHmac(json, "edge_key_hmac", edge.getKey());
        writeLabel(json, "target_label", edge.getTarget().getLabel());
        writeHmac(json, "target_key_hmac", edge.getTarget().getKey());
      } else {
        continue;
      }
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private void beginErasure(JsonGenerator json, String kind, VertexId vertex) throws IOException {
    json.writeStartObject();
    json.writeStringField("kind", kind);
    writeLabel(json, "label", vertex.getLabel());
    writeHmac(json, "key_hmac", vertex.getKey());
  }

  private static void writeLabel(JsonGenerator json, String field, String label)
      throws IOException {
    json.writeStringField(field, Ascii.truncate(label, Limits.MAX_LABEL_BYTES, ""));
  }

  private void writeHmac(JsonGenerator json, String field, String text) throws IOException {
    if (!text.isEmpty()) {
      json.writeStringField(field, getHmac().hashString(text, UTF_8).toString());
    }
  }

  private HashFunction getHmac() throws IOException {
    if (hmac == null) {
      Path file = directory.resolve(KEY_FILE);
      if (!Files.exists(file) || Files.size(file) == 0) {
        createKey(file);
      }
      hmac = Hashing.hmacSha256(Files.readAllBytes(file));
    }
    return hmac;
  }

  private void createKey(Path file) throws IOException {
    byte[] key = new byte[KEY_BYTES];
    new SecureRandom().nextBytes(key);
    AuditFiles.createDirectory(directory);
    Path temporary = Files.createTempFile(directory, KEY_FILE, ".tmp");
    try {
      Files.writeString(
          temporary,
          HexFormat.of().formatHex(key),
          StandardOpenOption.WRITE,
          StandardOpenOption.SYNC);
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
    AuditFiles.syncDirectory(directory);
  }
}
