package io.raftgraph.graph.mutation;

import static io.raftgraph.graph.mutation.FieldChecks.checkRequiredText;
import static io.raftgraph.graph.mutation.FieldChecks.checkSize;
import static io.raftgraph.graph.mutation.FieldChecks.createInvalidError;

import com.google.protobuf.DiscardUnknownFieldsParser;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.Timestamps;
import io.raftgraph.protocol.v1.Change.Cause;
import io.raftgraph.protocol.v1.DeleteEdge;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.DeleteVertex;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Mutation.KindCase;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Checks a client's encoded mutation and converts it to its canonical form, without generated
 * messages. Every encoding of one mutation gives the same result. Reusable.
 */
public final class MutationValidator {
  private final MutationView view = new MutationView();
  private final FieldCursor mutationFields = new FieldCursor(Mutation.getDescriptor());

  /** By the number of the kind, minus 1. */
  private final FieldCursor[] kindFields =
      Mutation.getDescriptor().getFields().stream()
          .map(kind -> new FieldCursor(kind.getMessageType()))
          .toArray(FieldCursor[]::new);

  private final VertexIdEncoder vertex = new VertexIdEncoder("vertex");
  private final VertexIdEncoder source = new VertexIdEncoder("source");
  private final VertexIdEncoder target = new VertexIdEncoder("target");
  private final PropertyEncoder properties = new PropertyEncoder("properties", false);
  private final PropertyEncoder increments = new PropertyEncoder("increments", true);
  private final WireWriter filter = new WireWriter(0);
  private final WindowLimitEncoder windowLimits = new WindowLimitEncoder();
  private boolean hasFilter;
  private boolean hasCypherCondition;
  private int timestampMerge;
  private int kindBytes;
  private boolean allowsLargeTimestamps;
  private boolean allowsSmallTimestamps;

  /** Sets {@code WriteRequest.allow_large_timestamps} for the following mutations. */
  public void setAllowsLargeTimestamps(boolean allowsLargeTimestamps) {
    this.allowsLargeTimestamps = allowsLargeTimestamps;
  }

  /** Sets {@code WriteRequest.allow_small_timestamps} for the following mutations. */
  public void setAllowsSmallTimestamps(boolean allowsSmallTimestamps) {
    this.allowsSmallTimestamps = allowsSmallTimestamps;
  }

  /**
   * Returns the canonical form of the encoded {@link Mutation}. It refers to {@code mutation}, and
   * is valid until the next call.
   *
   * <p>The caller validates the operators of {@link MutationView#filter}.
   *
   * @param index the mutation's index in its request, for error messages
   * @throws RaftGraphException with {@code INVALID_ARGUMENT} or {@code LIMIT_EXCEEDED}
   */
  public MutationView validate(Slice mutation, int index) {
    try {
      view.kind = KindCase.KIND_NOT_SET;
      mutationFields.wrap(mutation);
      while (mutationFields.next()) {
        if (mutationFields.fieldNumber() != view.kind.getNumber()) {
          beginKind(KindCase.forNumber(mutationFields.fieldNumber()));
        }
        mergeFields(mutationFields.bytes());
      }
      finishMutation(mutation);
      return view;
    } catch (MalformedDataException e) {
      throw createInvalidError("mutations[" + index + "]:", String.valueOf(e.getMessage()));
    } catch (RaftGraphException e) {
      throw new RaftGraphException(
          e.getCode(), "mutations[" + index + "]: " + e.getDetail().getMessage());
    }
  }

  private void beginKind(KindCase kind) {
    // Protobuf implementations disagree on what remains of an earlier member of a oneof.
    if (view.kind != KindCase.KIND_NOT_SET) {
      throw createInvalidError(
          "the mutation", "has more than one kind; send one mutation for each");
    }
    view.reset(kind).key.wrap(view.key.array(), 0, 0);
    view.label.wrap(view.label.array(), 0, 0);
    view.timestampMs = 0;
    timestampMerge = PutEdge.TimestampMerge.REPLACE_VALUE;
    kindBytes = 0;
    hasFilter = false;
    hasCypherCondition = false;
    getDecidingVertex().clear();
    target.clear();
    properties.clear();
    increments.clear();
    windowLimits.clear();
  }

  /** A field number up to 11 has the same meaning in every kind of mutation that has it. */
  private void mergeFields(Slice message) {
    FieldCursor fields = kindFields[view.kind.getNumber() - 1];
    kindBytes += message.length();
    fields.wrap(message);
    while (fields.next()) {
      switch (fields.fieldNumber()) {
        case PutEdge.SOURCE_FIELD_NUMBER -> getDecidingVertex().mergeId(fields.bytes());
        case PutEdge.LABEL_FIELD_NUMBER -> view.label.wrap(fields.bytes());
        case PutEdge.TARGET_FIELD_NUMBER -> target.mergeId(fields.bytes());
        case PutEdge.KEY_FIELD_NUMBER -> view.key.wrap(fields.bytes());
        case PutEdge.TIMESTAMP_MS_FIELD_NUMBER -> {
          view.hasTimestamp = true;
          view.timestampMs = fields.number();
        }
        case PutEdge.PROPERTIES_FIELD_NUMBER -> properties.addProperty(fields.bytes());
        case PutEdge.REPLACE_FIELD_NUMBER -> view.isReplace = fields.number() != 0;
        case PutEdge.INCREMENTS_FIELD_NUMBER -> increments.addProperty(fields.bytes());
        case PutEdge.EXPECTED_VERSION_FIELD_NUMBER -> {
          view.hasExpectedVersion = true;
          view.expectedVersion = fields.number();
        }
        case PutEdge.TIMESTAMP_MERGE_FIELD_NUMBER -> timestampMerge = (int) fields.number();
        case DeleteEdge.ERASE_FIELD_NUMBER ->
            view.cause = fields.number() != 0 ? Cause.ERASURE : Cause.WRITE;
        default -> mergeCondition(fields);
      }
    }
  }

  private void mergeCondition(FieldCursor fields) {
    if (view.kind == KindCase.DELETE_EDGES) {
      // It uses these field numbers for its selection, which readSelector decodes.
      return;
    }
    if (fields.fieldNumber() == PutEdge.IF_EXISTS_FIELD_NUMBER) {
      if (fields.number() == 0) {
        throw createInvalidError(
            "if_exists",
            "must not be false; omit it for no condition, or set expected_version to 0 to require"
                + " that the element does not exist");
      }
      view.mustExist = true;
    } else if (fields.fieldNumber()
        == (view.kind == KindCase.DELETE_VERTEX
            ? DeleteVertex.IF_EDGES_UNCHANGED_FIELD_NUMBER
            : PutEdge.LOCK_FIELD_NUMBER)) {
      hasCypherCondition = true;
    } else if (fields.fieldNumber() == DeleteVertex.IF_NO_EDGES_FIELD_NUMBER) {
      view.requiresNoEdges = fields.number() != 0;
    } else if (fields.fieldNumber() == PutEdge.IF_WITHIN_FIELD_NUMBER) {
      windowLimits.addLimit(fields.bytes());
      windowLimits.finishLimits(view.windowLimits);
    } else {
      fields.bytes().writeTo(hasFilter ? filter : filter.clear());
      hasFilter = true;
    }
  }

  private void finishFilter() {
    Filter parsed = view.filter.wrap(filter).parseMessage(Filter.parser());
    if (!parsed.equals(
        view.filter.parseMessage(DiscardUnknownFieldsParser.wrap(Filter.parser())))) {
      throw createInvalidError("if_match", "has an unknown field; remove it or upgrade the server");
    }
    if (view.filter.isEmpty() || parsed.getSerializedSize() == 0) {
      throw createInvalidError("if_match", "must not be empty");
    }
    view.filter.wrap(parsed.toByteArray());
  }

  private void finishMutation(Slice mutation) {
    if (view.kind == KindCase.KIND_NOT_SET) {
      throw createInvalidError(
          "the mutation",
          "needs one of put_vertex, put_edge, delete_vertex, delete_edge and delete_edges");
    }
    getDecidingVertex().finishId(view.vertex);
    if (view.isEdge()) {
      finishEdge();
    }
    if (hasFilter) {
      finishFilter();
    }
    if (hasCypherCondition) {
      view.cypherCondition.wrap(
          CypherConditions.encodeCondition(mutation.parseMessage(Mutation.parser())));
    }
    if (view.isPut()) {
      properties.finishMap(view.properties);
      increments.finishMap(view.increments);
    } else if (view.kind == KindCase.DELETE_EDGES) {
      readSelector(mutation);
    }
  }

  private void finishEdge() {
    checkRequiredText("label", view.label, Limits.MAX_LABEL_BYTES);
    target.finishId(view.target);
    checkSize("key", view.key.length(), Limits.MAX_KEY_BYTES);
    if (PutEdge.TimestampMerge.forNumber(timestampMerge) == null) {
      throw createInvalidError("timestamp_merge", "must be REPLACE, MAX or KEEP");
    }
    view.keepsLaterTimestamp = timestampMerge == PutEdge.TimestampMerge.MAX_VALUE;
    view.keepsTimestamp = timestampMerge == PutEdge.TimestampMerge.KEEP_VALUE;
    checkTimeUnit("timestamp_ms", view.timestampMs);
    // Windows exclude their upper bound, so no window could select this timestamp.
    if (view.timestampMs == Long.MAX_VALUE) {
      throw createInvalidError("timestamp_ms", "must be less than " + Long.MAX_VALUE);
    }
  }

  private void readSelector(Slice mutation) {
    checkSize("delete_edges", kindBytes, Limits.MAX_DELETE_EDGES_BYTES);
    DeleteEdges delete = mutation.parseMessage(Mutation.parser()).getDeleteEdges();
    if (delete.getDirection() == DeleteEdges.Direction.UNRECOGNIZED) {
      throw createInvalidError("direction", "must be OUT, IN or BOTH");
    }
    if (delete.hasFromMs() && delete.hasToMs() && delete.getFromMs() > delete.getToMs()) {
      throw createInvalidError("from_ms", "must not exceed to_ms");
    }
    checkTimeUnit("from_ms", delete.getFromMs());
    if (delete.getToMs() != Long.MAX_VALUE) {
      checkTimeUnit("to_ms", delete.getToMs());
    }
    for (String label : delete.getLabelsList()) {
      checkRequiredText("an element of labels", Slice.of(label), Limits.MAX_LABEL_BYTES);
    }
    view.selector.wrap(delete.toByteArray());
  }

  private void checkTimeUnit(String field, long timeMs) {
    Timestamps.checkNotInSeconds(field, timeMs, allowsSmallTimestamps);
    Timestamps.checkNotTooLarge(field, timeMs, allowsLargeTimestamps);
  }

  private VertexIdEncoder getDecidingVertex() {
    return view.isEdge() ? source : vertex;
  }
}
