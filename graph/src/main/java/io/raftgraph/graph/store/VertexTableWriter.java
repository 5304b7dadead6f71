package io.raftgraph.graph.store;

import java.io.IOException;

/** Collects the vertices of a new snapshot in scan order, and writes their {@link VertexTable}. */
final class VertexTableWriter {
  private final NativeArray hashes = new NativeArray();
  private final NativeArray headerOffsets = new NativeArray();
  private int vertexCount;

  void addVertex(int hash, long headerOffset) {
    hashes.setInt(vertexCount, hash);
    headerOffsets.setLong(vertexCount++, headerOffset);
  }

  int getHomeSlotCount() {
    return vertexCount + vertexCount / 3;
  }

  /** Writes the table, and returns its number of slots. */
  int writeTo(SnapshotOutput output) throws IOException {
    int homeSlotCount = getHomeSlotCount();
    int slotBytes = VertexTable.getSlotBytes(/* hasFixedWidth= */ false, output.getPosition());
    int slotCount = 0;
    for (int index = 0; index < vertexCount; slotCount++) {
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
