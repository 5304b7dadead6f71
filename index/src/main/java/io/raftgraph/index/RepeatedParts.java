package io.raftgraph.index;

import io.raftgraph.index.result.CompactWriter;

/** The high bits of each descriptor for {@link CompactWriter#tryRepeatPart}. */
final class RepeatedParts {
  /** A property up to its value, or with a short string. */
  static final long PROPERTY = 1L << 60;

  /** A field that begins with a vertex id, up to the text of the key. */
  static final long ID_HEADER = 2L << 60;

  /** An outgoing edge's source and label, and its target up to the text of the key. */
  static final long OUT_EDGE_START = 3L << 60;

  /** An incoming edge's label and target. */
  static final long IN_EDGE_END = 4L << 60;

  /** A whole vertex, of which only the key, the values and the version may differ. */
  static final long VERTEX = 5L << 60;

  private RepeatedParts() {}
}
