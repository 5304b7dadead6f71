package io.raftgraph.engine.wire;

import com.google.protobuf.Message;

/**
 * The encoding of a message body or a system value. It takes no part in encoding: the simulator
 * checks it against the bytes that nodes write, and a golden file pins it.
 */
public sealed interface Format {
  Format EMPTY = fields("");

  /**
   * A few fields in a fixed order.
   *
   * @param layout such as {@code "round:varint [shard:varint]"}. The types are those of {@code
   *     WireWriter}, and {@code rest} for all remaining bytes. A last group in brackets occurs any
   *     number of times
   */
  record Fields(String layout) implements Format {}

  /** One protobuf message, after its length if {@code isDelimited}. */
  record Protobuf(Class<? extends Message> type, boolean isDelimited) implements Format {}

  /** What the class {@code className} writes, of which a golden sample exists. */
  record Encoded(String className) implements Format {}

  static Format fields(String layout) {
    return new Fields(layout);
  }

  /** The format of {@code WireWriter.writeMessage}. */
  static Format protobuf(Class<? extends Message> type) {
    return new Protobuf(type, true);
  }

  static Format encodedBy(String className) {
    return new Encoded(className);
  }
}
