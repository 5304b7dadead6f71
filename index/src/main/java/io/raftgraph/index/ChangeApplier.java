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
import io.raftgraph.index.record.OmittedEdges;
import io.raftgraph.index.record.VertexRecords;

/** Applies changes to the unpublished version of a part. */
final class ChangeApplier {
  /**
   * A list of at most this degree is scanned for an edge, and gets no identities. It exceeds {@code
   * IndexLayout.MAX_NEWEST_COUNT}.
   */
  private static final int MAX_SCANNED_DEGREE = 1024;

  /** In the look-ups of an edge change, after its owner. */
  private static final int NEIGHBOR_POSITION = 1;

  private final PartEditor editor;
  private final ListCursor cursor;
  private final OmittedEdges omitted = new OmittedEdges();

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
    if (label.getMaxEdgeCount(change.getDirection()) == IndexedLabel.ALL_EDGES) {
      editList(change, label, owner, list, position, removedRank, isPut);
    } else {
      editBoundedList(change, label, owner, list, position, removedRank);
    }
  }

  /**
   * Like {@link #editList}, for a list with only its newest edges. The count of the others is
   * exact, because a shard logs the delete of an out half only if that exists, and gives its put a
   * before image exactly then.
   */
  private void editBoundedList(
      ChangeView change, IndexedLabel label, int owner, long list, int position, int removedRank) {
    int sectionId = VertexRecords.getListSection(label, change.getDirection());
    editor.readOmissions(owner, sectionId, omitted);
    long oldCount = omitted.getCount();
    if (oldCount > 0 && removedRank == NO_RANK && (change.hasBefore || !change.isPut())) {
      omitted.removeEdge();
    }
    boolean omitsEdge = change.isPut() && omitted.reaches(change.timestampMs);
    if (omitsEdge) {
      omitted.addEdges(1, change.timestampMs);
    }
    // The owner keeps its id throughout: a put leaves an edge in the list or among the omitted.
    editList(change, label, owner, list, position, removedRank, change.isPut() && !omitsEdge);
    boolean isTooLong =
        ListFormat.getDegree(editor.findSection(owner, sectionId))
            > label.getMaxEdgeCount(change.getDirection());
    if (isTooLong) {
      omitOldestEdge(label, owner, sectionId);
    }
    if (isTooLong || omitted.getCount() != oldCount) {
      editor.putOmissions(owner, sectionId, omitted);
    }
  }

  private void omitOldestEdge(IndexedLabel label, int owner, int sectionId) {
    long list = editor.findSection(owner, sectionId);
    int columnCount = VertexRecords.getColumnCount(label);
    cursor.open(list, columnCount);
    int rank = cursor.getDegree() - 1;
    cursor.moveTo(rank);
    int neighbor = cursor.getNeighbor();
    omitted.addEdges(1, cursor.getTimestampMs());
    editor.lists.editList(list, rank, editor.inserted.reset(columnCount), NO_RANK, editor.section);
    editor.putList(owner, sectionId);
    editor.getPart().records.retireVertex(neighbor);
    editor.getPart().halfCount--;
  }

  /**
   * Removes the edge at {@code removedRank}, if any, and inserts that of {@code change} if {@code
   * isPut}. The cursor is open on {@code list}, and has found {@code position} for the change.
   */
  private void editList(
      ChangeView change,
      IndexedLabel label,
      int owner,
      long list,
      int position,
      int removedRank,
      boolean isPut) {
    if (!isPut && removedRank == NO_RANK) {
      return;
    }
    PartStorage part = editor.getPart();
    int sectionId = VertexRecords.getListSection(label, change.getDirection());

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
