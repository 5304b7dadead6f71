package io.raftgraph.graph.log;

/**
 * The layout of an entry payload. Integers are little-endian.
 *
 * <pre>
 * payload = version:u8 loggedTimeMs:i64 firstSequence:i64 changeCount:i32 record*
 * record  = bodyLength:u24 kind:u8 body
 * body of a change = labelOffset:u16 labelLength:u8 Change
 *
 * shortened payload = version:u8 loggedTimeMs:i64 firstSequence:i64 changeCount:i32
 *     plainLength:i32 contentLength:i32 content padding
 * content, by version = 2: zstd(record*) | 3: packed body | 4: zstd(packed body)
 * packed body = dictionary (packed change | kind + 128:u8, delimited body | packed origin)*
 * packed change = operation + 8 * hasBefore + 16 * cause + 64 * hasExtraField:u8,
 *     (vertexVersionOffset | beforeTimestampMs):varint?, {@link PackedElement}
 * packed origin = 128:u8, delimited {@link Origins origin} of the following changes; at first empty
 * </pre>
 *
 * The kind of a change is its {@code Change.Operation} number; the others are {@link HiddenRecord}
 * codes. {@code labelOffset} points into the encoded {@code Change}, so a label is stored once.
 */
final class EntryFormat {
  static final int VERSION = 1;
  static final int COMPRESSED_VERSION = 2;
  static final int PACKED_VERSION = 3;
  static final int COMPRESSED_PACKED_VERSION = 4;
  static final int CHANGE_COUNT_OFFSET = 1 + 2 * Long.BYTES;
  static final int HEADER_BYTES = CHANGE_COUNT_OFFSET + Integer.BYTES;
  static final int CONTENT_OFFSET = HEADER_BYTES + 2 * Integer.BYTES;
  static final int KIND_SHIFT = 24;
  static final int MAX_BODY_BYTES = (1 << KIND_SHIFT) - 1;
  static final int LABEL_POINTER_BYTES = 3;
  static final int FIRST_HIDDEN_KIND = 16;

  private EntryFormat() {}

  static boolean isPacked(int version) {
    return version == PACKED_VERSION || version == COMPRESSED_PACKED_VERSION;
  }

  static boolean isShortened(int version) {
    return version == COMPRESSED_VERSION || isPacked(version);
  }
}
