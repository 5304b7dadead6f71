package io.raftgraph.index.list;

import static io.raftgraph.index.list.ListFormat.ENTRY_BYTES;

import io.raftgraph.index.memory.ObjectArena;
import io.raftgraph.index.memory.References;
import java.util.Arrays;
import org.agrona.UnsafeApi;

/** Entries of inner nodes of one level, on the heap. Reusable. */
final class NodeBuffer {
  private static final int ENTRY_WORDS = ENTRY_BYTES / Long.BYTES;

  private long[] words = new long[0];
  private int entryCount;

  void clear() {
    entryCount = 0;
  }

  int getEntryCount() {
    return entryCount;
  }

  long getChild(int index) {
    return words[ENTRY_WORDS * index];
  }

  int getEdgeCount(int index) {
    return (int) words[ENTRY_WORDS * index + 2];
  }

  void addEntry(long child, long newestTimestampMs, int edgeCount) {
    int offset = reserveEntries(1);
    words[offset] = child;
    words[offset + 1] = newestTimestampMs;
    words[offset + 2] = edgeCount;
  }

  /** Appends the stored entries from {@code start} to before {@code end} of {@code node}. */
  void copyEntries(long node, int start, int end) {
    int offset = reserveEntries(end - start);
    long address = References.getAddress(node) + (long) start * ENTRY_BYTES;
    for (int index = 0; index < (end - start) * ENTRY_WORDS; index++) {
      words[offset + index] = UnsafeApi.getLong(address + (long) index * Long.BYTES);
    }
  }

  void removeLastEntries(int count) {
    entryCount -= count;
  }

  /** Stores a node with the entries from {@code start} to before {@code end} in {@code parent}. */
  void storeNode(int start, int end, ObjectArena arena, NodeBuffer parent) {
    long node = arena.allocateObject((end - start) * ENTRY_BYTES);
    long address = References.getAddress(node);
    for (int index = ENTRY_WORDS * start; index < ENTRY_WORDS * end; index++) {
      UnsafeApi.putLong(address, words[index]);
      address += Long.BYTES;
    }
    int edgeCount = 0;
    for (int index = start; index < end; index++) {
      edgeCount = Math.addExact(edgeCount, getEdgeCount(index));
    }
    parent.addEntry(node, words[ENTRY_WORDS * start + 1], edgeCount);
  }

  private int reserveEntries(int count) {
    int offset = ENTRY_WORDS * entryCount;
    entryCount += count;
    if (words.length < ENTRY_WORDS * entryCount) {
      words = Arrays.copyOf(words, 2 * ENTRY_WORDS * entryCount);
    }
    return offset;
  }
}
