package io.raftgraph.index;

import static io.raftgraph.index.dictionary.VertexDictionary.NO_VERTEX;
import static io.raftgraph.index.list.ListEditor.NO_RANK;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.list.Columns;
import io.raftgraph.index.list.EdgeBuffer;
import io.raftgraph.index.list.ListCursor;
import io.raftgraph.index.list.ListFormat;
import io.raftgraph.index.record.VertexRecords;

/** Applies changes to the unpublished version of a part. */
final class ChangeApplier {
  /** A list of at most this degree is scanned for an edge, and gets no identities. */
  private static final int MAX_SCANNED_DEGREE = 1024;

  /** In the look-ups of an edge change, after its owner. */
  private static final int NEIGHBOR_POSITION = 1;

  private final PartEditor editor;
  private final ListCursor cursor;

  ChangeApplier(PartEditor editor, ListCursor cursor) {
    this.editor = editor;
    this.cursor = cursor;
  }

  void applyChange(ChangeView change) {
    if (!change.isVertex()) {
      IndexedLabel label = editor.layout.findEdgeLabel(change.label);
      if (label != null && label.hasDirection(change.getDirection())) {
        applyEdgeChange(change, label);
      }
    } else if (change.isPut()) {
      editor.putVertex(change.source, change.getVertexVersion(), change.after);
    } else {
      deleteRow(change.source);
    }
  }

  private void deleteRow(Slice id) {
    editor.setOwner(id, false);
    int vertex = editor.findOwner();
    if (vertex != NO_VERTEX && editor.findSection(vertex, VertexRecords.ROW_SECTION) != 0) {
      editor.section.clear();
      editor.putSection(vertex, VertexRecords.ROW_SECTION);
      editor.getPart().rowCount--;
    }
  }

  private void applyEdgeChange(ChangeView change, IndexedLabel label) {
    PartStorage part = editor.getPart();
    boolean isPut = change.isPut();
    editor.setOwner(change.getOwner(), isPut);
    editor.lookups.addEncodedId(change.getNeighbor(), isPut);
    editor.lookups.prefetchEntries();
    int owner = isPut ? editor.acquireOwner() : editor.findOwner();
    if (owner == NO_VERTEX) {
      return;
    }
    int sectionId = VertexRecords.getListSection(label, change.getDirection());
    long list = editor.findSection(owner, sectionId);
    cursor.open(list, VertexRecords.getColumnCount(label));
    int position =
        cursor.searchPosition(change.timestampMs, change.getNeighbor(), change.key, editor.ids);
    int removedRank = position >= 0 ? position : NO_RANK;
    // A put without a before image adds an edge that the shard knows to be absent.
    if (position < 0 && (change.hasBefore || !isPut)) {
      removedRank = findMovedEdge(change, owner, sectionId, list);
    }
    if (!isPut && removedRank == NO_RANK) {
      return;
    }

    int neighbor;
    if (removedRank == NO_RANK) {
      neighbor = editor.lookups.acquireVertex(NEIGHBOR_POSITION);
      part.halfCount++;
    } else {
      cursor.moveTo(removedRank);
      neighbor = cursor.getNeighbor();
    }
    if (ListFormat.hasIdentities(list)) {
      long identityHash = PartEditor.hashIdentity(owner, sectionId, neighbor, change.key);
      if (removedRank != NO_RANK) {
        part.identities.removeEntry(identityHash, cursor.getTimestampMs());
      }
      if (isPut) {
        part.identities.addEntry(identityHash, change.timestampMs);
      }
    }
    EdgeBuffer inserted = editor.inserted.reset(VertexRecords.getColumnCount(label));
    if (isPut) {
      editor.encodeEdge(
          label, change.key, change.timestampMs, change.edgeVersion, change.after, inserted);
      inserted.setValue(0, Columns.NEIGHBOR, neighbor);
    }
    int insertedRank = position >= 0 ? position : ~position;
    if (removedRank != NO_RANK && removedRank < insertedRank) {
      insertedRank--;
    }
    editor.lists.editList(list, removedRank, inserted, insertedRank, editor.section);
    editor.putList(owner, sectionId);
    if (!isPut) {
      part.records.retireVertex(neighbor);
      part.halfCount--;
    }
  }

  /** Returns the rank of the edge of {@code change}, which has another timestamp, or NO_RANK. */
  private int findMovedEdge(ChangeView change, int owner, int sectionId, long list) {
    int neighbor = editor.lookups.findVertex(NEIGHBOR_POSITION);
    if (neighbor == NO_VERTEX) {
      return NO_RANK;
    }
    if (cursor.getDegree() <= MAX_SCANNED_DEGREE && !ListFormat.hasIdentities(list)) {
      return cursor.scanForEdge(neighbor, change.key);
    }
    editor.ensureIdentities(owner, sectionId, list);
    return editor
        .getPart()
        .identities
        .searchEntries(
            PartEditor.hashIdentity(owner, sectionId, neighbor, change.key),
            timestampMs ->
                cursor.searchPosition(timestampMs, change.getNeighbor(), change.key, editor.ids));
  }
}
