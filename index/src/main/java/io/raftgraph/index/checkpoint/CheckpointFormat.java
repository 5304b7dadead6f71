package io.raftgraph.index.checkpoint;

/**
 * The content of a checkpoint file, which {@code ChecksummedFileWriter} covers with checksums.
 * Records and leaves have their form in memory, but name a vertex by its number in this file. The
 * file has no vertex ids and no addresses, so each part is written and loaded by itself.
 *
 * <pre>
 * content = (length:i32 block)*
 * first block = magic:i32 version:u8 shard:varint shardCount:varint delimited layout
 *               appliedIndex:i64 delimited metadata
 * other block = resetsNumbers:u8 vertexCount:varint vertex* item*; the file's last item is END
 * vertex  = shard:varint, number of the label:varint, delimited label if that is new, stored key
 * item    = RECORD number of the owner:varint length:i32 record without its trees
 *         | TREE sectionId:u8 hasIdentities:u8 | LEAF length:i32 leaf | END
 * </pre>
 *
 * Each vertex gets the next number, from 0 on. TREE belongs to the last RECORD, and LEAF to the
 * last TREE. The version also covers records, leaves and stored keys. A file of another version is
 * not converted, because the index can be built again from the shards.
 */
final class CheckpointFormat {
  static final int MAGIC = 0x58494752;
  static final int VERSION = 2;

  static final int RECORD = 1;
  static final int TREE = 2;
  static final int LEAF = 3;
  static final int END = 4;

  private CheckpointFormat() {}
}
