package io.raftgraph.index.list;

import io.raftgraph.index.memory.References;
import io.raftgraph.protocol.wire.WireWriter;
import org.agrona.UnsafeApi;

/**
 * The stored form of a non-empty edge list, which a vertex's record holds.
 *
 * <pre>
 * list  = leaf | 0:u8 height:u8 hasIdentities:u8 degree:i32 root:reference
 * inner = (child:reference newestTimestamp:i64 edgeCount:i64)*
 * </pre>
 *
 * A root of height 0 is a leaf ({@link LeafReader}). The rank of an edge is its index in edge
 * order.
 */
public final class ListFormat {
  public static final int ENTRY_BYTES = 3 * Long.BYTES;

  static final int MAX_INLINE_BYTES = 512;
  static final int MAX_LEAF_BYTES = 1280;
  static final int MAX_LEAF_EDGES = 64;
  static final int MAX_CHILD_COUNT = 24;

  /** More than a tree of 2^31 edges can reach, because only full nodes split. */
  static final int MAX_HEIGHT = 16;

  private static final int HEIGHT_OFFSET = 1;
  private static final int IDENTITIES_OFFSET = 2;
  private static final int DEGREE_OFFSET = 3;
  private static final int ROOT_OFFSET = DEGREE_OFFSET + Integer.BYTES;

  private ListFormat() {}

  public static boolean isTree(long list) {
    return UnsafeApi.getByte(list) == 0;
  }

  /** {@code list} is an address, or 0 for the empty list. */
  public static int getDegree(long list) {
    if (list == 0) {
      return 0;
    }
    return isTree(list) ? UnsafeApi.getInt(list + DEGREE_OFFSET) : UnsafeApi.getByte(list);
  }

  /** Returns whether the {@link IdentityTable} has this list's edges. */
  public static boolean hasIdentities(long list) {
    return list != 0 && isTree(list) && UnsafeApi.getByte(list + IDENTITIES_OFFSET) != 0;
  }

  /** No read depends on this flag, so the writer sets it in place. */
  public static void markIdentities(long tree) {
    UnsafeApi.putByte(tree + IDENTITIES_OFFSET, (byte) 1);
  }

  public static long getRoot(long tree) {
    return UnsafeApi.getLong(tree + ROOT_OFFSET);
  }

  /** Appends a copy of {@code tree} with an equal {@code root} at another address. */
  public static void writeRelocatedTree(long tree, long root, WireWriter output) {
    writeTree(root, getHeight(tree), getDegree(tree), hasIdentities(tree), output);
  }

  public static int getHeight(long tree) {
    return UnsafeApi.getByte(tree + HEIGHT_OFFSET);
  }

  static void writeTree(
      long root, int height, int degree, boolean hasIdentities, WireWriter output) {
    output.writeByte(0).writeByte(height).writeBoolean(hasIdentities);
    output.writeInt(degree).writeLong(root);
  }

  static int getChildCount(long node) {
    return References.getSize(node) / ENTRY_BYTES;
  }

  /** Compaction replaces a child in place, by an equal copy. */
  public static long getChild(long entry) {
    return UnsafeApi.getLongAcquire(null, entry);
  }

  static long getNewestTimestampMs(long entry) {
    return UnsafeApi.getLong(entry + Long.BYTES);
  }

  static int getEdgeCount(long entry) {
    return UnsafeApi.getInt(entry + 2 * Long.BYTES);
  }
}
