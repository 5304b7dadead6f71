package io.raftgraph.bulk.policy;

import com.fasterxml.jackson.databind.node.TextNode;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.SchemaViolation;
import io.raftgraph.server.json.ControlCharacters;
import io.raftgraph.server.json.ProtoJson;
import java.io.PrintWriter;

/** Applies a schema, and prints the stored elements that violate it. */
public final class SchemaChanges {
  private SchemaChanges() {}

  /** Sends {@code request}, and prints the examples of a refusal before it throws that. */
  public static ApplySchemaResponse sendSchema(
      RaftGraphClient client, ApplySchemaRequest request, PrintWriter errorOutput) {
    try {
      return client.applySchema(request);
    } catch (RaftGraphException e) {
      e.getDetail().getSchemaViolationsList().stream()
          .map(SchemaChanges::formatViolation)
          .map(ControlCharacters::escapeControls)
          .forEach(errorOutput::println);
      throw e;
    }
  }

  private static String formatViolation(SchemaViolation violation) {
    if (violation.hasVertex()) {
      return "vertex "
          + ProtoJson.toText(violation.getVertex())
          + ": "
          + violation.getDescription();
    }
    if (!violation.hasEdge()) {
      return violation.getDescription();
    }
    return "edge from %s to %s with key %s: %s"
        .formatted(
            ProtoJson.toText(violation.getEdge().getSource()),
            ProtoJson.toText(violation.getEdge().getTarget()),
            new TextNode(violation.getEdge().getKey()),
            violation.getDescription());
  }
}
