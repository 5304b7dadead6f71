package io.raftgraph.graph.store;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Merges the layers of a {@link FrozenGraph} into the bytes of a new {@link Snapshot}, in steps
 * that the caller paces. Runs of unchanged vertices are copied without parsing. Consecutive steps
 * may run on different threads.
 */
public final class SnapshotWriter {
  private final FrozenGraph source;
  private final Snapshot oldSnapshot;
  private final SortedMap<String, SnapshotSection> sections;
  private final SnapshotOutput output;
  private final VertexTableWriter table = new VertexTableWriter();
  private final VertexScanner changedVertices = new VertexScanner();
  private final VertexHeader oldHeader = new VertexHeader();
  private final VertexTable oldTable = new VertexTable();
  private final List<DeltaScanPrefetcher> prefetchers;
  private final VertexMerger vertexMerger;
  private final UnusedNameScan retiredNameScan;

  /** The retired ids whose names the new snapshot omits. */
  private final BitSet omittedIds = new BitSet();

  /** The first slot of the old table that is neither carried over nor replaced, and its data. */
  private int oldSlot;

  private long oldOffset;

  /** The range of the old snapshot that remains to be copied before the next changed vertex. */
  private long copyOffset;

  private long copyEnd;
  private boolean hasChangedVertex;
  private Phase phase = Phase.FIND_CHANGED_VERTEX;

  private enum Phase {
    FIND_CHANGED_VERTEX,
    COPY_UNCHANGED,
    MERGE_VERTEX,
    SCAN_RETIRED_NAMES,
    WRITE_FOOTER,
    COMPLETE
  }

  /** The caller keeps {@code source} open until the last step, and closes {@code target}. */
  public SnapshotWriter(
      FrozenGraph source, Map<String, SnapshotSection> sections, OutputStream target) {
    this.source = source;
    this.sections = new TreeMap<>(sections);
    oldSnapshot = source.getSnapshot();
    oldTable.open(oldSnapshot);
    prefetchers = Arrays.stream(source.deltas).map(DeltaScanPrefetcher::new).toList();
    output = new SnapshotOutput(target);
    vertexMerger = new VertexMerger(source, output, table);
    SymbolTable oldPrefixes = oldSnapshot.propertyPrefixes;
    for (int id = 0; id < oldPrefixes.getEntryCount(); id++) {
      omittedIds.set(id, oldPrefixes.getEntryLength(id) == 0);
    }
    retiredNameScan =
        new UnusedNameScan(
            source, id -> source.propertyPrefixes.isRetired(id) && !omittedIds.get(id));
  }

  /**
   * Writes about {@code maxBytes} more bytes, and returns whether the snapshot is complete. A step
   * exceeds {@code maxBytes} to finish an index, an unchanged list of a changed vertex, or the
   * sections.
   */
  public boolean writeNext(long maxBytes) throws IOException {
    source.checkOpen();
    long positionLimit = output.getPosition() + Math.min(maxBytes, Long.MAX_VALUE / 2);
    while (phase != Phase.COMPLETE && output.getPosition() < positionLimit) {
      boolean isScanning = phase == Phase.SCAN_RETIRED_NAMES;
      phase =
          switch (phase) {
            case FIND_CHANGED_VERTEX -> findChangedVertex();
            case COPY_UNCHANGED -> copyUnchanged(positionLimit);
            case MERGE_VERTEX ->
                vertexMerger.writeUntil(positionLimit) ? Phase.FIND_CHANGED_VERTEX : phase;
            case SCAN_RETIRED_NAMES -> retiredNameScan.scanNextRows() ? Phase.WRITE_FOOTER : phase;
            case WRITE_FOOTER -> writeFooter();
            case COMPLETE -> phase;
          };
      if (isScanning && phase == Phase.SCAN_RETIRED_NAMES) {
        // The scan writes no bytes, but the caller must be able to cancel it.
        break;
      }
    }
    return phase == Phase.COMPLETE;
  }

  /** Also enters the unchanged vertices before that vertex into the new table. */
  private Phase findChangedVertex() {
    int previousHash = hasChangedVertex ? changedVertices.hash : VertexScanner.BEFORE_FIRST;
    prefetchers.forEach(prefetcher -> prefetcher.advanceTo(previousHash));
    hasChangedVertex =
        changedVertices.findSuccessor(
            source.deltas, Snapshot.EMPTY, previousHash, vertexMerger.getId());
    long displacement = output.getPosition() - oldOffset;
    oldSlot = oldTable.skipEmptySlots(oldSlot);
    while (oldSlot < oldTable.slotCount && precedesChangedVertex(oldSlot)) {
      table.addVertex(oldTable.getHash(oldSlot), oldTable.getHeaderOffset(oldSlot) + displacement);
      oldSlot = oldTable.skipEmptySlots(oldSlot + 1);
    }
    boolean hasOldVertex = oldSlot < oldTable.slotCount;
    copyOffset = oldOffset;
    copyEnd =
        hasOldVertex
            ? oldHeader.load(oldSnapshot, oldTable.getHeaderOffset(oldSlot)).startOffset
            : oldSnapshot.footer.tableOffset();
    oldOffset = copyEnd;
    if (hasOldVertex && oldHeader.id.equals(changedVertices.id)) {
      oldOffset = oldHeader.endOffset;
      oldSlot++;
    }
    return Phase.COPY_UNCHANGED;
  }

  private boolean precedesChangedVertex(int slot) {
    int hash = oldTable.getHash(slot);
    return !hasChangedVertex
        || hash < changedVertices.hash
        || (hash == changedVertices.hash
            && oldHeader
                    .load(oldSnapshot, oldTable.getHeaderOffset(slot))
                    .id
                    .compareTo(changedVertices.id)
                < 0);
  }

  private Phase copyUnchanged(long positionLimit) throws IOException {
    long byteCount = Math.min(copyEnd - copyOffset, positionLimit - output.getPosition());
    output.copyFrom(oldSnapshot, copyOffset, byteCount);
    copyOffset += byteCount;
    if (copyOffset < copyEnd) {
      return Phase.COPY_UNCHANGED;
    }
    if (!hasChangedVertex) {
      return Phase.SCAN_RETIRED_NAMES;
    }
    vertexMerger.open(changedVertices.id, changedVertices.hash);
    return Phase.MERGE_VERTEX;
  }

  private Phase writeFooter() throws IOException {
    omittedIds.or(retiredNameScan.getUnusedIds());
    finishSnapshot(
        source, source.propertyPrefixes.copyWithout(omittedIds), table, sections, output);
    return Phase.COMPLETE;
  }

  /** Writes all that follows the vertices. */
  static void finishSnapshot(
      GraphView source,
      SymbolTable propertyPrefixes,
      VertexTableWriter table,
      SortedMap<String, SnapshotSection> sections,
      SnapshotOutput output)
      throws IOException {
    long tableOffset = output.getPosition();
    int slotCount = table.writeTo(output);
    SortedMap<String, SnapshotFooter.Extent> extents = new TreeMap<>();
    for (Map.Entry<String, SnapshotSection> section : sections.entrySet()) {
      long offset = output.getPosition();
      section.getValue().writeTo(output);
      extents.put(
          section.getKey(), new SnapshotFooter.Extent(offset, output.getPosition() - offset));
    }
    new SnapshotFooter(
            tableOffset,
            table.getHomeSlotCount(),
            slotCount,
            source.getVertexCount(),
            source.getEdgeCount(EdgeDirection.OUT),
            source.getEdgeCount(EdgeDirection.IN),
            source.labels,
            propertyPrefixes,
            extents)
        .writeTo(output.buffer);
    output.finishContent();
  }
}
