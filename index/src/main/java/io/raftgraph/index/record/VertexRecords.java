package io.raftgraph.index.record;

import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.index.list.Columns;
import io.raftgraph.index.list.ListFormat;
import io.raftgraph.index.memory.NativeBytes;
import io.raftgraph.index.memory.ObjectArena;
import io.raftgraph.index.memory.References;
import io.raftgraph.protocol.wire.WireWriter;
import org.agrona.UnsafeApi;

/**
 * The immutable record of one vertex. Methods take its reference, which is NULL for a vertex
 * without sections.
 *
 * <pre>
 * record  = sectionCount:u8 (sectionId:u8 endOffset:u24)* section*, by ascending id
 * section = row | list as in {@link ListFormat} | {@link OmittedEdges}
 * row     = ordinal of the label:u8 version:varint entries as in {@link StoredProperties}
 * </pre>
 */
public final class VertexRecords {
  public static final int ROW_SECTION = 0;
  public static final int OMISSIONS_SECTION = 255;

  private VertexRecords() {}

  public static int getListSection(IndexedLabel label, EdgeDirection direction) {
    return 1 + direction.ordinal() * IndexLayout.MAX_LABEL_COUNT + label.getOrdinal();
  }

  public static boolean isListSection(int sectionId) {
    return sectionId != ROW_SECTION && sectionId != OMISSIONS_SECTION;
  }

  public static IndexedLabel getListLabel(IndexLayout layout, int sectionId) {
    return layout.getEdgeLabels().get((sectionId - 1) % IndexLayout.MAX_LABEL_COUNT);
  }

  public static int getColumnCount(IndexedLabel edgeLabel) {
    return Columns.FIRST_PROPERTY + edgeLabel.getPropertyCount();
  }

  public static int getSectionCount(long record) {
    return record == References.NULL
        ? 0
        : Byte.toUnsignedInt(UnsafeApi.getByte(References.getAddress(record)));
  }

  public static int getSectionId(long record, int index) {
    return readEntry(record, index) & 0xFF;
  }

  public static long getSectionAddress(long record, int index) {
    return References.getAddress(record) + getStartOffset(record, index);
  }

  public static int getSectionLength(long record, int index) {
    return getStartOffset(record, index + 1) - getStartOffset(record, index);
  }

  /** Returns the length of the row, which is the first section, or 0 if there is none. */
  public static int getRowLength(long record) {
    return record == References.NULL || getSectionId(record, 0) != ROW_SECTION
        ? 0
        : getSectionLength(record, 0);
  }

  /** Returns the index of a section, or the complement of the index that it would have. */
  public static int searchSection(long record, int sectionId) {
    int count = getSectionCount(record);
    int index = 0;
    while (index < count && getSectionId(record, index) < sectionId) {
      index++;
    }
    return index < count && getSectionId(record, index) == sectionId ? index : ~index;
  }

  /** Returns the address of a section, or 0. */
  public static long findSection(long record, int sectionId) {
    int index = searchSection(record, sectionId);
    return index < 0 ? 0 : getSectionAddress(record, index);
  }

  /** Returns whether the section at {@code index} is a list whose leaves are other objects. */
  public static boolean isTreeSection(long record, int index) {
    return isListSection(getSectionId(record, index))
        && ListFormat.isTree(getSectionAddress(record, index));
  }

  /** Appends the directory of a record that has all sections of {@code record} but its trees. */
  public static void writeDirectoryWithoutTrees(long record, WireWriter output) {
    int count = 0;
    for (int index = 0; index < getSectionCount(record); index++) {
      count += isTreeSection(record, index) ? 0 : 1;
    }
    output.writeByte(count);
    int endOffset = 1 + Integer.BYTES * count;
    for (int index = 0; index < getSectionCount(record); index++) {
      if (!isTreeSection(record, index)) {
        endOffset += getSectionLength(record, index);
        output.writeInt((endOffset << 8) | getSectionId(record, index));
      }
    }
  }

  /**
   * Returns a copy of {@code record} with a section's new {@code content}, or without it if empty.
   */
  static long replaceSection(long record, int sectionId, WireWriter content, ObjectArena arena) {
    int oldCount = getSectionCount(record);
    int found = searchSection(record, sectionId);
    int index = found < 0 ? ~found : found;
    int nextIndex = found < 0 ? index : index + 1;
    int addedCount = content.size() == 0 ? 0 : 1;
    int count = index + addedCount + oldCount - nextIndex;
    if (count == 0) {
      return References.NULL;
    }
    int oldHeaderBytes = getStartOffset(record, 0);
    int headerBytes = 1 + Integer.BYTES * count;
    int precedingBytes = getStartOffset(record, index) - oldHeaderBytes;
    int oldFollowingOffset = getStartOffset(record, nextIndex);
    int followingBytes = getStartOffset(record, oldCount) - oldFollowingOffset;
    int followingOffset = headerBytes + precedingBytes + content.size();

    long result = arena.allocateObject(followingOffset + followingBytes);
    long target = References.getAddress(result);
    UnsafeApi.putByte(target, (byte) count);
    long entry = target + 1;
    for (int old = 0; old < index; old++, entry += Integer.BYTES) {
      UnsafeApi.putInt(entry, readEntry(record, old) + ((headerBytes - oldHeaderBytes) << 8));
    }
    if (addedCount > 0) {
      UnsafeApi.putInt(entry, (followingOffset << 8) | sectionId);
      entry += Integer.BYTES;
    }
    for (int old = nextIndex; old < oldCount; old++, entry += Integer.BYTES) {
      UnsafeApi.putInt(
          entry, readEntry(record, old) + ((followingOffset - oldFollowingOffset) << 8));
    }
    long source = References.getAddress(record);
    UnsafeApi.copyMemory(source + oldHeaderBytes, entry, precedingBytes);
    NativeBytes.copyFromArray(content.array(), 0, content.size(), entry + precedingBytes);
    UnsafeApi.copyMemory(source + oldFollowingOffset, target + followingOffset, followingBytes);
    return result;
  }

  /** Accepts the number of sections too, and then returns the length of the record. */
  private static int getStartOffset(long record, int index) {
    return index == 0
        ? 1 + Integer.BYTES * getSectionCount(record)
        : readEntry(record, index - 1) >>> 8;
  }

  private static int readEntry(long record, int index) {
    return UnsafeApi.getInt(References.getAddress(record) + 1 + (long) Integer.BYTES * index);
  }
}
