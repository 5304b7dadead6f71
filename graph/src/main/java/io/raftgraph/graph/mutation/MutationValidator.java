package io.raftgraph.graph.mutation;

import static io.raftgraph.graph.mutation.FieldChecks.checkKnownFields;
import static io.raftgraph.graph.mutation.FieldChecks.createInvalidError;
import static io.raftgraph.graph.mutation.FieldChecks.encodeRequiredText;
import static io.raftgraph.graph.mutation.FieldChecks.encodeText;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexIds;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.Change.Cause;
import io.raftgraph.protocol.v1.DeleteEdge;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.DeleteVertex;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;

/** Checks a client's mutation and converts it to its canonical form. Reusable. */
public final class MutationValidator {
  private static final String MUTATION = "the mutation";

  /** The names of a {@link VertexId} field and its members, for error messages. */
  private record IdField(String name, String label, String key) {
    static final IdField VERTEX = new IdField("vertex");
    static final IdField SOURCE = new IdField("source");
    static final IdField TARGET = new IdField("target");

    IdField(String name) {
      this(name, name + ".label", name + ".key");
    }
  }

  private final MutationView view = new MutationView();
  private final WireWriter scratch = new WireWriter();

  /**
   * Returns the canonical form of {@code mutation}, which is valid until the next call.
   *
   * @param index the mutation's index in its request, for error messages
   * @throws RaftGraphException with {@code INVALID_ARGUMENT} or {@code LIMIT_EXCEEDED}
   */
  public MutationView validate(Mutation mutation, int index) {
    scratch.clear();
    view.reset(mutation.getKindCase());
    try {
      checkKnownFields(MUTATION, mutation);
      switch (mutation.getKindCase()) {
        case PUT_VERTEX -> readPutVertex(mutation.getPutVertex());
        case PUT_EDGE -> readPutEdge(mutation.getPutEdge());
        case DELETE_VERTEX -> readDeleteVertex(mutation.getDeleteVertex());
        case DELETE_EDGE -> readDeleteEdge(mutation.getDeleteEdge());
        case DELETE_EDGES -> readDeleteEdges(mutation.getDeleteEdges());
        case KIND_NOT_SET ->
            throw createInvalidError(
                MUTATION,
                "needs one of put_vertex, put_edge, delete_vertex, delete_edge and delete_edges");
      }
    } catch (RaftGraphException e) {
      throw new RaftGraphException(
          e.getCode(), "mutations[" + index + "]: " + e.getDetail().getMessage());
    }
    return view;
  }

  private void readPutVertex(PutVertex put) {
    checkKnownFields("put_vertex", put);
    readId(IdField.VERTEX, put.getVertex(), view.vertex);
    readProperties(put.getPropertiesList(), put.getIncrementsList(), put.getReplace());
    readCondition(put.hasExpectedVersion(), put.getExpectedVersion());
  }

  private void readPutEdge(PutEdge put) {
    checkKnownFields("put_edge", put);
    readEdgeId(put.getSource(), put.getLabel(), put.getTarget(), put.getKey());
    readProperties(put.getPropertiesList(), put.getIncrementsList(), put.getReplace());
    readCondition(put.hasExpectedVersion(), put.getExpectedVersion());
    if (put.getTimestampMerge() == PutEdge.TimestampMerge.UNRECOGNIZED) {
      throw createInvalidError("timestamp_merge", "must be REPLACE or MAX");
    }
    // Windows exclude their upper bound, so no window could select this timestamp.
    if (put.getTimestampMs() == Long.MAX_VALUE) {
      throw createInvalidError("timestamp_ms", "must be less than " + Long.MAX_VALUE);
    }
    view.hasTimestamp = put.hasTimestampMs();
    view.timestampMs = put.getTimestampMs();
    view.keepsLaterTimestamp = put.getTimestampMerge() == PutEdge.TimestampMerge.MAX;
  }

  private void readDeleteVertex(DeleteVertex delete) {
    checkKnownFields("delete_vertex", delete);
    readId(IdField.VERTEX, delete.getVertex(), view.vertex);
    readCondition(delete.hasExpectedVersion(), delete.getExpectedVersion());
    readErase(delete.getErase());
  }

  private void readDeleteEdge(DeleteEdge delete) {
    checkKnownFields("delete_edge", delete);
    readEdgeId(delete.getSource(), delete.getLabel(), delete.getTarget(), delete.getKey());
    readCondition(delete.hasExpectedVersion(), delete.getExpectedVersion());
    readErase(delete.getErase());
  }

  private void readDeleteEdges(DeleteEdges delete) {
    checkKnownFields("delete_edges", delete);
    readId(IdField.VERTEX, delete.getVertex(), view.vertex);
    readErase(delete.getErase());
    if (delete.getDirection() == DeleteEdges.Direction.UNRECOGNIZED) {
      throw createInvalidError("direction", "must be OUT, IN or BOTH");
    }
    if (delete.hasFromMs() && delete.hasToMs() && delete.getFromMs() > delete.getToMs()) {
      throw createInvalidError("from_ms", "must not exceed to_ms");
    }
    for (String label : delete.getLabelsList()) {
      encodeRequiredText("an element of labels", label, Limits.MAX_LABEL_BYTES);
    }
    FieldChecks.checkSize(
        "delete_edges", delete.getSerializedSize(), Limits.MAX_DELETE_EDGES_BYTES);
    view.selector.wrap(delete.toByteArray());
  }

  private void readEdgeId(VertexId source, String label, VertexId target, String key) {
    readId(IdField.SOURCE, source, view.vertex);
    view.label.wrap(encodeRequiredText("label", label, Limits.MAX_LABEL_BYTES));
    readId(IdField.TARGET, target, view.target);
    view.key.wrap(encodeText("key", key, Limits.MAX_KEY_BYTES));
  }

  private void readId(IdField field, VertexId id, Slice result) {
    checkKnownFields(field.name, id);
    int start = scratch.size();
    VertexIds.write(
        Slice.of(encodeRequiredText(field.label, id.getLabel(), Limits.MAX_LABEL_BYTES)),
        Slice.of(encodeRequiredText(field.key, id.getKey(), Limits.MAX_KEY_BYTES)),
        scratch);
    result.wrap(scratch.array(), start, scratch.size() - start);
  }

  private void readProperties(
      List<Property> properties, List<Property> increments, boolean isReplace) {
    for (Property increment : increments) {
      if (!increment.hasIntegerValue() && !increment.hasDoubleValue()) {
        throw createInvalidError("increments", "must hold only integers and doubles");
      }
    }
    PropertyEncoder.encode("properties", properties, scratch, view.properties);
    PropertyEncoder.encode("increments", increments, scratch, view.increments);
    view.isReplace = isReplace;
  }

  private void readCondition(boolean isConditional, long expectedVersion) {
    view.isConditional = isConditional;
    view.expectedVersion = expectedVersion;
  }

  private void readErase(boolean isErasure) {
    view.cause = isErasure ? Cause.ERASURE : Cause.WRITE;
  }
}
