package io.raftgraph.graph.store;

import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireWriter;

/** Reads canonically encoded {@link VertexId} messages, in which an empty field is absent. */
public final class VertexIds {
  static final int LABEL_TAG = (VertexId.LABEL_FIELD_NUMBER << 3) | 2;
  static final int KEY_TAG = (VertexId.KEY_FIELD_NUMBER << 3) | 2;

  private VertexIds() {}

  /** Points {@code result} at the label inside {@code id}, and returns it. */
  public static Slice getLabel(Slice id, Slice result) {
    return hasLabel(id)
        ? Varints.wrapDelimited(id.array(), id.offset() + 1, result)
        : result.wrap(id.array(), id.offset(), 0);
  }

  /** Points {@code result} at the key inside {@code id}, and returns it. */
  public static Slice getKey(Slice id, Slice result) {
    int offset = hasLabel(id) ? Varints.skipDelimited(id.array(), id.offset() + 1) : id.offset();
    return offset < id.end()
        ? Varints.wrapDelimited(id.array(), offset + 1, result)
        : result.wrap(id.array(), offset, 0);
  }

  /** Compares by label, then by key, each by its UTF-8 bytes. */
  public static int compare(Slice left, Slice right) {
    Slice leftPart = new Slice();
    Slice rightPart = new Slice();
    int order = getLabel(left, leftPart).compareTo(getLabel(right, rightPart));
    return order != 0 ? order : getKey(left, leftPart).compareTo(getKey(right, rightPart));
  }

  /** Appends the canonical encoding of the id with {@code label} and {@code key}. */
  public static void write(Slice label, Slice key, WireWriter output) {
    if (!label.isEmpty()) {
      label.writeField(output, VertexId.LABEL_FIELD_NUMBER);
    }
    if (!key.isEmpty()) {
      key.writeField(output, VertexId.KEY_FIELD_NUMBER);
    }
  }

  /**
   * Returns the non-negative hash that orders the vertices of a shard. It takes the low bits,
   * because shard routing fixes the high ones.
   */
  static int hash(Slice id) {
    return (int) id.hash64() & Integer.MAX_VALUE;
  }

  private static boolean hasLabel(Slice id) {
    return !id.isEmpty() && id.array()[id.offset()] == LABEL_TAG;
  }
}
