package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;

/**
 * An append-only dictionary of short byte strings. A symbol is a varint: {@code 2 * id}, or {@code
 * 2 * length + 1} followed by the bytes of a string that the table did not admit.
 *
 * <p>Ids are assigned in log order and survive checkpoints, so they are equal on all replicas. A
 * string that was refused once is refused forever, so each stored string has exactly one symbol,
 * unless its id is retired. A retired id can be read, but no look-up returns it and it is never
 * reused. Only property names are retired, because labels are compared by their ids.
 */
final class SymbolTable {
  static final int ABSENT = -1;
  static final int MAX_ENTRY_COUNT = 4096;
  private static final int MAX_ENTRY_BYTES = 128;

  /** Added to the encoded length of a retired entry. */
  private static final int RETIRED_FLAG = 256;

  private static final int MAX_REUSED_SLOT_COUNT = 128;

  /** The concatenated entries, and padding that lets {@link ShortRanges} read whole words. */
  private byte[] entryBytes = new byte[ShortRanges.MAX_BYTES];

  /** The offset of each entry, and of the end of the last. */
  private int[] entryOffsets = new int[2];

  private int entryCount;
  private final BitSet retiredIds = new BitSet();

  /** A linear-probing table of ids plus 1, at most a quarter full. */
  private short[] slots = new short[32];

  static SymbolTable readFrom(WireReader input) {
    SymbolTable table = new SymbolTable();
    table.replaceEntries(input);
    return table;
  }

  /** Reads the output of {@link #writeTo} into the memory of this table. */
  void replaceEntries(WireReader input) {
    entryCount = 0;
    retiredIds.clear();
    if (slots.length > MAX_REUSED_SLOT_COUNT) {
      slots = new short[MAX_REUSED_SLOT_COUNT];
    }
    Arrays.fill(slots, (short) 0);
    int count = input.readVarint32();
    for (int id = 0; id < count; id++) {
      int length = input.readVarint32();
      if (length >= RETIRED_FLAG
          && length <= RETIRED_FLAG + MAX_ENTRY_BYTES
          && id < MAX_ENTRY_COUNT) {
        retiredIds.set(id);
        addEntry(input.array(), input.skip(length - RETIRED_FLAG), length - RETIRED_FLAG);
      } else if (intern(input.array(), input.skip(length), length) != id) {
        throw new MalformedDataException("symbol " + id + " is a duplicate or exceeds a limit");
      }
    }
  }

  static void writeSymbol(int id, Slice text, WireWriter output) {
    if (id == ABSENT) {
      text.writeTo(output.writeVarint(2L * text.length() + 1));
    } else {
      output.writeVarint(2L * id);
    }
  }

  static boolean isInline(byte[] array, int offset) {
    return (array[offset] & 1) != 0;
  }

  /** Returns the offset after the symbol at {@code offset}. */
  static int skipSymbol(byte[] array, int offset) {
    int end = array[offset] >= 0 ? offset + 1 : Varints.skip(array, offset);
    return isInline(array, offset) ? end + (Varints.readInt(array, offset) >>> 1) : end;
  }

  /** Points {@code result} at the string of the symbol at {@code offset}, and returns it. */
  Slice resolveSymbol(byte[] array, int offset, Slice result) {
    int value = Varints.readInt(array, offset) >>> 1;
    if (!isInline(array, offset)) {
      return getEntry(Objects.checkIndex(value, entryCount), result);
    }
    int start = Objects.checkFromIndexSize(Varints.skip(array, offset), value, array.length);
    return result.wrap(array, start, value);
  }

  int getEntryCount() {
    return entryCount;
  }

  byte[] getEntryBytes() {
    return entryBytes;
  }

  /**
   * Returns the offset in {@link #getEntryBytes} at which entry {@code id} starts and the previous
   * one ends.
   */
  int getEntryOffset(int id) {
    return entryOffsets[id];
  }

  int findId(Slice text) {
    return slots[findSlot(text.array(), text.offset(), text.length())] - 1;
  }

  /** Returns the id of {@code text}, adding it if the limits allow, or else {@link #ABSENT}. */
  int intern(Slice text) {
    return intern(text.array(), text.offset(), text.length());
  }

  int intern(byte[] array, int offset, int length) {
    int id = slots[findSlot(array, offset, length)] - 1;
    return id == ABSENT && entryCount < MAX_ENTRY_COUNT && length <= MAX_ENTRY_BYTES
        ? addEntry(array, offset, length)
        : id;
  }

  /** Returns whether each entry of {@code other} has the same id here. */
  boolean startsWith(SymbolTable other) {
    int byteCount = other.entryOffsets[other.entryCount];
    return other.entryCount <= entryCount
        && Arrays.equals(
            entryOffsets, 0, other.entryCount + 1, other.entryOffsets, 0, other.entryCount + 1)
        && Arrays.equals(entryBytes, 0, byteCount, other.entryBytes, 0, byteCount);
  }

  boolean hasEqualRetiredIds(SymbolTable other) {
    return retiredIds.equals(other.retiredIds);
  }

  boolean isRetired(int id) {
    return retiredIds.get(id);
  }

  void retireIds(BitSet ids) {
    retiredIds.or(ids.get(0, entryCount));
    Arrays.fill(slots, (short) 0);
    indexEntries(0);
  }

  /** Returns a copy in which the entries of {@code clearedIds}, which are retired, are empty. */
  SymbolTable copyWithout(BitSet clearedIds) {
    SymbolTable copy = new SymbolTable();
    copy.retiredIds.or(retiredIds);
    for (int id = 0; id < entryCount; id++) {
      copy.addEntry(entryBytes, entryOffsets[id], clearedIds.get(id) ? 0 : getEntryLength(id));
    }
    return copy;
  }

  SymbolTable copy() {
    SymbolTable copy = new SymbolTable();
    copy.entryBytes = entryBytes.clone();
    copy.entryOffsets = entryOffsets.clone();
    copy.entryCount = entryCount;
    copy.retiredIds.or(retiredIds);
    copy.slots = slots.clone();
    return copy;
  }

  void writeTo(WireWriter output) {
    output.writeVarint(entryCount);
    for (int id = 0; id < entryCount; id++) {
      output.writeVarint(getEntryLength(id) + (isRetired(id) ? RETIRED_FLAG : 0L));
      getEntry(id, new Slice()).writeTo(output);
    }
  }

  Slice getEntry(int id, Slice result) {
    return result.wrap(entryBytes, entryOffsets[id], getEntryLength(id));
  }

  int getEntryLength(int id) {
    return entryOffsets[id + 1] - entryOffsets[id];
  }

  private int addEntry(byte[] array, int offset, int length) {
    int end = entryOffsets[entryCount] + length;
    if (end + ShortRanges.MAX_BYTES > entryBytes.length) {
      entryBytes = Arrays.copyOf(entryBytes, 2 * end + ShortRanges.MAX_BYTES);
    }
    if (entryCount + 1 == entryOffsets.length) {
      entryOffsets = Arrays.copyOf(entryOffsets, 2 * entryOffsets.length);
    }
    System.arraycopy(array, offset, entryBytes, end - length, length);
    int firstUnindexedId = entryCount++;
    entryOffsets[entryCount] = end;
    if (4 * entryCount > slots.length) {
      slots = new short[2 * slots.length];
      firstUnindexedId = 0;
    }
    indexEntries(firstUnindexedId);
    return entryCount - 1;
  }

  private void indexEntries(int firstId) {
    for (int id = firstId; id < entryCount; id++) {
      if (!isRetired(id)) {
        slots[findSlot(entryBytes, entryOffsets[id], getEntryLength(id))] = (short) (id + 1);
      }
    }
  }

  private int findSlot(byte[] array, int offset, int length) {
    int mask = slots.length - 1;
    for (int slot = ShortRanges.hashRange(array, offset, length) & mask;
        ;
        slot = (slot + 1) & mask) {
      int id = slots[slot] - 1;
      if (id == ABSENT
          || (getEntryLength(id) == length
              && ShortRanges.areEqual(entryBytes, entryOffsets[id], array, offset, length))) {
        return slot;
      }
    }
  }
}
