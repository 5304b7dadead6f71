package io.raftgraph.index;

import io.raftgraph.index.dictionary.VertexDictionary;
import io.raftgraph.index.list.ListCursor;
import io.raftgraph.index.memory.Epochs;
import io.raftgraph.index.record.RecordTable;
import io.raftgraph.index.record.VertexRecords;

/** Releases the dictionary references and the memory of a dropped part, in bounded steps. */
final class PartReleaser {
  /** Zeroing a chunk takes about as long as this many records. */
  private static final int WORK_PER_BLOCK = 100;

  private static final long NO_EPOCH = -1;

  private final PartStorage storage;
  private final Epochs epochs;
  private final VertexDictionary dictionary;
  private final long dropEpoch;

  /** Set once all references are released. */
  private long releaseEpoch = NO_EPOCH;

  private boolean isMemoryFreed;

  // The position of the sweep.
  private int vertexIndex;
  private int sectionIndex;
  private int rank;

  /** No new reader can reach the part. */
  PartReleaser(TraversalIndex index, PartStorage storage) {
    this.storage = storage;
    epochs = index.epochs;
    dictionary = index.dictionary;
    dropEpoch = epochs.advanceEpoch();
  }

  /** Returns whether the memory is freed, including that of the ids which only this part used. */
  boolean isReleased() {
    return isMemoryFreed && !dictionary.hasRetiredMemory(releaseEpoch);
  }

  /** Returns whether more work can be done at once. */
  boolean releaseMemory(PartEditor editor, int workLimit) {
    if (isMemoryFreed
        || storage.records.getRetiredCount() > 0
        || epochs.getOldestEpoch(storage.shard) <= dropEpoch) {
      return false;
    }
    if (releaseEpoch == NO_EPOCH) {
      if (releaseReferences(editor, workLimit)) {
        releaseEpoch = epochs.advanceEpoch();
        storage.identities.freeMemory();
      }
    } else {
      isMemoryFreed = storage.records.freeMemory(Math.ceilDiv(workLimit, WORK_PER_BLOCK) + 1);
    }
    return true;
  }

  /** Returns whether the sweep is complete. */
  private boolean releaseReferences(PartEditor editor, int workLimit) {
    RecordTable records = storage.records;
    for (long work = 0; work < workLimit; ) {
      if (vertexIndex == records.getIndexLimit()) {
        return true;
      }
      long record = records.getLatestRecord(vertexIndex);
      if (sectionIndex < VertexRecords.getSectionCount(record)) {
        work += 1 + releaseNeighbors(editor, record, workLimit);
      } else {
        // An empty head costs almost nothing, so only one in a cache line counts.
        work += vertexIndex % Long.BYTES == 0 ? 1 : 0;
        if (records.hasHead(vertexIndex)) {
          editor.ids.releaseVertex(dictionary.getVertex(storage.shard, vertexIndex));
        }
        vertexIndex++;
        sectionIndex = 0;
      }
    }
    return false;
  }

  /** Returns the number of references that it has released. */
  private int releaseNeighbors(PartEditor editor, long record, int maxCount) {
    int sectionId = VertexRecords.getSectionId(record, sectionIndex);
    if (!VertexRecords.isListSection(sectionId)) {
      sectionIndex++;
      return 0;
    }
    ListCursor cursor = editor.cursor;
    cursor.open(
        VertexRecords.getSectionAddress(record, sectionIndex),
        VertexRecords.getColumnCount(VertexRecords.getListLabel(editor.layout, sectionId)));
    int count = Math.min(maxCount, cursor.getDegree() - rank);
    for (int offset = 0; offset < count; offset++) {
      cursor.moveTo(rank + offset);
      editor.ids.prefetchKey(cursor.getNeighbor());
    }
    for (int offset = 0; offset < count; offset++) {
      cursor.moveTo(rank + offset);
      editor.ids.releaseVertex(cursor.getNeighbor());
    }
    rank += count;
    if (rank == cursor.getDegree()) {
      sectionIndex++;
      rank = 0;
    }
    return count;
  }
}
