package io.raftgraph.graph.store;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import org.agrona.UnsafeApi;

/**
 * A flyweight over one stored edge half, which has the same bytes in a delta and in a snapshot:
 *
 * <pre>
 * record   = length, zigzag timestamp, identity, version, stored properties
 * identity = neighbor label symbol, neighbor key, edge key; see {@link KeyCodec}
 * </pre>
 *
 * A <em>position</em> is a record that ends after its identity. It serves as a search key and as a
 * tombstone. A position without an identity precedes all records with its timestamp.
 */
final class EdgeRecord {
  byte[] array = new byte[0];
  int start;
  int identityOffset;
  int end;
  long timestampMs;

  /** Views the record at {@code offset}. */
  @SuppressWarnings("ReferenceEquality")
  EdgeRecord wrap(byte[] array, int offset) {
    if (this.array != array) {
      this.array = array;
    }
    moveTo(offset);
    return this;
  }

  /** Views the record at {@code offset} of the current array. */
  void moveTo(int offset) {
    start = offset;
    long word = Varints.readWord(array, offset);
    if (hasShortHead(word)) {
      end = offset + 1 + (byte) word;
      timestampMs = decodeTimestamp(word);
      identityOffset = offset + 1 + Varints.getLength(word >>> Byte.SIZE);
    } else {
      decodeLongHead(offset);
    }
  }

  /**
   * Returns whether the first {@code word} of a record holds a one-byte length and the timestamp.
   */
  static boolean hasShortHead(long word) {
    return (byte) word >= 0 && (~word & Varints.CONTINUATION_BITS) >>> Byte.SIZE != 0;
  }

  /** Requires {@link #hasShortHead}. */
  static long decodeTimestamp(long word) {
    return CodedInputStream.decodeZigZag64(Varints.decodeWord(word >>> Byte.SIZE));
  }

  /** Appends an identity. {@code label} views the label of {@code neighbor}, and is overwritten. */
  static void writeIdentity(
      int labelId, Slice label, Slice neighbor, Slice key, WireWriter output) {
    SymbolTable.writeSymbol(labelId, label, output);
    KeyCodec.encodeKey(VertexIds.getKey(neighbor, label), output);
    KeyCodec.encodeKey(key, output);
  }

  private void decodeLongHead(int offset) {
    byte[] bytes = array;
    end = Varints.skipDelimited(bytes, offset);
    int timestampOffset = bytes[offset] >= 0 ? offset + 1 : Varints.skip(bytes, offset);
    timestampMs = CodedInputStream.decodeZigZag64(Varints.readLong(bytes, timestampOffset));
    identityOffset = Varints.skip(bytes, timestampOffset);
  }

  /** Starts a record, and returns the argument for {@link WireWriter#endDelimited}. */
  static int beginRecord(long timestampMs, WireWriter output) {
    int bodyOffset = output.beginDelimited();
    Varints.writeLong(output, CodedOutputStream.encodeZigZag64(timestampMs));
    return bodyOffset;
  }

  int length() {
    return end - start;
  }

  int neighborKeyOffset() {
    return SymbolTable.skipSymbol(array, identityOffset);
  }

  int keyOffset() {
    return KeyCodec.skipKey(array, neighborKeyOffset());
  }

  int versionOffset() {
    return KeyCodec.skipKey(array, keyOffset());
  }

  int propertiesOffset() {
    return Varints.skip(array, versionOffset());
  }

  long hashIdentity() {
    return Slice.hash64(array, identityOffset, versionOffset() - identityOffset);
  }

  /** No identity is a prefix of another, so this record's identity need not be parsed. */
  boolean hasIdentityOf(EdgeRecord position) {
    int identityEnd = identityOffset + position.end - position.identityOffset;
    if (identityEnd > end) {
      return false;
    }
    // Identities of one list differ most often in the end of the last key.
    if (identityEnd - identityOffset >= Integer.BYTES
        && ShortRanges.getInt(array, identityEnd - Integer.BYTES)
            != ShortRanges.getInt(position.array, position.end - Integer.BYTES)) {
      return false;
    }
    return Arrays.equals(
        array, identityOffset, identityEnd, position.array, position.identityOffset, position.end);
  }

  /** Returns a copy that holds only what {@link #compare} reads. */
  EdgeRecord copySortKey() {
    EdgeRecord copy = new EdgeRecord();
    copy.array = Arrays.copyOfRange(array, identityOffset, versionOffset());
    copy.end = copy.array.length;
    copy.timestampMs = timestampMs;
    return copy;
  }

  /** Like {@link #copySortKey} of {@code source}, into this record's own array. */
  void setSortKey(EdgeRecord source) {
    end = source.versionOffset() - source.identityOffset;
    if (end > array.length) {
      array = new byte[2 * end];
    }
    System.arraycopy(source.array, source.identityOffset, array, 0, end);
    timestampMs = source.timestampMs;
  }

  /** Like {@link #setSortKey}, for an identity that is a string of {@link OffHeapArena}. */
  void loadSortKey(long newTimestampMs, long identity) {
    end = UnsafeApi.getInt(identity);
    if (end > array.length) {
      array = new byte[2 * end];
    }
    OffHeapArena.copyToHeap(identity + Integer.BYTES, array, end);
    timestampMs = newTimestampMs;
  }

  /** Orders by descending timestamp, then neighbor label, neighbor key and edge key. */
  int compare(EdgeRecord other, SymbolTable labels) {
    return timestampMs != other.timestampMs
        ? Long.compare(other.timestampMs, timestampMs)
        : compareIdentity(other, labels);
  }

  private int compareIdentity(EdgeRecord other, SymbolTable labels) {
    if (identityOffset == end || other.identityOffset == other.end) {
      return Boolean.compare(identityOffset != end, other.identityOffset != other.end);
    }
    if (SymbolTable.isInline(array, identityOffset)
        || Varints.readInt(array, identityOffset)
            != Varints.readInt(other.array, other.identityOffset)) {
      Slice label = labels.resolveSymbol(array, identityOffset, new Slice());
      int order =
          label.compareTo(labels.resolveSymbol(other.array, other.identityOffset, new Slice()));
      if (order != 0) {
        return order;
      }
    }
    int order =
        KeyCodec.compareKeys(array, neighborKeyOffset(), other.array, other.neighborKeyOffset());
    return order != 0
        ? order
        : KeyCodec.compareKeys(array, keyOffset(), other.array, other.keyOffset());
  }
}
