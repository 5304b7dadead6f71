package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;

import org.jspecify.annotations.Nullable;

/**
 * Reads one edge list across the layers of a view. After {@link #locate}, call either {@link #seek}
 * or {@link #findIdentity}, once. A change of the view invalidates the reader.
 *
 * <p>The newest edges are usually in the active delta, so the snapshot's records and the tombstones
 * are read only when the scan reaches them.
 */
@SuppressWarnings("ReferenceEquality")
final class MergedListReader {
  private static final int TOMBSTONE_BATCH_COUNT = 6;

  private static final int MAX_FIRST_BATCH_COUNT = 32;
  private static final int MAX_WINDOW_BATCH_COUNT = 12;

  /** A scan consults {@link DeletedRanges} after each run of this many deleted records. */
  private static final int DELETED_RUN_RECORDS = 64;

  private final ListLocation location = new ListLocation();
  private final SnapshotRecordReader snapshotReader = new SnapshotRecordReader(location);
  private GraphView view = Snapshot.EMPTY;
  private ListId list = new ListId();

  /** By layer. */
  private long[] listNodes = new long[0];

  /** Two per layer: for its records and for its tombstones. */
  private DeltaRecordReader[] deltaReaders = new DeltaRecordReader[0];

  /** The reader whose record was returned last. */
  private RecordReader current = snapshotReader;

  /** A record of {@link #current} with a greater timestamp precedes those of all other readers. */
  private long otherNewestMs;

  private boolean hasCurrent;
  private boolean isSnapshotPending;
  private boolean areTombstonesPending;
  private @Nullable EdgeRecord startPosition;
  private long fromMs;
  private int snapshotBatchCount;

  /**
   * Returns how many records a scan of {@code edgeCount} edges copies first; one more shows its
   * end.
   */
  static int getFirstBatchCount(long edgeCount) {
    return (int) Math.min(edgeCount, MAX_FIRST_BATCH_COUNT - 1) + 1;
  }

  /** A window of time usually ends within the newest records of the snapshot. */
  static int getSnapshotBatchCount(int missingCount, long fromMs) {
    return fromMs == Long.MIN_VALUE ? missingCount : Math.min(missingCount, MAX_WINDOW_BATCH_COUNT);
  }

  /**
   * Finds a list in each layer of {@code source}, and returns its number of edges. Keeps {@code
   * id}.
   */
  long locate(GraphView source, ListId id) {
    source.checkOpen();
    view = source;
    list = id;
    Delta[] deltas = source.deltas;
    if (deltas.length > listNodes.length) {
      allocateReaders(deltas.length);
    }
    location.find(source, id);
    snapshotReader.layer = deltas.length;
    long degree = location.recordCount;
    for (int layer = 0; layer < deltas.length; layer++) {
      listNodes[layer] = deltas[layer].findList(id);
      degree += Delta.getDegreeChange(listNodes[layer]);
    }
    return degree;
  }

  /**
   * Makes {@link #next} start after {@code position}, or at the newest edge if it is null. Keeps
   * {@code position}.
   *
   * @param fromMs records with a smaller timestamp may be left out
   * @param edgeCount the number of records that the caller expects to read
   */
  void seek(@Nullable EdgeRecord position, long fromMs, long edgeCount) {
    this.fromMs = fromMs;
    startPosition = position;
    hasCurrent = false;
    areTombstonesPending = true;
    isSnapshotPending = location.recordCount > 0 && location.newestMs >= fromMs;
    snapshotReader.hasRecord = false;
    int missingCount = getFirstBatchCount(edgeCount);
    Delta[] deltas = view.deltas;
    for (int layer = 0; layer < deltas.length; layer++) {
      long node = RecordSets.reachesTime(listNodes[layer], fromMs) ? listNodes[layer] : NULL;
      seekSet(deltas[layer].records, node, position, missingCount, deltaReaders[2 * layer]);
      missingCount = Math.max(1, missingCount - RecordSets.getRecordCount(node));
    }
    snapshotBatchCount = getSnapshotBatchCount(missingCount, fromMs);
  }

  /** Returns the next record, valid until this reader moves, or null at the end. */
  @Nullable EdgeRecord next() {
    if (hasCurrent) {
      RecordReader reader = current;
      if (!reader.next()) {
        reader.hasRecord = false;
      } else if (reader.record.timestampMs > otherNewestMs) {
        return reader.record;
      }
    }
    return selectRecord();
  }

  /** Starts {@code run} after the result of {@link #next}. */
  void openRun(EdgeRun run, long newestExcludedMs) {
    run.open(view, current, Math.max(otherNewestMs, newestExcludedMs));
  }

  /** Returns the record with the identity of {@code position}, or null. */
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
        location.recordCount > 0
            && snapshotReader.findIdentity(view.getSnapshot(), position)
            && !hasTombstone(snapshotReader);
    return exists ? snapshotReader.record : null;
  }

  /** Notes that the result of {@link #findIdentity} is being deleted. */
  void markDeleted(EdgeRecord record) {
    if (record == snapshotReader.record
        && ListIndex.isPresent(location.recordCount)
        && view.deletedPages != null) {
      view.deletedPages.addRecord(snapshotReader.getRecordOffset(), record.length());
    }
  }

  private @Nullable EdgeRecord selectRecord() {
    int deletedCount = 0;
    EdgeRecord runPosition = null;
    while (true) {
      RecordReader first = findFirstReader();
      if (isSnapshotPending && (first == null || first.record.timestampMs <= location.newestMs)) {
        openSnapshot();
      } else if (first == null) {
        hasCurrent = false;
        return null;
      } else if (first.layer > 0 && advanceTombstones(first)) {
        if (++deletedCount % DELETED_RUN_RECORDS != 0) {
          skipDeletedRecords(first);
        } else if (first.record.timestampMs >= fromMs) {
          runPosition = skipDeletedRange(runPosition, first);
        } else {
          // Layers may be left out from here on, so a range could hide their live records.
          hasCurrent = false;
          return null;
        }
      } else {
        current = first;
        hasCurrent = true;
        return first.record;
      }
    }
  }

  /** Among equal positions, the newest layer comes first. Also sets {@link #otherNewestMs}. */
  private @Nullable RecordReader findFirstReader() {
    RecordReader first = snapshotReader.hasRecord ? snapshotReader : null;
    long newestMs = isSnapshotPending ? location.newestMs : Long.MIN_VALUE;
    for (int layer = snapshotReader.layer - 1; layer >= 0; layer--) {
      RecordReader reader = deltaReaders[2 * layer];
      if (!reader.hasRecord) {
        continue;
      }
      if (first != null) {
        newestMs =
            Math.max(newestMs, Math.min(first.record.timestampMs, reader.record.timestampMs));
      }
      if (first == null || reader.record.compare(first.record, view.labels) <= 0) {
        first = reader;
      }
    }
    otherNewestMs = newestMs;
    return first;
  }

  private void openSnapshot() {
    isSnapshotPending = false;
    snapshotReader.open(view.getSnapshot(), snapshotBatchCount);
    EdgeRecord position = startPosition;
    boolean isNewestKnown = location.newestMs != ListLocation.UNKNOWN_TIMESTAMP;
    // Most windows end after the snapshot's newest edge, and then need no search of the index.
    if (position == null || !isNewestKnown || location.newestMs <= position.timestampMs) {
      snapshotReader.hasRecord = snapshotReader.next();
      if (!isNewestKnown && view.locationCache != null) {
        location.newestMs = snapshotReader.record.timestampMs;
        view.locationCache.writeLocation(list, location);
      }
      if (position == null || snapshotReader.record.compare(position, view.labels) > 0) {
        return;
      }
    }
    snapshotReader.seekBlock(position, view.labels);
    snapshotReader.hasRecord = snapshotReader.advancePast(position, view.labels);
  }

  /**
   * Notes that all is deleted from {@code runPosition} through the record of {@code reader}, and
   * moves past the known range of that record. Returns the last position of the range.
   */
  private EdgeRecord skipDeletedRange(@Nullable EdgeRecord runPosition, RecordReader reader) {
    Delta[] deltas = view.deltas;
    EdgeRecord position = reader.record.copySortKey();
    EdgeRecord last =
        runPosition == null
            ? position
            : deltas[0].deletedRanges.addRange(list, runPosition, position, view.labels);
    if (last == position) {
      skipDeletedRecords(reader);
      return last;
    }
    startPosition = last;
    areTombstonesPending = true;
    isSnapshotPending |= snapshotReader.hasRecord;
    snapshotReader.hasRecord = false;
    for (int layer = 1; layer < deltas.length; layer++) {
      seekSet(
          deltas[layer].records,
          listNodes[layer],
          last,
          MAX_FIRST_BATCH_COUNT,
          deltaReaders[2 * layer]);
    }
    return last;
  }

  /** Moves past the deleted record of {@code reader}, and past deleted pages that follow it. */
  private void skipDeletedRecords(RecordReader reader) {
    boolean canSkipTombstones = reader == snapshotReader;
    for (int layer = 1; layer < snapshotReader.layer; layer++) {
      canSkipTombstones &= !deltaReaders[2 * layer].hasRecord;
    }
    if (canSkipTombstones
        && view.deletedPages != null
        && snapshotReader.skipPages(view.deletedPages)) {
      seekTombstones(snapshotReader.record);
    }
    reader.hasRecord = reader.next();
  }

  private boolean hasTombstone(RecordReader source) {
    for (int layer = 0; layer < source.layer; layer++) {
      long set = view.deltas[layer].getTombstoneSet(listNodes[layer]);
      if (view.deltas[layer].tombstones.findPosition(
          set, source.record, view.labels, deltaReaders[2 * layer + 1])) {
        return true;
      }
    }
    return false;
  }

  /**
   * Advances newer layers' tombstones to the record of {@code source}, and returns whether one
   * cancels it. If none does, {@link #otherNewestMs} covers them.
   */
  private boolean advanceTombstones(RecordReader source) {
    if (areTombstonesPending) {
      seekTombstones(startPosition);
    }
    for (int layer = 0; layer < source.layer; layer++) {
      RecordReader tombstones = deltaReaders[2 * layer + 1];
      while (tombstones.hasRecord) {
        int order = tombstones.record.compare(source.record, view.labels);
        if (order == 0) {
          return true;
        }
        if (order > 0) {
          otherNewestMs = Math.max(otherNewestMs, tombstones.record.timestampMs);
          break;
        }
        tombstones.hasRecord = tombstones.next();
      }
    }
    return false;
  }

  private void seekTombstones(@Nullable EdgeRecord position) {
    areTombstonesPending = false;
    Delta[] deltas = view.deltas;
    for (int layer = 0; layer < deltas.length; layer++) {
      seekSet(
          deltas[layer].tombstones,
          deltas[layer].getTombstoneSet(listNodes[layer]),
          position,
          TOMBSTONE_BATCH_COUNT,
          deltaReaders[2 * layer + 1]);
    }
  }

  private void seekSet(
      RecordSets sets,
      long set,
      @Nullable EdgeRecord position,
      int batchCount,
      DeltaRecordReader reader) {
    reader.hasRecord =
        RecordSets.getRecordCount(set) > 0
            && reader
                .open(
                    sets.findBlock(set, position, view.labels),
                    0,
                    RecordSets.estimateBytes(set, batchCount))
                .advancePast(position, view.labels);
  }

  private void allocateReaders(int layerCount) {
    listNodes = new long[layerCount];
    deltaReaders = new DeltaRecordReader[2 * layerCount];
    for (int index = 0; index < deltaReaders.length; index++) {
      deltaReaders[index] = new DeltaRecordReader();
      deltaReaders[index].layer = index / 2;
    }
  }
}
