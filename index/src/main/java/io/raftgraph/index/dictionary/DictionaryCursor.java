package io.raftgraph.index.dictionary;

import static io.raftgraph.index.dictionary.VertexDictionary.NO_VERTEX;

import io.raftgraph.graph.store.KeyCodec;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.graph.store.VertexIds;
import io.raftgraph.index.memory.NativeBytes;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import org.agrona.UnsafeApi;

/**
 * One thread's access to a {@link VertexDictionary}. Methods that take an encoded id or a hash, and
 * {@link #releaseVertex}, need an entered guard of the dictionary's scope. A returned slice is
 * valid until the next call.
 *
 * <pre>
 * stored id = label symbol:u8, delimited label if it has no symbol, key as in {@link KeyCodec}
 * </pre>
 */
public final class DictionaryCursor {
  /** {@link KeyCodec} reads whole words after the end of a key. */
  private static final int READ_PADDING_BYTES = 2 * Long.BYTES;

  private static final int PREFETCHED_KEY_COUNT = 64;

  private final VertexDictionary dictionary;
  private final WireWriter storedId = new WireWriter();
  private final WireWriter keyBuffer = new WireWriter();
  private final WireWriter idBuffer = new WireWriter();

  /** By shard: the slot pages when this cursor last needed more. Pages never move. */
  private final long[][] slotPages;

  private final long[] lines = new long[2 * PREFETCHED_KEY_COUNT];
  private final Slice label = new Slice();
  private final Slice key = new Slice();
  private final Slice id = new Slice();

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int loadedSum;

  public DictionaryCursor(VertexDictionary dictionary) {
    this.dictionary = dictionary;
    slotPages = new long[dictionary.shards.length][0];
  }

  public static long hashVertex(Slice encodedId) {
    return ShardRouting.hashVertex(encodedId.array(), encodedId.offset(), encodedId.length());
  }

  /** Returns the id of the vertex, or {@link VertexDictionary#NO_VERTEX}. */
  public int findVertex(Slice encodedId, long hash) {
    int shard = getShard(hash);
    encodeStoredId(encodedId, false);
    int index = dictionary.shards[shard].findIndex((int) hash, storedId);
    return index == DictionaryShard.ABSENT ? NO_VERTEX : dictionary.getVertex(shard, index);
  }

  /** Adds a reference to the vertex, and returns its id. */
  public int acquireVertex(Slice encodedId, long hash) {
    int shard = getShard(hash);
    encodeStoredId(encodedId, true);
    int index = dictionary.shards[shard].acquireIndex((int) hash, storedId);
    dictionary.checkIdSupply(dictionary.shards[shard]);
    return dictionary.getVertex(shard, index);
  }

  /** Removes a reference that no reader can use any more. */
  public void releaseVertex(int vertex) {
    DictionaryShard shard = dictionary.shards[dictionary.getShard(vertex)];
    if (shard.releaseIndex(dictionary.getIndex(vertex))) {
      shard.removeIfUnused(dictionary.getIndex(vertex), (int) hashVertex(getEncodedId(vertex)));
    }
  }

  /** Loads the table entries of {@code count} hashes, and then their slots. */
  public void prefetchLookups(long[] hashes, int count) {
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum += dictionary.shards[getShard(hashes[index])].loadHomeEntry((int) hashes[index]);
    }
    loadedSum += sum;
    for (int index = 0; index < count; index++) {
      int vertex = guessVertex(hashes[index]);
      if (vertex != NO_VERTEX) {
        prefetchKey(vertex);
      }
    }
  }

  /** Returns what {@link #findVertex} probably returns, without reading the vertex's slot. */
  private int guessVertex(long hash) {
    int index = dictionary.shards[getShard(hash)].guessIndex((int) hash);
    return index == DictionaryShard.ABSENT
        ? NO_VERTEX
        : dictionary.getVertex(getShard(hash), index);
  }

  public void prefetchKey(int vertex) {
    long slot = getSlotAddress(vertex);
    loadedSum += UnsafeApi.getByte(slot) + UnsafeApi.getByte(slot + KeySlots.SLOT_BYTES - 1);
  }

  /** Loads the slots of {@code vertices}, in parallel. Skips negative ids. */
  public void prefetchKeys(int[] vertices, int start, int end) {
    for (int position = start; position < end; ) {
      int count = 0;
      for (; position < end && count < lines.length; position++) {
        if (vertices[position] >= 0) {
          long slot = getSlotAddress(vertices[position]);
          lines[count++] = slot;
          lines[count++] = slot + KeySlots.SLOT_BYTES - 1;
        }
      }
      loadedSum += NativeBytes.loadAddresses(lines, count);
    }
  }

  public Slice getLabel(int vertex) {
    readStoredId(vertex);
    return decodeLabel();
  }

  public Slice getKey(int vertex) {
    readStoredId(vertex);
    return decodeKey();
  }

  /** Appends the encoded {@code VertexId}. */
  public void writeEncodedId(int vertex, WireWriter output) {
    readStoredId(vertex);
    if (getSymbol() == LabelTable.INLINE_SYMBOL) {
      VertexIds.write(decodeLabel(), decodeKey(), output);
      return;
    }
    Slice field = dictionary.labels.getEntry(getSymbol()).field();
    int offset = output.reserve(field.length() + READ_PADDING_BYTES);
    output.truncate(
        ShortRanges.appendRange(field.array(), 0, field.length(), output.array(), offset));
    KeyCodec.writeKeyField(storedId.array(), 1, VertexId.KEY_FIELD_NUMBER, output);
  }

  public Slice getEncodedId(int vertex) {
    writeEncodedId(vertex, idBuffer.clear());
    return id.wrap(idBuffer);
  }

  /** Appends the key in the form of {@link KeyCodec}, and returns the label. */
  public Slice writeStoredKey(int vertex, WireWriter output) {
    readStoredId(vertex);
    int offset = getKeyOffset();
    output.writeRaw(storedId.array(), offset, KeyCodec.skipKey(storedId.array(), offset) - offset);
    return decodeLabel();
  }

  /** Zeroes the copies of ids that this cursor holds. */
  public void clearBuffers() {
    for (WireWriter buffer : new WireWriter[] {storedId, keyBuffer, idBuffer}) {
      Arrays.fill(buffer.array(), (byte) 0);
    }
    label.wrap(storedId.clear());
    key.wrap(storedId);
  }

  private int getShard(long hash) {
    return ShardRouting.getShard(hash, dictionary.shards.length);
  }

  private long getSlotAddress(int vertex) {
    int shard = dictionary.getShard(vertex);
    int index = dictionary.getIndex(vertex);
    long[] pages = slotPages[shard];
    if (!KeySlots.containsIndex(pages, index)) {
      pages = dictionary.shards[shard].slots.pages.getPages();
      slotPages[shard] = pages;
    }
    return KeySlots.getAddress(pages, index);
  }

  private void encodeStoredId(Slice encodedId, boolean internsLabel) {
    int symbol = dictionary.labels.findSymbol(VertexIds.getLabel(encodedId, label));
    if (symbol == LabelTable.INLINE_SYMBOL && internsLabel) {
      symbol = dictionary.labels.internLabel(label);
    }
    storedId.clear().writeByte(symbol);
    if (symbol == LabelTable.INLINE_SYMBOL) {
      label.writeDelimited(storedId);
    }
    KeyCodec.encodeKey(VertexIds.getKey(encodedId, key), storedId);
    int size = storedId.size();
    if (size < KeySlots.INLINE_BYTES) {
      storedId.reserve(KeySlots.SLOT_BYTES);
      for (int offset = size; offset < KeySlots.INLINE_BYTES; offset += Long.BYTES) {
        ShortRanges.setLong(storedId.array(), offset, 0);
      }
      storedId.truncate(KeySlots.INLINE_BYTES);
    }
  }

  private void readStoredId(int vertex) {
    KeySlots.readStoredId(getSlotAddress(vertex), storedId);
    storedId.reserve(READ_PADDING_BYTES);
  }

  private int getSymbol() {
    return Byte.toUnsignedInt(storedId.array()[0]);
  }

  private int getKeyOffset() {
    return getSymbol() == LabelTable.INLINE_SYMBOL ? Varints.skipDelimited(storedId.array(), 1) : 1;
  }

  private Slice decodeLabel() {
    return getSymbol() == LabelTable.INLINE_SYMBOL
        ? Varints.wrapDelimited(storedId.array(), 1, label)
        : label.wrap(dictionary.labels.getEntry(getSymbol()).label());
  }

  private Slice decodeKey() {
    return KeyCodec.decodeKey(storedId.array(), getKeyOffset(), keyBuffer, key);
  }
}
