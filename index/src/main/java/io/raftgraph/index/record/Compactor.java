package io.raftgraph.index.record;

import io.raftgraph.index.list.ListFormat;
import io.raftgraph.index.list.TreeRelocator;
import io.raftgraph.index.memory.ObjectArena;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Moves the records and tree nodes of a part out of sparse chunks, in bounded steps between
 * changes. A node that a change moves behind the sweep keeps its chunk until the next sweep.
 */
public final class Compactor {
  /** About as many as take the time of one record. */
  private static final int EDGES_PER_WORK_UNIT = 16;

  private final RecordTable records;
  private final ObjectArena arena;
  private final TreeRelocator relocator;
  private final WireWriter section = new WireWriter();

  // The position of the sweep.
  private int vertexIndex;
  private int sectionIndex;
  private int rank;

  public Compactor(RecordTable records) {
    this.records = records;
    arena = records.getArena();
    relocator = new TreeRelocator(arena, records::retireObject);
  }

  public boolean needsSweep() {
    // Retired objects count as live, so many of them would distort the choice of chunks.
    return arena.needsCompaction() && records.getRetiredCount() < records.getIndexLimit() / 2;
  }

  /** The sweep copies about {@code maxCopiedBytes} at most, before it frees their chunks. */
  public void beginSweep(long maxCopiedBytes) {
    arena.beginEvacuation(maxCopiedBytes);
    vertexIndex = 0;
  }

  /** Examines about {@code workLimit} records, and returns whether the sweep goes on. */
  public boolean continueSweep(int workLimit) {
    for (long work = 0; work < workLimit; work++) {
      if (vertexIndex == records.getIndexLimit()) {
        return false;
      }
      long record = records.getLatestRecord(vertexIndex);
      if (sectionIndex < VertexRecords.getSectionCount(record)) {
        work += relocateSection(record, workLimit);
      } else {
        if (VertexRecords.getSectionCount(record) > 0 && arena.isEvacuating(record)) {
          records.relocateRecord(vertexIndex, arena.copyObject(record));
        }
        vertexIndex++;
        sectionIndex = 0;
        rank = 0;
      }
    }
    return true;
  }

  /** Returns the units of work that it took. */
  private int relocateSection(long record, int workLimit) {
    int sectionId = VertexRecords.getSectionId(record, sectionIndex);
    long list = VertexRecords.getSectionAddress(record, sectionIndex);
    if (!VertexRecords.isListSection(sectionId)
        || !ListFormat.isTree(list)
        || rank >= ListFormat.getDegree(list)) {
      sectionIndex++;
      rank = 0;
      return 0;
    }
    int edgeCount =
        (int) Math.min(ListFormat.getDegree(list) - rank, (long) workLimit * EDGES_PER_WORK_UNIT);
    long root = relocator.relocateNodes(list, rank, rank + edgeCount);
    if (root != ListFormat.getRoot(list)) {
      ListFormat.writeRelocatedTree(list, root, section.clear());
      records.relocateRecord(
          vertexIndex, VertexRecords.replaceSection(record, sectionId, section, arena));
    }
    rank += edgeCount;
    return edgeCount / EDGES_PER_WORK_UNIT;
  }
}
