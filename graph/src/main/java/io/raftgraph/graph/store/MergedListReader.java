package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;

import org.jspecify.annotations.Nullable;

/**
 * Reads one edge list across the layers of a view. After {@link #locate}, call either {@link #seek}
 * or {@link #findIdentity}, once. A change of the view invalidates the reader.
 */
final class MergedListReader {
  private final VertexHeader header = new VertexHeader();
  private final SnapshotRecordReader snapshotReader = new SnapshotRecordReader();
  private GraphView view = Snapshot.EMPTY;
  private boolean isInSnapshot;

  /** By layer. */
  private long[] listNodes = new long[0];

  /** Two per layer: for its records and for its tombstones. */
  private DeltaRecordReader[] deltaReaders = new DeltaRecordReader[0];

  /** The readers that stand on a record, newest layer first. */
  private RecordReader[] recordSources = new RecordReader[1];

  private RecordReader[] tombstoneSources = new RecordReader[0];
  private int recordSourceCount;
  private int tombstoneSourceCount;

  /** The index in {@link #recordSources} of the reader whose record was returned last, or -1. */
  private int consumedSource;

  /** Finds {@code list} in each layer of {@code source}, and returns its number of edges. */
  long locate(GraphView source, ListId list) {
    source.checkOpen();
    view = source;
    Delta[] deltas = source.deltas;
    if (deltas.length > listNodes.length) {
      allocateReaders(deltas.length);
    }
    long degree = 0;
    for (int layer = 0; layer < deltas.length; layer++) {
      listNodes[layer] = deltas[layer].findList(list);
      degree += Delta.getDegreeChange(listNodes[layer]);
    }
    Snapshot snapshot = source.getSnapshot();
    isInSnapshot =
        header.find(snapshot, list.vertex, list.vertexHash) && header.findList(list.listKey);
    if (isInSnapshot) {
      snapshotReader.open(snapshot, header);
      snapshotReader.layer = deltas.length;
      degree += header.recordCount;
    }
    return degree;
  }

  /** Makes {@link #next} start after {@code position}, or at the newest edge if it is null. */
  void seek(@Nullable EdgeRecord position) {
    recordSourceCount = 0;
    tombstoneSourceCount = 0;
    consumedSource = -1;
    Delta[] deltas = view.deltas;
    for (int layer = 0; layer < deltas.length; layer++) {
      long listNode = listNodes[layer];
      DeltaRecordReader reader = deltaReaders[2 * layer];
      if (seekSet(deltas[layer].records, listNode, position, reader)) {
        recordSources[recordSourceCount++] = reader;
      }
      reader = deltaReaders[2 * layer + 1];
      if (seekSet(deltas[layer].tombstones, Delta.getTombstoneSet(listNode), position, reader)) {
        tombstoneSources[tombstoneSourceCount++] = reader;
      }
    }
    if (isInSnapshot) {
      if (position != null) {
        snapshotReader.seekBlock(position, view.labels);
      }
      if (snapshotReader.advancePast(position, view.labels)) {
        recordSources[recordSourceCount++] = snapshotReader;
      }
    }
  }

  /** Returns the next record, valid until this reader moves, or null at the end. */
  @Nullable EdgeRecord next() {
    RecordReader[] sources = recordSources;
    while (true) {
      if (consumedSource >= 0 && !sources[consumedSource].next()) {
        removeSource(sources, consumedSource, --recordSourceCount);
      }
      if (recordSourceCount == 0) {
        consumedSource = -1;
        return null;
      }
      int first = 0;
      for (int index = 1; index < recordSourceCount; index++) {
        if (sources[index].record.compare(sources[first].record, view.labels) < 0) {
          first = index;
        }
      }
      consumedSource = first;
      if (tombstoneSourceCount == 0 || !advanceTombstones(sources[first])) {
        return sources[first].record;
      }
    }
  }

  /** Returns the record with the identity of {@code position}, whose timestamp it overwrites. */
  @Nullable EdgeRecord findIdentity(EdgeRecord position) {
    Delta[] deltas = view.deltas;
    for (int layer = 0; layer < deltas.length; layer++) {
      DeltaRecordReader reader = deltaReaders[2 * layer];
      if (listNodes[layer] != NULL
          && deltas[layer].records.findIdentity(listNodes[layer], position, reader)) {
        return hasTombstone(reader) ? null : reader.record;
      }
    }
    boolean exists =
        isInSnapshot && snapshotReader.findIdentity(position) && !hasTombstone(snapshotReader);
    return exists ? snapshotReader.record : null;
  }

  private boolean hasTombstone(RecordReader source) {
    for (int layer = 0; layer < source.layer; layer++) {
      long set = Delta.getTombstoneSet(listNodes[layer]);
      if (view.deltas[layer].tombstones.findPosition(
          set, source.record, deltaReaders[2 * layer + 1])) {
        return true;
      }
    }
    return false;
  }

  /** Advances newer layers' tombstones to the record of {@code source}; true if one cancels it. */
  private boolean advanceTombstones(RecordReader source) {
    int index = 0;
    while (index < tombstoneSourceCount && tombstoneSources[index].layer < source.layer) {
      int order = tombstoneSources[index].record.compare(source.record, view.labels);
      if (order == 0) {
        return true;
      } else if (order > 0) {
        index++;
      } else if (!tombstoneSources[index].next()) {
        removeSource(tombstoneSources, index, --tombstoneSourceCount);
      }
    }
    return false;
  }

  private boolean seekSet(
      RecordSets sets, long set, @Nullable EdgeRecord position, DeltaRecordReader reader) {
    return RecordSets.getRecordCount(set) > 0
        && reader.open(sets.findBlock(set, position)).advancePast(position, view.labels);
  }

  private static void removeSource(RecordReader[] sources, int index, int remainingCount) {
    System.arraycopy(sources, index + 1, sources, index, remainingCount - index);
  }

  private void allocateReaders(int layerCount) {
    listNodes = new long[layerCount];
    recordSources = new RecordReader[layerCount + 1];
    tombstoneSources = new RecordReader[layerCount];
    deltaReaders = new DeltaRecordReader[2 * layerCount];
    for (int index = 0; index < deltaReaders.length; index++) {
      deltaReaders[index] = new DeltaRecordReader();
      deltaReaders[index].layer = index / 2;
    }
  }
}
