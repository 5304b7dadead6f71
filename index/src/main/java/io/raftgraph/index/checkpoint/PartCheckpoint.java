package io.raftgraph.index.checkpoint;

import static io.raftgraph.index.IndexReader.NO_VERTEX;

import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.IndexReader;
import io.raftgraph.index.IndexedEdgeCursor;
import io.raftgraph.index.IndexedVertexCursor;
import io.raftgraph.index.TraversalIndex;
import io.raftgraph.index.record.OmittedEdges;
import io.raftgraph.protocol.wire.WireWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes the published state of one part in steps, while its writer and readers go on. Until it is
 * closed, that part reuses no memory. One thread at a time uses it.
 */
public final class PartCheckpoint implements AutoCloseable {
  private static final int PREFETCHED_EDGE_COUNT = 32;

  private record ListKind(IndexedLabel label, EdgeDirection direction) {}

  private final TraversalIndex index;
  private final int shard;
  private final IndexReader reader;
  private final IndexedVertexCursor row;
  private final IndexedEdgeCursor edges;

  /** Runs ahead of {@link #edges}, so that the cache misses of the neighbors' keys overlap. */
  private final IndexedEdgeCursor lookahead;

  private final int[] neighbors = new int[PREFETCHED_EDGE_COUNT];
  private final List<ListKind> listKinds = new ArrayList<>();
  private final Map<Slice, Integer> numbersByLabel = new HashMap<>();
  private final WireWriter block = new WireWriter().writeInt(0);
  private final WireWriter storedKey = new WireWriter();

  private int vertex = NO_VERTEX;
  private int nextListIndex;
  private long remainingEdgeCount;
  private int prefetchedCount;
  private long previousTimestampMs;
  private boolean isComplete;

  public PartCheckpoint(TraversalIndex index, int shard) {
    this.index = index;
    this.shard = shard;
    for (EdgeDirection direction : EdgeDirection.values()) {
      for (IndexedLabel label : index.getLayout().getEdgeLabels()) {
        if (label.hasDirection(direction)) {
          listKinds.add(new ListKind(label, direction));
        }
      }
    }
    nextListIndex = listKinds.size();
    reader = index.createShardReader(shard);
    row = new IndexedVertexCursor(reader);
    edges = new IndexedEdgeCursor(reader);
    lookahead = new IndexedEdgeCursor(reader);
    reader.begin();
  }

  /** If false, only {@link #close} may be called. */
  public boolean hasPart() {
    return reader.hasPart(shard);
  }

  public long getAppliedIndex() {
    return reader.getAppliedIndex(shard);
  }

  public @Nullable Object getAttachment() {
    return reader.getAttachment(shard);
  }

  /** Starts the file. {@link CheckpointLoader#getMetadata} returns {@code metadata}. */
  public void writeHeader(OutputStream output, byte[] metadata) {
    block.writeInt(CheckpointFormat.MAGIC).writeByte(CheckpointFormat.VERSION);
    block.writeVarint(shard).writeVarint(index.getShardCount());
    block.writeBytes(index.getLayout().getSchema().toByteArray());
    block.writeLong(getAppliedIndex()).writeBytes(metadata);
    flushBlock(output);
  }

  /** Writes about {@code maxRowCount} rows and edges, and returns whether the file is complete. */
  public boolean writeRows(OutputStream output, int maxRowCount) {
    for (int count = 0; count < maxRowCount && !isComplete; count++) {
      if (remainingEdgeCount > 0) {
        writeEdge();
      } else if (nextListIndex < listKinds.size()) {
        openList(listKinds.get(nextListIndex++));
      } else {
        writeNextVertex();
      }
      if (isComplete || block.size() >= CheckpointFormat.BLOCK_BYTES) {
        flushBlock(output);
      }
    }
    return isComplete;
  }

  @Override
  public void close() {
    reader.close();
  }

  private void writeNextVertex() {
    vertex = reader.findNextVertex(shard, vertex);
    if (vertex == NO_VERTEX) {
      block.writeByte(CheckpointFormat.END);
      isComplete = true;
      return;
    }
    block.writeByte(CheckpointFormat.OWNER);
    writeVertex(vertex);
    if (row.find(vertex)) {
      row.getStoredRow().writeDelimited(block.writeByte(CheckpointFormat.ROW));
    }
    nextListIndex = 0;
  }

  private void openList(ListKind kind) {
    remainingEdgeCount = edges.open(vertex, kind.label(), kind.direction()).degree();
    OmittedEdges omitted = edges.getOmittedEdges();
    if (remainingEdgeCount > 0 || omitted.getCount() > 0) {
      lookahead.open(vertex, kind.label(), kind.direction());
      block.writeByte(CheckpointFormat.LIST).writeByte(kind.label().getOrdinal());
      block.writeBoolean(kind.direction() == EdgeDirection.IN);
      previousTimestampMs = 0;
    }
    if (omitted.getCount() > 0) {
      block.writeByte(CheckpointFormat.OMITTED).writeVarint(omitted.getCount());
      block.writeLong(omitted.getMaxTimestampMs());
    }
  }

  private void writeEdge() {
    if (prefetchedCount == 0) {
      while (prefetchedCount < neighbors.length && lookahead.next()) {
        neighbors[prefetchedCount++] = lookahead.neighbor();
      }
      reader.prefetchKeys(neighbors, 0, prefetchedCount);
    }
    prefetchedCount--;
    remainingEdgeCount--;
    edges.next();
    block.writeByte(CheckpointFormat.EDGE).writeVarint(previousTimestampMs - edges.timestampMs());
    previousTimestampMs = edges.timestampMs();
    block.writeVarint(reader.getShard(edges.neighbor()));
    writeVertex(edges.neighbor());
    edges.writeStoredEdge(block);
  }

  private void writeVertex(int id) {
    Slice label = reader.writeStoredKey(id, storedKey.clear());
    Integer number = numbersByLabel.get(label);
    if (number != null) {
      block.writeVarint(number);
    } else {
      label.writeDelimited(block.writeVarint(numbersByLabel.size()));
      numbersByLabel.put(label.copy(), numbersByLabel.size());
    }
    block.writeRaw(storedKey.array(), 0, storedKey.size());
  }

  private void flushBlock(OutputStream output) {
    block.setInt(0, block.size() - Integer.BYTES);
    try {
      output.write(block.array(), 0, block.size());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    block.clear().writeInt(0);
  }
}
