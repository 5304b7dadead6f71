package io.raftgraph.graph.mutation;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexIds;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireWriter;

/** Validates the {@link VertexId} of one mutation field, and encodes it canonically. Reusable. */
final class VertexIdEncoder {
  private final String labelField;
  private final String keyField;
  private final FieldCursor fields = new FieldCursor(VertexId.getDescriptor());
  private final Slice label = new Slice();
  private final Slice key = new Slice();
  private final Slice lastOccurrence = new Slice();
  private final WireWriter output = new WireWriter();

  VertexIdEncoder(String field) {
    labelField = field + ".label";
    keyField = field + ".key";
  }

  void clear() {
    label.wrap(label.array(), 0, 0);
    key.wrap(key.array(), 0, 0);
  }

  /** Reads one occurrence of the field. As in protobuf, occurrences merge. */
  void mergeId(Slice encoded) {
    fields.wrap(lastOccurrence.wrap(encoded));
    while (fields.next()) {
      (fields.fieldNumber() == VertexId.LABEL_FIELD_NUMBER ? label : key).wrap(fields.bytes());
    }
  }

  /** Points {@code result} at the canonical encoding. */
  void finishId(Slice result) {
    FieldChecks.checkRequiredText(labelField, label, Limits.MAX_LABEL_BYTES);
    FieldChecks.checkRequiredText(keyField, key, Limits.MAX_KEY_BYTES);
    if (isCanonical(lastOccurrence)) {
      result.wrap(lastOccurrence);
    } else {
      VertexIds.write(label, key, output.clear());
      result.wrap(output);
    }
  }

  /**
   * Returns whether {@code encoded} is only the label and the key, each after a tag and a length
   * byte.
   */
  private boolean isCanonical(Slice encoded) {
    return label.offset() == encoded.offset() + 2
        && key.offset() == label.end() + 2
        && key.end() == encoded.end();
  }
}
