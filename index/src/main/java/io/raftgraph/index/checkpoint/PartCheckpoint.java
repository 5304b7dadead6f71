package io.raftgraph.index.checkpoint;

import static io.raftgraph.index.IndexReader.NO_VERTEX;

import io.raftgraph.index.IndexReader;
import io.raftgraph.index.TraversalIndex;
import io.raftgraph.index.list.ListFormat;
import io.raftgraph.index.list.StoredLeaves;
import io.raftgraph.index.memory.NativeBytes;
import io.raftgraph.index.memory.References;
import io.raftgraph.index.record.VertexRecords;
import io.raftgraph.protocol.wire.WireWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Writes the published state of one part in steps, while its writer and readers go on. Until it is
 * closed, that part reuses no memory. One thread at a time uses it.
 */
public final class PartCheckpoint implements AutoCloseable {
  private static final int BLOCK_BYTES = 64 << 10;

  /** Bounds the heap of a write to 64 MiB, and that of a load to 32 MiB. */
  private static final int MAX_NUMBERED_VERTEX_COUNT = 4_000_000;

  private final TraversalIndex index;
  private final int shard;
  private final int blockBytes;
  private final IndexReader reader;
  private final VertexNumbering numbering;
  private final IntUnaryOperator getNumber;
  private final StoredLeaves leaves = new StoredLeaves();
  private final WireWriter block = new WireWriter();
  private final WireWriter items = new WireWriter();

  private int vertex = NO_VERTEX;
  private long record = References.NULL;

  /** The trees before this section of {@link #record} are written or open. */
  private int nextSectionIndex;

  private boolean isComplete;

  public PartCheckpoint(TraversalIndex index, int shard) {
    this(index, shard, BLOCK_BYTES, MAX_NUMBERED_VERTEX_COUNT);
  }

  /**
   * A block ends with the item that reaches {@code blockBytes}. The keys of vertices are repeated
   * after about {@code maxNumberedVertexCount} distinct ones.
   */
  public PartCheckpoint(
      TraversalIndex index, int shard, int blockBytes, int maxNumberedVertexCount) {
    this.blockBytes = blockBytes;
    this.index = index;
    this.shard = shard;
    reader = index.createShardReader(shard);
    numbering = new VertexNumbering(reader, maxNumberedVertexCount);
    getNumber = numbering::getNumber;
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
    block.clear().writeInt(0).writeInt(CheckpointFormat.MAGIC).writeByte(CheckpointFormat.VERSION);
    block.writeVarint(shard).writeVarint(index.getShardCount());
    block.writeBytes(index.getLayout().getSchema().toByteArray());
    block.writeLong(getAppliedIndex()).writeBytes(metadata);
    flushBlock(output);
  }

  /** Writes the next block of records and leaves, and returns whether it was the last. */
  public boolean writeBlock(OutputStream output) {
    while (!isComplete && items.size() < blockBytes) {
      if (leaves.hasNextLeaf() || openNextTree()) {
        int start = items.writeByte(CheckpointFormat.LEAF).reserve(Integer.BYTES);
        leaves.writeNextLeaf(getNumber, items);
        setLength(start);
      } else {
        writeNextRecord();
      }
    }
    numbering.writeNewVertices(block.clear().writeInt(0));
    flushBlock(output);
    return isComplete;
  }

  @Override
  public void close() {
    reader.close();
  }

  private void writeNextRecord() {
    vertex = reader.findNextVertex(shard, vertex);
    if (vertex == NO_VERTEX) {
      items.writeByte(CheckpointFormat.END);
      isComplete = true;
      return;
    }
    record = reader.findRecord(vertex);
    nextSectionIndex = 0;
    items.writeByte(CheckpointFormat.RECORD).writeVarint(numbering.getNumber(vertex));
    int start = items.reserve(Integer.BYTES);
    VertexRecords.writeDirectoryWithoutTrees(record, items);
    for (int section = 0; section < VertexRecords.getSectionCount(record); section++) {
      int sectionId = VertexRecords.getSectionId(record, section);
      long address = VertexRecords.getSectionAddress(record, section);
      if (!VertexRecords.isListSection(sectionId)) {
        NativeBytes.appendRange(address, VertexRecords.getSectionLength(record, section), items);
      } else if (!ListFormat.isTree(address)) {
        leaves.openList(address, getColumnCount(sectionId));
        leaves.writeNextLeaf(getNumber, items);
      }
    }
    setLength(start);
  }

  /** Returns false if {@link #record} has no further tree. */
  private boolean openNextTree() {
    while (nextSectionIndex < VertexRecords.getSectionCount(record)) {
      int section = nextSectionIndex++;
      if (VertexRecords.isTreeSection(record, section)) {
        int sectionId = VertexRecords.getSectionId(record, section);
        long tree = VertexRecords.getSectionAddress(record, section);
        items.writeByte(CheckpointFormat.TREE).writeByte(sectionId);
        items.writeBoolean(ListFormat.hasIdentities(tree));
        leaves.openList(tree, getColumnCount(sectionId));
        return true;
      }
    }
    return false;
  }

  private int getColumnCount(int sectionId) {
    return VertexRecords.getColumnCount(VertexRecords.getListLabel(index.getLayout(), sectionId));
  }

  private void setLength(int lengthOffset) {
    items.setInt(lengthOffset, items.size() - lengthOffset - Integer.BYTES);
  }

  /** Writes {@link #block}, which starts with space for its length, and then {@link #items}. */
  private void flushBlock(OutputStream output) {
    block.setInt(0, block.size() - Integer.BYTES + items.size());
    try {
      output.write(block.array(), 0, block.size());
      output.write(items.array(), 0, items.size());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    items.clear();
  }
}
