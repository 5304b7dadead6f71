package io.raftgraph.graph.store;

import java.io.IOException;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** Collects the vertices of a new snapshot in scan order, and writes their {@link VertexTable}. */
final class VertexTableWriter {
  private final IntArrayList hashes = new IntArrayList();
  private final LongArrayList headerOffsets = new LongArrayList();

  void addVertex(int hash, long headerOffset) {
    hashes.addInt(hash);
    headerOffsets.addLong(headerOffset);
  }

  int getHomeSlotCount() {
    return hashes.size() + hashes.size() / 3;
  }

  /** Writes the table, and returns its number of slots. */
  int writeTo(SnapshotOutput output) throws IOException {
    int homeSlotCount = getHomeSlotCount();
    int slotBytes = VertexTable.getSlotBytes(/* hasFixedWidth= */ false, output.getPosition());
    int slotCount = 0;
    for (int index = 0; index < hashes.size(); slotCount++) {
      int slotEnd = output.buffer.size() + slotBytes;
      if (slotCount < VertexTable.getHomeSlot(hashes.getInt(index), homeSlotCount)) {
        output.buffer.writeInt(VertexTable.EMPTY_HASH).writeLong(0);
      } else {
        output.buffer.writeInt(hashes.getInt(index)).writeLong(headerOffsets.getLong(index));
        index++;
      }
      output.buffer.truncate(slotEnd);
      output.flushIfFull();
    }
    return slotCount;
  }
}
