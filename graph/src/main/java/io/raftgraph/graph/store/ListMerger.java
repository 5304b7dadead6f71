package io.raftgraph.graph.store;

import java.io.IOException;
import java.util.Arrays;
import org.agrona.collections.LongArrayList;

/** Writes one changed edge list and its {@link ListIndex}, in steps of bounded size. */
final class ListMerger {
  int recordCount;
  long recordBytes;

  private final SnapshotOutput output;
  private final MergedListReader reader = new MergedListReader();
  private final EdgeRun run = new EdgeRun();
  private final LongArrayList blockOffsets = new LongArrayList();
  private long[] identityHashes = new long[0];
  private int[] slots = new int[0];
  private int degree;

  ListMerger(SnapshotOutput output) {
    this.output = output;
  }

  void open(GraphView source, ListId list) {
    degree = Math.toIntExact(reader.locate(source, list));
    reader.seek(null, Long.MIN_VALUE, Long.MAX_VALUE);
    recordCount = 0;
    recordBytes = 0;
    blockOffsets.clear();
    if (identityHashes.length < degree) {
      identityHashes = new long[degree];
    }
  }

  /**
   * Writes until the output reaches {@code positionLimit}; returns whether the list is complete.
   */
  boolean writeUntil(long positionLimit) throws IOException {
    boolean isIndexed = ListIndex.isPresent(degree);
    while (output.getPosition() < positionLimit) {
      EdgeRecord record = reader.next();
      if ((record == null) != (recordCount == degree)) {
        throw new IllegalStateException(
            "a list does not have its stored degree "
                + degree
                + ": insertEdge named an existing edge");
      }
      if (record == null) {
        if (isIndexed) {
          writeIndex();
        }
        return true;
      }
      writeRun(record, isIndexed);
    }
    return false;
  }

  /** Copies {@code first} and the run that follows it as one range. */
  private void writeRun(EdgeRecord first, boolean isIndexed) throws IOException {
    int start = first.start;
    addRecord(isIndexed, isIndexed ? first.hashIdentity() : 0, recordBytes);
    reader.openRun(run, Long.MIN_VALUE);
    while (run.next()) {
      addRecord(
          isIndexed,
          isIndexed ? run.hashIdentity() : 0,
          recordBytes + run.getRecordOffset() - start);
    }
    first.moveTo(run.getRecordOffset());
    output.write(first.array, start, first.end - start);
    recordBytes += first.end - start;
  }

  private void addRecord(boolean isIndexed, long identityHash, long offset) {
    if (isIndexed) {
      identityHashes[recordCount] = identityHash;
      if (recordCount % ListIndex.BLOCK_RECORDS == 0) {
        blockOffsets.addLong(offset);
      }
    }
    recordCount++;
  }

  private void writeIndex() throws IOException {
    PackedArrays.writeArray(
        blockOffsets.size(),
        ListIndex.PACKED.getOffsetBits(recordBytes),
        blockOffsets::getLong,
        output);
    int slotCount = ListIndex.getSlotCount(recordCount);
    fillSlots(slotCount);
    PackedArrays.writeArray(
        slotCount,
        ListIndex.PACKED.getEntryBits(recordCount),
        slot -> Integer.toUnsignedLong(slots[slot]),
        output);
  }

  private void fillSlots(int slotCount) {
    if (slots.length < slotCount) {
      slots = new int[slotCount];
    }
    Arrays.fill(slots, 0, slotCount, 0);
    int hashMask = ListIndex.PACKED.getHashMask(recordCount);
    for (int index = 0; index < recordCount; index++) {
      int slot = ListIndex.getHomeSlot(identityHashes[index], slotCount);
      while (slots[slot] != 0) {
        slot = slot + 1 == slotCount ? 0 : slot + 1;
      }
      slots[slot] =
          ((int) identityHashes[index] & hashMask) | (index / ListIndex.BLOCK_RECORDS + 1);
    }
  }
}
