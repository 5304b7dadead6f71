package io.raftgraph.index.dictionary;

import static io.raftgraph.index.dictionary.VertexDictionary.NO_VERTEX;

import io.raftgraph.graph.store.KeyCodec;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexIds;
import io.raftgraph.index.memory.NativeBytes;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;

/**
 * A batch of vertices to look up in a {@link VertexDictionary}. Each is encoded and hashed once,
 * and has a position in the batch. Prefetching, finding and acquiring need an entered guard of the
 * dictionary's scope. Reusable, by one thread at a time.
 */
public final class VertexLookups {
  private static final int INITIAL_CAPACITY = 4;

  private final VertexDictionary dictionary;
  private final WireWriter storedIds = new WireWriter();
  private final Slice storedId = new Slice();
  private final Slice part = new Slice();

  // By position.
  private int[] endOffsets = new int[INITIAL_CAPACITY];
  private int[] shards = new int[INITIAL_CAPACITY];
  private int[] hashes = new int[INITIAL_CAPACITY];

  private long[] lines = new long[2 * INITIAL_CAPACITY];
  private int count;

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int loadedSum;

  public VertexLookups(VertexDictionary dictionary) {
    this.dictionary = dictionary;
  }

  public VertexLookups clear() {
    count = 0;
    storedIds.clear();
    return this;
  }

  /** Adds an encoded {@code VertexId}, which may be acquired only if {@code mayBeAcquired}. */
  public void addEncodedId(Slice encodedId, boolean mayBeAcquired) {
    writeLabel(VertexIds.getLabel(encodedId, part), mayBeAcquired);
    KeyCodec.encodeKey(VertexIds.getKey(encodedId, part), storedIds);
    long routingHash =
        ShardRouting.hashVertex(encodedId.array(), encodedId.offset(), encodedId.length());
    finishId(ShardRouting.getShard(routingHash, dictionary.shards.length));
  }

  /** Adds a vertex of {@code shard} whose key has the form of {@link KeyCodec}. */
  public void addStoredKey(int shard, Slice label, Slice storedKey) {
    writeLabel(label, true);
    storedKey.writeTo(storedIds);
    finishId(shard);
  }

  public int getShard(int position) {
    return shards[position];
  }

  /** Loads the table entries of all vertices in parallel, and then their slots. */
  public void prefetchEntries() {
    int lineCount = 0;
    for (int position = 0; position < count; position++) {
      lines[lineCount] = dictionary.shards[shards[position]].findHomeAddress(hashes[position]);
      lineCount += lines[lineCount] == 0 ? 0 : 1;
    }
    loadedSum += NativeBytes.loadAddresses(lines, lineCount);
    lineCount = 0;
    for (int position = 0; position < count; position++) {
      DictionaryShard shard = dictionary.shards[shards[position]];
      int index = shard.guessIndex(hashes[position]);
      if (index != DictionaryShard.ABSENT) {
        long slot = shard.slots.getAddress(index);
        lines[lineCount++] = slot;
        lines[lineCount++] = slot + KeySlots.SLOT_BYTES - 1;
      }
    }
    loadedSum += NativeBytes.loadAddresses(lines, lineCount);
  }

  /** Returns the id of a vertex, or {@link VertexDictionary#NO_VERTEX}. */
  public int findVertex(int position) {
    int index =
        dictionary.shards[shards[position]].findIndex(hashes[position], getStoredId(position));
    return index == DictionaryShard.ABSENT
        ? NO_VERTEX
        : dictionary.getVertex(shards[position], index);
  }

  /** Adds a reference to a vertex, and returns its id. */
  public int acquireVertex(int position) {
    DictionaryShard shard = dictionary.shards[shards[position]];
    int index = shard.acquireIndex(hashes[position], getStoredId(position));
    dictionary.checkIdSupply(shard);
    return dictionary.getVertex(shards[position], index);
  }

  /** Zeroes the copies of ids that this batch holds. */
  public void clearBuffers() {
    Arrays.fill(clear().storedIds.array(), (byte) 0);
  }

  private Slice getStoredId(int position) {
    int start = getStartOffset(position);
    return storedId.wrap(storedIds.array(), start, endOffsets[position] - start);
  }

  private int getStartOffset(int position) {
    return position == 0 ? 0 : endOffsets[position - 1];
  }

  private void writeLabel(Slice label, boolean internsLabel) {
    int symbol = dictionary.labels.findSymbol(label);
    if (symbol == LabelTable.INLINE_SYMBOL && internsLabel) {
      symbol = dictionary.labels.internLabel(label);
    }
    storedIds.writeByte(symbol);
    if (symbol == LabelTable.INLINE_SYMBOL) {
      label.writeDelimited(storedIds);
    }
  }

  private void finishId(int shard) {
    int paddedEnd = getStartOffset(count) + KeySlots.INLINE_BYTES;
    int end = storedIds.reserve(KeySlots.SLOT_BYTES);
    for (int offset = end; offset < paddedEnd; offset += Long.BYTES) {
      ShortRanges.setLong(storedIds.array(), offset, 0);
    }
    storedIds.truncate(Math.max(end, paddedEnd));
    if (count == shards.length) {
      endOffsets = Arrays.copyOf(endOffsets, 2 * count);
      shards = Arrays.copyOf(shards, 2 * count);
      hashes = Arrays.copyOf(hashes, 2 * count);
      lines = new long[4 * count];
    }
    endOffsets[count] = storedIds.size();
    shards[count] = shard;
    hashes[count] = getStoredId(count).hashCode();
    count++;
  }
}
