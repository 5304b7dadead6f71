package io.raftgraph.index.dictionary;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.CodedOutputStream;
import io.raftgraph.graph.store.KeyCodec;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.index.result.CompactWriter;
import io.raftgraph.index.result.PackedKeys;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import org.agrona.UnsafeApi;

/**
 * Reads the labels and keys of a {@link VertexDictionary} for one thread. A returned slice is valid
 * until the next call.
 *
 * <pre>
 * stored id = label symbol:u8, delimited label if it has no symbol, key as in {@link KeyCodec}
 * </pre>
 */
public final class DictionaryCursor {
  public static final int NO_HEADER_CODE = -1;

  /** {@link KeyCodec} reads whole words after the end of a key. */
  private static final int READ_PADDING_BYTES = 2 * Long.BYTES;

  private static final int PREFETCHED_KEY_COUNT = 64;

  private final VertexDictionary dictionary;
  private final WireWriter storedId = new WireWriter(KeySlots.SLOT_BYTES + READ_PADDING_BYTES);
  private final WireWriter keyBuffer = new WireWriter();
  private final WireWriter idBuffer = new WireWriter();

  private final int shardBits;

  /** By the number of a slot page followed by the bits of its shard: its address, or 0. */
  private long[] pageAddresses = {};

  private final long[] slots = new long[PREFETCHED_KEY_COUNT];
  private final Slice label = new Slice();
  private final Slice key = new Slice();
  private final Slice id = new Slice();

  /** By symbol: the size of the label's field, or 0 if this cursor has not seen it. */
  private final int[] labelFieldSizes = new int[1 << Byte.SIZE];

  // Of the current id.
  private int keyLength;
  private int headerLength;
  private int headerCode;

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int loadedSum;

  public DictionaryCursor(VertexDictionary dictionary) {
    this.dictionary = dictionary;
    shardBits = dictionary.getShardBits();
  }

  /** Removes a reference that no reader can use any more. Needs an entered guard. */
  public void releaseVertex(int vertex) {
    DictionaryShard shard = dictionary.shards[dictionary.getShard(vertex)];
    if (shard.releaseIndex(dictionary.getIndex(vertex))) {
      KeySlots.readStoredId(getSlotAddress(vertex), storedId);
      shard.removeIfUnused(dictionary.getIndex(vertex), id.wrap(storedId).hashCode());
    }
  }

  /** Adds {@code count} references to a vertex to which the caller holds one. */
  public void addReferences(int vertex, int count) {
    UnsafeApi.getAndAddInt(null, getSlotAddress(vertex) + KeySlots.INLINE_BYTES, count);
  }

  public void prefetchKey(int vertex) {
    long slot = getSlotAddress(vertex);
    loadedSum += UnsafeApi.getByte(slot) + UnsafeApi.getByte(slot + KeySlots.SLOT_BYTES - 1);
  }

  /** Loads the slots of {@code vertices}, in parallel. Skips negative ids. */
  public void prefetchKeys(int[] vertices, int start, int end) {
    for (int position = start; position < end; position += slots.length) {
      loadSlots(vertices, position, Math.min(end - position, slots.length), slots);
    }
  }

  /**
   * Stores the addresses of {@code count} stored ids from {@code start} on, or 0 for a negative id,
   * and loads them in parallel. A long id is elsewhere, and its slot has no valid symbol.
   */
  public void loadSlots(int[] vertices, int start, int count, long[] addresses) {
    int sum = 0;
    for (int item = 0; item < count; item++) {
      int vertex = vertices[start + item];
      addresses[item] = vertex < 0 ? 0 : getSlotAddress(vertex);
    }
    for (int item = 0; item < count; item++) {
      long slot = addresses[item];
      if (slot != 0) {
        sum += UnsafeApi.getByte(slot) + UnsafeApi.getByte(slot + KeySlots.INLINE_BYTES - 1);
      }
    }
    loadedSum += sum;
  }

  /** Returns the size of a label's field, or 0 unless {@link #moveTo} has seen that symbol. */
  public int findLabelFieldSize(int symbol) {
    return labelFieldSizes[symbol];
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
    moveTo(vertex);
    writeHeader(output);
    KeyCodec.writeKey(storedId.array(), getKeyOffset(), output);
  }

  /**
   * Makes {@code vertex} the current id until another method takes a vertex, and returns the size
   * of its encoded {@code VertexId}. That is a header, followed by the text of the key.
   */
  @CanIgnoreReturnValue
  public int moveTo(int vertex) {
    readStoredId(vertex);
    int symbol = getSymbol();
    int labelFieldSize = labelFieldSizes[symbol];
    keyLength = KeyCodec.getLength(storedId.array(), getKeyOffset());
    headerCode =
        symbol == LabelTable.INLINE_SYMBOL ? NO_HEADER_CODE : keyLength << Byte.SIZE | symbol;
    headerLength =
        (labelFieldSize != 0 ? labelFieldSize : computeLabelFieldSize(symbol))
            + 1
            + CodedOutputStream.computeUInt32SizeNoTag(keyLength);
    return headerLength + keyLength;
  }

  public int getKeyLength() {
    return keyLength;
  }

  public int getHeaderLength() {
    return headerLength;
  }

  /** Returns a number that determines the current header, or {@link #NO_HEADER_CODE}. */
  public int getHeaderCode() {
    return headerCode;
  }

  public void writeHeader(WireWriter output) {
    decodeLabel().writeField(output, VertexId.LABEL_FIELD_NUMBER);
    Varints.writeTaggedLong(output, Varints.getDelimitedTag(VertexId.KEY_FIELD_NUMBER), keyLength);
  }

  public void writeKey(CompactWriter output) {
    output.writeKey(storedId.array(), getKeyOffset());
  }

  public void writeRecordKey(WireWriter record) {
    PackedKeys.writeRecordKey(storedId.array(), getKeyOffset(), record);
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

  private long getSlotAddress(int vertex) {
    int shard = vertex & ((1 << shardBits) - 1);
    int index = vertex >>> shardBits;
    int page = index / KeySlots.SLOTS_PER_PAGE;
    int item = page << shardBits | shard;
    long[] addresses = pageAddresses;
    long address = item < addresses.length ? addresses[item] : 0;
    return (address != 0 ? address : findPage(shard, page))
        + (long) (index - page * KeySlots.SLOTS_PER_PAGE) * KeySlots.SLOT_BYTES;
  }

  /** Pages never move. */
  private long findPage(int shard, int page) {
    if (page << shardBits >= pageAddresses.length) {
      pageAddresses = Arrays.copyOf(pageAddresses, (page + page / 4 + 1) << shardBits);
    }
    long address = dictionary.shards[shard].slots.pages.getPages()[page];
    pageAddresses[page << shardBits | shard] = address;
    return address;
  }

  /** Leaves the size of {@link #storedId} undefined. */
  private void readStoredId(int vertex) {
    long slot = getSlotAddress(vertex);
    if (!KeySlots.tryCopyInlineId(slot, storedId.array())) {
      KeySlots.readStoredId(slot, storedId);
      storedId.reserve(READ_PADDING_BYTES);
    }
  }

  private int computeLabelFieldSize(int symbol) {
    int length = decodeLabel().length();
    int size = 1 + CodedOutputStream.computeUInt32SizeNoTag(length) + length;
    if (symbol != LabelTable.INLINE_SYMBOL) {
      labelFieldSizes[symbol] = size;
    }
    return size;
  }

  public int getSymbol() {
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
