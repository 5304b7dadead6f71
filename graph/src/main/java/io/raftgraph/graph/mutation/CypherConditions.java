package io.raftgraph.graph.mutation;

import static io.raftgraph.graph.mutation.FieldChecks.checkRequiredText;
import static io.raftgraph.graph.mutation.FieldChecks.checkSize;
import static io.raftgraph.graph.mutation.FieldChecks.createInvalidError;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.MergeLock;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.UnchangedEdges;

/**
 * Validates the two conditions that Cypher's commits need: {@code lock} of a put or an edge's
 * delete, and {@code if_edges_unchanged} of a {@code delete_vertex}.
 */
public final class CypherConditions {
  public static final int FEATURE_LEVEL = 2;

  private static final int MAX_BYTES = 64 << 10;

  private CypherConditions() {}

  /** Returns the canonical encoding of the condition of {@code mutation}, which is not empty. */
  static byte[] encodeCondition(Mutation mutation) {
    return switch (mutation.getKindCase()) {
      case PUT_VERTEX -> encodeLock(mutation.getPutVertex().getLock());
      case PUT_EDGE -> encodeLock(mutation.getPutEdge().getLock());
      case DELETE_EDGE -> encodeLock(mutation.getDeleteEdge().getLock());
      default -> encodeUnchangedEdges(mutation.getDeleteVertex().getIfEdgesUnchanged());
    };
  }

  private static byte[] encodeLock(MergeLock lock) {
    checkSize(
        "lock.search.next_key", lock.getSearch().getNextKeyBytes().size(), Limits.MAX_KEY_BYTES);
    if (lock.getAction() == MergeLock.Action.UNRECOGNIZED
        || (lock.getHolder() == 0 && lock.getAction() != MergeLock.Action.NONE)) {
      throw createInvalidError("lock", "needs a known action, and a holder other than 0");
    }
    return encodeKnownFields("lock", lock, MergeLock.parser());
  }

  private static byte[] encodeUnchangedEdges(UnchangedEdges condition) {
    checkSize("if_edges_unchanged", condition.getSerializedSize(), MAX_BYTES);
    if (condition.getDirection() == DeleteEdges.Direction.UNRECOGNIZED) {
      throw createInvalidError("if_edges_unchanged.direction", "must be OUT, IN or BOTH");
    }
    for (String label : condition.getLabelsList()) {
      checkRequiredText(
          "an element of if_edges_unchanged.labels", Slice.of(label), Limits.MAX_LABEL_BYTES);
    }
    // The direction is then encoded even if it is the default.
    return encodeKnownFields(
        "if_edges_unchanged",
        condition.toBuilder().setDirection(condition.getDirection()).build(),
        UnchangedEdges.parser());
  }

  private static <T extends Message> byte[] encodeKnownFields(
      String field, T message, Parser<T> parser) {
    byte[] encoded = message.toByteArray();
    if (!message.equals(Slice.of(encoded).parseMessage(DiscardUnknownFieldsParser.wrap(parser)))) {
      throw createInvalidError(field, "has an unknown field; remove it or upgrade the server");
    }
    return encoded;
  }
}
