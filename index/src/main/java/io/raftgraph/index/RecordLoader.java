package io.raftgraph.index;

import static io.raftgraph.index.IndexReader.NO_VERTEX;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.list.ListBuilder;
import io.raftgraph.index.list.StoredLeaves;
import io.raftgraph.index.memory.NativeBytes;
import io.raftgraph.index.memory.References;
import io.raftgraph.index.record.VertexRecords;
import java.util.function.IntUnaryOperator;

/**
 * Fills a new part with the stored records and leaves of an index with an equal layout. They name
 * vertices by the numbers that {@link #addVertex} has assigned. The part can be changed and
 * published after {@link #finish}. It belongs to the thread of its {@link PartWriter}.
 */
public final class RecordLoader implements PartWriter.Load {
  private final PartWriter part;
  private final PartStorage storage;
  private final NumberedVertices vertices;
  private final IntUnaryOperator useVertex;
  private final StoredLeaves leaves = new StoredLeaves();
  private final ListBuilder builder;

  /** The vertex of the last record. It has a head even if that record has no section. */
  private int owner = NO_VERTEX;

  // The open tree.
  private int treeSectionId;
  private int treeColumnCount;
  private boolean needsIdentities;
  private boolean hasLeaf;

  public RecordLoader(PartWriter part) {
    this.part = part;
    storage = part.storage;
    vertices = new NumberedVertices(part);
    useVertex = vertices::useVertex;
    builder = new ListBuilder(storage.records.getArena());
    part.beginLoad(this);
  }

  /** Gives a vertex the next number. {@link IndexReader#writeStoredKey} wrote {@code storedKey}. */
  public void addVertex(int shard, Slice label, Slice storedKey) {
    vertices.addVertex(shard, label, storedKey);
  }

  /** Must follow {@link #addVertex} before a record or a leaf uses that number. */
  public void acquireVertices() {
    vertices.acquirePendingVertices();
  }

  /** Makes all numbers invalid. The next vertex gets 0. */
  public void resetNumbers() {
    vertices.transferReferences();
  }

  /** Adds the only record of a vertex of this shard, without its trees. */
  public void addRecord(int ownerNumber, Slice storedRecord) {
    finishTree();
    long record = storeObject(storedRecord);
    for (int index = 0; index < VertexRecords.getSectionCount(record); index++) {
      int sectionId = VertexRecords.getSectionId(record, index);
      if (VertexRecords.isListSection(sectionId)) {
        storage.halfCount +=
            leaves.replaceNeighbors(
                VertexRecords.getSectionAddress(record, index),
                getColumnCount(sectionId),
                useVertex);
      } else if (sectionId == VertexRecords.ROW_SECTION) {
        storage.rowCount++;
      }
    }
    owner = vertices.useVertex(ownerNumber);
    storage.records.putFirstRecord(owner, part.index.dictionary.getIndex(owner), record);
  }

  /** Opens a list of the last record for {@link #addLeaf}. */
  public void beginTree(int sectionId, boolean hasIdentities) {
    finishTree();
    treeSectionId = sectionId;
    treeColumnCount = getColumnCount(sectionId);
    needsIdentities = hasIdentities;
  }

  public void addLeaf(Slice storedLeaf) {
    long leaf = storeObject(storedLeaf);
    int edgeCount =
        leaves.replaceNeighbors(References.getAddress(leaf), treeColumnCount, useVertex);
    builder.addLeaf(leaf, leaves.getNewestTimestampMs(), edgeCount);
    storage.halfCount += edgeCount;
    hasLeaf = true;
  }

  /** Later calls do nothing. */
  public void finish() {
    if (part.isLoadedBy(this)) {
      finishTree();
      vertices.transferReferences();
      part.endLoad();
    }
  }

  /** Takes a time in proportion to the numbered vertices, so the loading thread should call it. */
  @Override
  public void abandon() {
    needsIdentities = false;
    finish();
  }

  private void finishTree() {
    if (!hasLeaf) {
      return;
    }
    hasLeaf = false;
    try (PartEditor editor = part.beginEdit()) {
      builder.finishTree(editor.section.clear());
      editor.putSection(owner, treeSectionId);
      if (needsIdentities) {
        editor.ensureIdentities(owner, treeSectionId, editor.findSection(owner, treeSectionId));
      }
    }
  }

  private long storeObject(Slice content) {
    long object = storage.records.getArena().allocateObject(content.length());
    NativeBytes.copyFromArray(
        content.array(), content.offset(), content.length(), References.getAddress(object));
    return object;
  }

  private int getColumnCount(int sectionId) {
    return VertexRecords.getColumnCount(
        VertexRecords.getListLabel(part.index.getLayout(), sectionId));
  }
}
