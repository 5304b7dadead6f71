package io.raftgraph.index.checkpoint;

/**
 * The content of a checkpoint file, which {@code ChecksummedFileWriter} covers with checksums. It
 * has no vertex ids and no addresses, so each part is written and loaded by itself.
 *
 * <pre>
 * content = (length:i32 block)*
 * first block = magic:i32 version:u8 shard:varint shardCount:varint delimited layout
 *               appliedIndex:i64 delimited metadata
 * other block = record*, of which the file's last is the only END
 * record  = OWNER vertex | ROW delimited stored row | LIST ordinal of the label:u8 isIn:u8
 *         | EDGE previous timestamp minus this one:varint, neighbor's shard:varint vertex,
 *           stored edge
 *         | OMITTED count:varint maxTimestamp:i64 | END
 * vertex  = number of the label:varint, delimited label if the number is new, stored key
 * </pre>
 *
 * ROW and LIST belong to the last OWNER, and EDGE and OMITTED to the last LIST, whose previous
 * timestamp is 0. The version also covers stored rows, edges and keys. A file of another version is
 * not converted, because the index can be built again from the shards.
 */
final class CheckpointFormat {
  static final int MAGIC = 0x58494752;
  static final int VERSION = 1;

  static final int OWNER = 1;
  static final int ROW = 2;
  static final int LIST = 3;
  static final int EDGE = 4;
  static final int END = 5;
  static final int OMITTED = 6;

  /** A block ends with the record that reaches this size. */
  static final int BLOCK_BYTES = 64 << 10;

  private CheckpointFormat() {}
}
