package io.raftgraph.index;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexIds;
import io.raftgraph.index.dictionary.DictionaryCursor;
import io.raftgraph.index.dictionary.VertexDictionary;
import io.raftgraph.index.dictionary.VertexLookups;
import io.raftgraph.index.memory.Epochs;
import io.raftgraph.index.memory.PageTable;
import io.raftgraph.index.memory.References;
import io.raftgraph.index.record.PinnedRecords;
import io.raftgraph.index.record.RecordPrefetcher;
import io.raftgraph.index.record.RecordTable;
import io.raftgraph.index.record.StoredRows;
import io.raftgraph.index.record.VertexRecords;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Reads one published state of each part, from {@link #begin} to {@link #end}. It takes no lock and
 * delays no writer, but the memory of changed vertices is not reused meanwhile. Vertex ids and
 * cursors are valid only in between, and a returned slice only until the next call. Reusable, by
 * one thread at a time.
 */
public final class IndexReader implements AutoCloseable {
  public static final int NO_VERTEX = VertexDictionary.NO_VERTEX;

  final DictionaryCursor ids;
  final PinnedRecords records;

  private final TraversalIndex index;
  private final VertexDictionary dictionary;
  private final int scope;
  private final Epochs.Guard guard;
  private final VertexLookups lookups;

  /** By shard. */
  private final @Nullable PartState[] states;

  private final RecordPrefetcher prefetcher = new RecordPrefetcher();
  private final long[] recordBatch = new long[RecordPrefetcher.BATCH_SIZE];
  private final WireWriter leftId = new WireWriter();

  /** Odd between {@link #begin} and {@link #end}. */
  private long readNumber;

  IndexReader(TraversalIndex index, int scope) {
    this.index = index;
    this.scope = scope;
    dictionary = index.dictionary;
    ids = new DictionaryCursor(dictionary);
    records = new PinnedRecords(dictionary.getShardBits());
    lookups = new VertexLookups(dictionary);
    guard = index.epochs.createGuard(scope);
    states = new PartState[index.getShardCount()];
  }

  public IndexLayout getLayout() {
    return index.getLayout();
  }

  /** Pins the published states. Ends the former read, if it is open. */
  @SuppressWarnings("ReferenceEquality")
  public void begin() {
    readNumber += isOpen() ? 2 : 1;
    guard.enter();
    int firstShard = scope == Epochs.ALL_SCOPES ? 0 : scope;
    int endShard = scope == Epochs.ALL_SCOPES ? states.length : scope + 1;
    for (int shard = firstShard; shard < endShard; shard++) {
      PartState state = index.publishedStates.get(shard);
      if (state != states[shard]) {
        pinState(shard, state);
      }
    }
  }

  /** Does nothing unless a read is open. */
  public void end() {
    if (isOpen()) {
      readNumber++;
      guard.exit();
    }
  }

  /** Returns whether {@code shard} had a published part. Only such a shard can be read. */
  public boolean hasPart(int shard) {
    checkOpen();
    return states[shard] != null;
  }

  public long getAppliedIndex(int shard) {
    return getState(shard).appliedIndex();
  }

  public @Nullable Object getAttachment(int shard) {
    return getState(shard).attachment();
  }

  /**
   * Returns the id of an encoded {@code VertexId}. It may be {@link #NO_VERTEX} if no pinned row or
   * half names the vertex. An id does not mean that the vertex exists.
   */
  public int findVertex(Slice encodedId) {
    clearLookups();
    lookups.addEncodedId(encodedId, false);
    return lookups.findVertex(0);
  }

  /**
   * Stores {@link #findVertex} of the first {@code count} {@code encodedIds} in {@code vertices},
   * and loads their records. The cache misses of all look-ups overlap.
   */
  public void findVertices(Slice[] encodedIds, int count, int[] vertices) {
    clearLookups();
    for (int item = 0; item < count; item++) {
      lookups.addEncodedId(encodedIds[item], false);
    }
    lookups.prefetchEntries();
    for (int item = 0; item < count; item++) {
      vertices[item] = lookups.findVertex(item);
    }
    prefetchVertices(vertices, 0, count);
  }

  /**
   * Returns the next vertex of {@code shard} that has a row or a list, or {@link #NO_VERTEX}, in no
   * meaningful order. {@code afterVertex} is the former result, or {@link #NO_VERTEX} to start.
   */
  public int findNextVertex(int shard, int afterVertex) {
    PartState state = getState(shard);
    int limit = state.headPages().length * PageTable.WORDS_PER_PAGE;
    int start = afterVertex == NO_VERTEX ? 0 : dictionary.getIndex(afterVertex) + 1;
    for (int next = start; next < limit; next++) {
      if (RecordTable.findRecord(state.headPages(), next, state.version()) != References.NULL) {
        return dictionary.getVertex(shard, next);
      }
    }
    return NO_VERTEX;
  }

  /** Returns the bits of a vertex id that are its {@link #getShard}. */
  public int getShardMask() {
    return (1 << dictionary.getShardBits()) - 1;
  }

  public int getShard(int vertex) {
    return dictionary.getShard(vertex);
  }

  /** Appends the encoded {@code VertexId}. */
  public void writeVertexId(int vertex, WireWriter output) {
    checkOpen();
    ids.writeEncodedId(vertex, output);
  }

  /** Appends the vertex's key in the form of {@code KeyCodec}, and returns its label. */
  public Slice writeStoredKey(int vertex, WireWriter output) {
    checkOpen();
    return ids.writeStoredKey(vertex, output);
  }

  public Slice getLabel(int vertex) {
    checkOpen();
    return ids.getLabel(vertex);
  }

  public Slice getKey(int vertex) {
    checkOpen();
    return ids.getKey(vertex);
  }

  /** Compares by label and then by key, each by its UTF-8 bytes. */
  public int compareVertices(int left, int right) {
    writeVertexId(left, leftId.clear());
    return VertexIds.compare(new Slice().wrap(leftId), ids.getEncodedId(right));
  }

  /** Loads the rows of {@code vertices} from {@code start} to before {@code end}, in parallel. */
  public void prefetchVertices(int[] vertices, int start, int end) {
    checkOpen();
    for (int position = start; position < end; position += RecordPrefetcher.BATCH_SIZE) {
      records.loadRecords(vertices, position, getBatchSize(position, end), recordBatch);
    }
  }

  /**
   * Stores an integer property of each of {@code count} vertices from {@code start} on in {@code
   * values}. For {@link StoredRows#NO_INTEGER}, only a cursor tells the value.
   *
   * @param propertyIndexes by the ordinal of a vertex label; -1 for none
   */
  public void readIntegers(
      int[] vertices, int start, int count, int[] propertyIndexes, long[] values) {
    checkOpen();
    records.loadRecords(vertices, start, count, values);
    for (int item = 0; item < count; item++) {
      values[item] = StoredRows.findInteger(values[item], propertyIndexes);
    }
  }

  /** Like {@link #prefetchVertices}, and also loads the newest edges of one list of each vertex. */
  public void prefetchLists(
      int[] vertices, int start, int end, IndexedLabel label, EdgeDirection direction) {
    checkOpen();
    int sectionId = VertexRecords.getListSection(label, direction);
    for (int position = start; position < end; position += RecordPrefetcher.BATCH_SIZE) {
      prefetcher.loadLists(records, vertices, position, getBatchSize(position, end), sectionId);
    }
  }

  /** Loads the labels and keys of {@code vertices} from {@code start} to before {@code end}. */
  public void prefetchKeys(int[] vertices, int start, int end) {
    checkOpen();
    ids.prefetchKeys(vertices, start, end);
  }

  @Override
  public void close() {
    end();
    guard.close();
  }

  long getReadNumber() {
    return readNumber;
  }

  /** Keeps a cursor from reading memory that may have been freed. */
  void checkReadNumber(long cursorReadNumber) {
    if (cursorReadNumber != readNumber) {
      throw new IllegalStateException("the cursor was not opened in the current read");
    }
  }

  /** Returns the pinned record of {@code vertex}, which may be {@link #NO_VERTEX}, or NULL. */
  public long findRecord(int vertex) {
    if (vertex == NO_VERTEX) {
      checkOpen();
      return References.NULL;
    }
    getState(getShard(vertex));
    return records.findRecord(vertex);
  }

  private void clearLookups() {
    checkOpen();
    if (scope != Epochs.ALL_SCOPES) {
      throw new IllegalStateException("a reader of one shard cannot find vertices");
    }
    lookups.clear();
  }

  private void pinState(int shard, @Nullable PartState state) {
    states[shard] = state;
    if (state == null) {
      records.unpinShard(shard);
    } else {
      records.pinVersion(shard, state.headPages(), state.version());
    }
  }

  private static int getBatchSize(int start, int end) {
    return Math.min(end - start, RecordPrefetcher.BATCH_SIZE);
  }

  @CanIgnoreReturnValue
  private PartState getState(int shard) {
    checkOpen();
    PartState state = states[shard];
    if (state == null) {
      throw new IllegalStateException("the index has no part of shard " + shard);
    }
    return state;
  }

  private boolean isOpen() {
    return (readNumber & 1) != 0;
  }

  void checkOpen() {
    if (!isOpen()) {
      throw new IllegalStateException("the reader has no open read");
    }
  }
}
