package io.raftgraph.index;

import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.index.dictionary.VertexDictionary;
import io.raftgraph.index.memory.Epochs;
import io.raftgraph.index.memory.MemoryAccount;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * What one {@link IndexLayout} selects of all shards. Each shard has a part, which a {@link
 * PartWriter} changes and publishes, and which any number of {@link IndexReader}s read.
 * Thread-safe.
 */
public final class TraversalIndex implements AutoCloseable {
  final MemoryAccount account = new MemoryAccount(null);
  final Epochs epochs = new Epochs();
  final VertexDictionary dictionary;

  /** By shard. */
  final AtomicReferenceArray<@Nullable PartState> publishedStates;

  /** Those that still have memory. */
  final List<PartWriter> writers = new CopyOnWriteArrayList<>();

  /** Held by the one part that is being compacted, because it needs memory for two copies. */
  final Semaphore compactionPermit = new Semaphore(1);

  private final ThreadLocal<PartEditor> editors =
      ThreadLocal.withInitial(() -> new PartEditor(this));
  private final IndexLayout layout;
  private final long memoryLimitBytes;

  public TraversalIndex(IndexLayout layout, int shardCount, long memoryLimitBytes) {
    this.layout = layout;
    this.memoryLimitBytes = memoryLimitBytes;
    dictionary = new VertexDictionary(shardCount, account, epochs);
    publishedStates = new AtomicReferenceArray<>(shardCount);
  }

  public IndexLayout getLayout() {
    return layout;
  }

  public int getShardCount() {
    return publishedStates.length();
  }

  /** Returns all native memory that the index has allocated, including free space within it. */
  public long getMemoryBytes() {
    return account.getUsedBytes();
  }

  public long getMemoryLimitBytes() {
    return memoryLimitBytes;
  }

  /**
   * Returns whether the index has reached its memory limit, or is short of vertex ids. No
   * allocation fails, so each writer can exceed the limit by the entry or batch that it has begun.
   */
  public boolean isFull() {
    return getMemoryBytes() >= memoryLimitBytes || dictionary.lacksIds();
  }

  /** Returns the number of vertices that have an id, because a row or an edge half names them. */
  public long getVertexCount() {
    return dictionary.getVertexCount();
  }

  /** Returns an empty part, whose first publication replaces any other part of {@code shard}. */
  public PartWriter createPart(int shard) {
    PartWriter writer = new PartWriter(this, Objects.checkIndex(shard, getShardCount()));
    writers.add(writer);
    return writer;
  }

  public IndexReader createReader() {
    return new IndexReader(this, Epochs.ALL_SCOPES);
  }

  /**
   * Returns a reader that pins only {@code shard}, and so can stay open for long. It cannot {@link
   * IndexReader#findVertex find} vertices by their encoded ids.
   */
  public IndexReader createShardReader(int shard) {
    return new IndexReader(this, Objects.checkIndex(shard, getShardCount()));
  }

  /** Frees all memory. No thread may use a reader or a writer of this index any more. */
  @Override
  public void close() {
    writers.forEach(PartWriter::close);
    dictionary.freeMemory();
    editors.remove();
  }

  /** Returns the editor of the calling thread. */
  PartEditor getEditor() {
    return editors.get();
  }
}
