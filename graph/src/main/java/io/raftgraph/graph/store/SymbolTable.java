package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * An append-only dictionary of short byte strings. A symbol is a varint: {@code 2 * id}, or {@code
 * 2 * length + 1} followed by the bytes of a string that the table did not admit.
 *
 * <p>Ids are assigned in log order and survive checkpoints, so they are equal on all replicas. A
 * string that was refused once is refused forever, so each stored string has exactly one symbol.
 */
final class SymbolTable {
  static final int ABSENT = -1;
  static final int MAX_ENTRY_COUNT = 4096;
  private static final int MAX_ENTRY_BYTES = 128;

  private final List<Slice> entries = new ArrayList<>();

  /** A linear-probing table of ids plus 1, at most a quarter full. */
  private short[] slots = new short[32];

  static SymbolTable readFrom(WireReader input) {
    SymbolTable table = new SymbolTable();
    int entryCount = input.readVarint32();
    for (int id = 0; id < entryCount; id++) {
      if (table.intern(Slice.of(input.readBytes())) != id) {
        throw new MalformedDataException("symbol " + id + " is a duplicate or exceeds a limit");
      }
    }
    return table;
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
      return result.wrap(entries.get(value));
    }
    int start = Objects.checkFromIndexSize(Varints.skip(array, offset), value, array.length);
    return result.wrap(array, start, value);
  }

  Slice getEntry(int id) {
    return entries.get(id);
  }

  int findId(Slice text) {
    return slots[findSlot(text)] - 1;
  }

  /** Returns the id of {@code text}, adding it if the limits allow, or else {@link #ABSENT}. */
  int intern(Slice text) {
    int id = findId(text);
    if (id == ABSENT && entries.size() < MAX_ENTRY_COUNT && text.length() <= MAX_ENTRY_BYTES) {
      id = entries.size();
      // The padding lets ShortRanges read whole words.
      byte[] padded = Arrays.copyOf(text.toByteArray(), text.length() + ShortRanges.MAX_BYTES);
      entries.add(new Slice().wrap(padded, 0, text.length()));
      indexLastEntry();
    }
    return id;
  }

  SymbolTable copy() {
    SymbolTable copy = new SymbolTable();
    copy.entries.addAll(entries);
    copy.slots = slots.clone();
    return copy;
  }

  void writeTo(WireWriter output) {
    output.writeVarint(entries.size());
    entries.forEach(entry -> entry.writeDelimited(output));
  }

  private void indexLastEntry() {
    int firstId = entries.size() - 1;
    if (4 * entries.size() > slots.length) {
      slots = new short[2 * slots.length];
      firstId = 0;
    }
    for (int id = firstId; id < entries.size(); id++) {
      slots[findSlot(entries.get(id))] = (short) (id + 1);
    }
  }

  private int findSlot(Slice text) {
    int mask = slots.length - 1;
    int slot = text.hashCode() & mask;
    while (slots[slot] != 0 && !entries.get(slots[slot] - 1).equals(text)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
