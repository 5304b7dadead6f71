package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private final Map<Slice, Integer> ids = new HashMap<>();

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
    int end = Varints.skip(array, offset);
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

  int findId(Slice text) {
    return ids.getOrDefault(text, ABSENT);
  }

  /** Returns the id of {@code text}, adding it if the limits allow, or else {@link #ABSENT}. */
  int intern(Slice text) {
    int id = findId(text);
    if (id == ABSENT && entries.size() < MAX_ENTRY_COUNT && text.length() <= MAX_ENTRY_BYTES) {
      id = entries.size();
      Slice entry = text.copy();
      entries.add(entry);
      ids.put(entry, id);
    }
    return id;
  }

  SymbolTable copy() {
    SymbolTable copy = new SymbolTable();
    copy.entries.addAll(entries);
    copy.ids.putAll(ids);
    return copy;
  }

  void writeTo(WireWriter output) {
    output.writeVarint(entries.size());
    entries.forEach(entry -> entry.writeDelimited(output));
  }
}
