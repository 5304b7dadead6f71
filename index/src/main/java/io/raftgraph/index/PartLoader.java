package io.raftgraph.index;

import static io.raftgraph.index.dictionary.VertexDictionary.NO_VERTEX;

import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.dictionary.VertexLookups;
import io.raftgraph.index.list.Columns;
import io.raftgraph.index.list.EdgeBuffer;
import io.raftgraph.index.list.ListBuilder;
import io.raftgraph.index.record.OmittedEdges;
import io.raftgraph.index.record.VertexRecords;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Fills a new part with rows. The edges of each list must be consecutive and in edge order, as a
 * {@code RowCursor} gives them. Rows that the layout does not select are ignored. The part can be
 * changed and published after {@link #finish}. It belongs to the thread of its {@link PartWriter}.
 */
public final class PartLoader implements PartWriter.Load {
  private final PartWriter part;
  private final PartStorage storage;
  private final ListBuilder builder;
  private boolean isAbandoned;

  // The open list. It has no label while there is none.
  private final WireWriter ownerBuffer = new WireWriter();
  private final Slice owner = new Slice();
  private @Nullable IndexedLabel label;
  private EdgeDirection direction = EdgeDirection.OUT;
  private long lastTimestampMs;
  private long listEdgeCount;
  private final OmittedEdges omitted = new OmittedEdges();

  /** The id of {@link #owner}, once it has a head. */
  private int ownerVertex = NO_VERTEX;

  // The edges of the next leaf, whose neighbors are looked up together.
  private final EdgeBuffer edges = new EdgeBuffer();
  private final VertexLookups neighbors;

  public PartLoader(PartWriter part) {
    this.part = part;
    storage = part.storage;
    neighbors = new VertexLookups(part.index.dictionary);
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

  @SuppressWarnings("ReferenceEquality")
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
      if (edgeLabel != label || edgeDirection != direction || !ownerId.equals(owner)) {
        beginList(ownerId, edgeLabel, edgeDirection);
      }
      if (++listEdgeCount > edgeLabel.getMaxEdgeCount(edgeDirection)) {
        omitted.addEdges(1, timestampMs);
        return;
      }
      prepareEdge(timestampMs);
      neighbors.addEncodedId(neighbor, true);
      part.index.getEditor().encodeEdge(edgeLabel, key, timestampMs, version, properties, edges);
    }
  }

  /** Later calls do nothing. */
  public void finish() {
    if (part.isLoadedBy(this)) {
      finishList();
      part.endLoad();
    }
  }

  @Override
  public void abandon() {
    isAbandoned = true;
    finish();
  }

  private void beginList(Slice ownerId, IndexedLabel edgeLabel, EdgeDirection edgeDirection) {
    finishList();
    moveToOwner(ownerId);
    label = edgeLabel;
    direction = edgeDirection;
    lastTimestampMs = Long.MAX_VALUE;
    listEdgeCount = 0;
    omitted.clear();
    edges.reset(VertexRecords.getColumnCount(edgeLabel));
  }

  private void moveToOwner(Slice ownerId) {
    if (!ownerId.equals(owner)) {
      ownerId.writeTo(ownerBuffer.clear());
      owner.wrap(ownerBuffer);
      ownerVertex = NO_VERTEX;
    }
  }

  private void prepareEdge(long timestampMs) {
    if (timestampMs > lastTimestampMs) {
      throw new IllegalArgumentException("the edges of a list must be loaded newest first");
    }
    lastTimestampMs = timestampMs;
    if (ListBuilder.fillsLeaf(edges)) {
      checkOpen();
      try (PartEditor _ = part.beginEdit()) {
        acquireNeighbors();
      }
      builder.addEdges(edges);
      edges.reset(edges.getColumnCount());
    }
  }

  private void acquireNeighbors() {
    neighbors.prefetchEntries();
    for (int index = 0; index < edges.getEdgeCount(); index++) {
      edges.setValue(index, Columns.NEIGHBOR, neighbors.acquireVertex(index));
    }
    storage.halfCount += edges.getEdgeCount();
    neighbors.clear();
  }

  private void finishList() {
    checkOpen();
    if (label == null) {
      return;
    }
    int sectionId = VertexRecords.getListSection(label, direction);
    label = null;
    try (PartEditor editor = part.beginEdit()) {
      acquireNeighbors();
      builder.finishList(edges, editor.section.clear());
      if (editor.section.size() == 0 && omitted.getCount() == 0) {
        return;
      }
      if (ownerVertex == NO_VERTEX) {
        editor.setOwner(owner, true);
        ownerVertex = editor.acquireOwner();
      }
      if (editor.findSection(ownerVertex, sectionId) != 0) {
        throw new IllegalArgumentException("the edges of a list must be loaded consecutively");
      }
      if (editor.section.size() > 0 && isAbandoned) {
        // The release finds the neighbors through the section, and needs no identities.
        editor.putSection(ownerVertex, sectionId);
      } else if (editor.section.size() > 0) {
        editor.putList(ownerVertex, sectionId);
      }
      if (omitted.getCount() > 0) {
        editor.putOmissions(ownerVertex, sectionId, omitted);
      }
    }
  }

  private void checkOpen() {
    if (!part.isLoadedBy(this)) {
      throw new IllegalStateException("the load of shard " + storage.shard + " has ended");
    }
  }
}
