package io.raftgraph.index;

import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.dictionary.DictionaryCursor;
import io.raftgraph.index.list.Columns;
import io.raftgraph.index.list.EdgeBuffer;
import io.raftgraph.index.list.ListBuilder;
import io.raftgraph.index.record.VertexRecords;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Fills a new part with rows. The edges of each list must be consecutive and in edge order, as a
 * {@code RowCursor} gives them. Rows that the layout does not select are ignored. The part can be
 * changed and published after {@link #finish}. It belongs to the thread of its {@link PartWriter}.
 */
public final class PartLoader {
  private final PartWriter part;
  private final PartStorage storage;
  private final ListBuilder builder;

  // The open list. It has no label while there is none.
  private final WireWriter ownerBuffer = new WireWriter();
  private final Slice owner = new Slice();
  private @Nullable IndexedLabel label;
  private EdgeDirection direction = EdgeDirection.OUT;
  private long lastTimestampMs;

  // The edges of the next leaf, whose neighbors are looked up together.
  private final EdgeBuffer edges = new EdgeBuffer();
  private final WireWriter neighborIds = new WireWriter();
  private final WireReader neighborInput = new WireReader();
  private final Slice neighborId = new Slice();
  private long[] hashes = new long[Byte.SIZE];

  public PartLoader(PartWriter part) {
    this.part = part;
    storage = part.storage;
    builder = new ListBuilder(storage.records.getArena());
    part.beginLoad(this);
  }

  public boolean isIndexFull() {
    return part.index.isFull();
  }

  public void addVertex(Slice id, long version, Slice properties) {
    finishList();
    try (PartEditor editor = part.beginEdit()) {
      editor.putVertex(id, version, properties);
    }
  }

  public void addEdge(
      Slice ownerId,
      EdgeDirection edgeDirection,
      Slice labelName,
      Slice neighbor,
      Slice key,
      long timestampMs,
      long version,
      Slice properties) {
    IndexedLabel edgeLabel = part.index.getLayout().findEdgeLabel(labelName);
    if (edgeLabel != null && edgeLabel.hasDirection(edgeDirection)) {
      prepareEdge(ownerId, edgeLabel, edgeDirection, neighbor, timestampMs);
      part.index.getEditor().encodeEdge(edgeLabel, key, timestampMs, version, properties, edges);
    }
  }

  /** Adds a row that {@link IndexedVertexCursor#getStoredRow} returned for an equal layout. */
  public void addStoredRow(Slice id, Slice storedRow) {
    finishList();
    try (PartEditor editor = part.beginEdit()) {
      storedRow.writeTo(editor.section.clear());
      editor.putRow(id);
    }
  }

  /** Reads and adds what {@link IndexedEdgeCursor#writeStoredEdge} wrote for an equal layout. */
  public void addStoredEdge(
      Slice ownerId,
      EdgeDirection edgeDirection,
      IndexedLabel edgeLabel,
      Slice neighbor,
      long timestampMs,
      WireReader input) {
    prepareEdge(ownerId, edgeLabel, edgeDirection, neighbor, timestampMs);
    WireWriter tail = edges.beginEdge(timestampMs);
    for (int column = Columns.EMPTY_MASK; column < edges.getColumnCount(); column++) {
      edges.setValue(edges.getEdgeCount() - 1, column, input.readVarint());
    }
    int tailLength = input.readVarint32();
    tail.writeRaw(input.array(), input.skip(tailLength), tailLength);
    edges.endEdge();
  }

  /** Later calls do nothing. */
  public void finish() {
    if (part.isLoadedBy(this)) {
      finishList();
      part.endLoad();
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void prepareEdge(
      Slice ownerId,
      IndexedLabel edgeLabel,
      EdgeDirection edgeDirection,
      Slice neighbor,
      long timestampMs) {
    if (edgeLabel != label || edgeDirection != direction || !ownerId.equals(owner)) {
      finishList();
      ownerId.writeTo(ownerBuffer.clear());
      owner.wrap(ownerBuffer);
      label = edgeLabel;
      direction = edgeDirection;
      edges.reset(VertexRecords.getColumnCount(edgeLabel));
    } else if (timestampMs > lastTimestampMs) {
      throw new IllegalArgumentException("the edges of a list must be loaded newest first");
    } else if (ListBuilder.fillsLeaf(edges)) {
      checkOpen();
      acquireNeighbors();
      builder.addEdges(edges);
      edges.reset(edges.getColumnCount());
    }
    lastTimestampMs = timestampMs;
    if (edges.getEdgeCount() == hashes.length) {
      hashes = Arrays.copyOf(hashes, 2 * hashes.length);
    }
    hashes[edges.getEdgeCount()] = DictionaryCursor.hashVertex(neighbor);
    neighbor.writeDelimited(neighborIds);
  }

  private void acquireNeighbors() {
    try (PartEditor editor = part.beginEdit()) {
      editor.ids.prefetchLookups(hashes, edges.getEdgeCount());
      neighborInput.wrap(neighborIds.array(), 0, neighborIds.size());
      for (int index = 0; index < edges.getEdgeCount(); index++) {
        neighborId.readDelimited(neighborInput);
        edges.setValue(
            index, Columns.NEIGHBOR, editor.ids.acquireVertex(neighborId, hashes[index]));
      }
    }
    storage.halfCount += edges.getEdgeCount();
    neighborIds.clear();
  }

  private void finishList() {
    checkOpen();
    if (label == null) {
      return;
    }
    int sectionId = VertexRecords.getListSection(label, direction);
    label = null;
    acquireNeighbors();
    try (PartEditor editor = part.beginEdit()) {
      builder.finishList(edges, editor.section.clear());
      int vertex = editor.acquireOwner(owner, editor.hashOwner(owner));
      if (editor.findSection(vertex, sectionId) != 0) {
        throw new IllegalArgumentException("the edges of a list must be loaded consecutively");
      }
      editor.putList(vertex, sectionId);
    }
  }

  private void checkOpen() {
    if (!part.isLoadedBy(this)) {
      throw new IllegalStateException("the load of shard " + storage.shard + " has ended");
    }
  }
}
