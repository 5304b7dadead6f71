package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;

import java.util.ArrayList;
import java.util.List;
import org.agrona.UnsafeApi;

/**
 * Loads the beginning of several edge lists into the processor's cache.
 *
 * <p>Opening a list is a chain of three dependent cache misses per layer: hash slot, header,
 * records. Java has no prefetch instruction, so this class follows the chains of all lists
 * together, one link at a time, and reads each link's addresses in a tight loop whose misses
 * overlap. Reusable; not thread-safe.
 */
public final class EdgePrefetcher {
  /** The records of this many lists fit the first-level cache. */
  public static final int MAX_LIST_COUNT = 32;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int HEADER_BYTES = 128;

  /** About as much as a cursor copies first. */
  private static final int MAX_RECORD_BYTES = 1408;

  private static final class Entry {
    final ListId list = new ListId();
    GraphView view = Snapshot.EMPTY;
  }

  private final List<Entry> entries = new ArrayList<>();
  private final VertexHeader header = new VertexHeader();
  private final long[] addresses = new long[256];
  private int entryCount;
  private int addressCount;

  /**
   * Adds a list, unless the batch is full. {@code view} must not change until {@link #loadLists}.
   */
  public void addList(GraphView view, Slice vertex, EdgeDirection direction, Slice label) {
    view.checkOpen();
    if (isFull()) {
      return;
    }
    if (entryCount == entries.size()) {
      entries.add(new Entry());
    }
    Entry entry = entries.get(entryCount++);
    entry.view = view;
    entry.list.set(vertex, direction, view.labels.findId(label), label);
  }

  public boolean isFull() {
    return entryCount == MAX_LIST_COUNT;
  }

  /** Loads the added lists, and starts a new batch. */
  public void loadLists() {
    for (int index = 0; index < entryCount; index++) {
      addSlots(entries.get(index));
    }
    loadAddresses();
    for (int index = 0; index < entryCount; index++) {
      addHeaders(entries.get(index));
    }
    loadAddresses();
    for (int index = 0; index < entryCount; index++) {
      addRecords(entries.get(index));
    }
    loadAddresses();
    entryCount = 0;
  }

  private void addSlots(Entry entry) {
    for (Delta delta : entry.view.deltas) {
      long slot = delta.lists.findHomeSlot(OffHeapHashTable.toKey(entry.list.listHash));
      addRange(slot, slot == NULL ? 0 : 1);
    }
    Snapshot snapshot = entry.view.getSnapshot();
    long slot = VertexTable.getHomeSlot(entry.list.vertexHash, snapshot.footer.homeSlotCount());
    addSnapshotRange(
        snapshot,
        snapshot.footer.tableOffset() + slot * VertexTable.SLOT_BYTES,
        2 * VertexTable.SLOT_BYTES);
  }

  private void addHeaders(Entry entry) {
    for (Delta delta : entry.view.deltas) {
      long node = findListNode(delta, entry.list);
      addRange(node, node == NULL ? 0 : Delta.LIST_ID + entry.list.encoded.length());
    }
    Snapshot snapshot = entry.view.getSnapshot();
    int slot = snapshot.table.probe(entry.list.vertexHash);
    if (snapshot.table.getHash(slot) == entry.list.vertexHash) {
      addSnapshotRange(snapshot, snapshot.table.getHeaderOffset(slot), HEADER_BYTES);
    }
  }

  private void addRecords(Entry entry) {
    for (Delta delta : entry.view.deltas) {
      long node = findListNode(delta, entry.list);
      if (RecordSets.getRecordCount(node) > 0) {
        addRange(
            RecordBlocks.getContent(node), Math.min(RecordBlocks.getSize(node), MAX_RECORD_BYTES));
      }
    }
    Snapshot snapshot = entry.view.getSnapshot();
    if (header.find(snapshot, entry.list.vertex, entry.list.vertexHash)
        && header.findList(entry.list.listKey)) {
      addSnapshotRange(
          snapshot, header.listOffset, (int) Math.min(header.recordBytes, MAX_RECORD_BYTES));
    }
  }

  /** Compares only hashes: a collision merely loads another list. */
  private static long findListNode(Delta delta, ListId list) {
    long slot = delta.lists.findFirst(OffHeapHashTable.toKey(list.listHash));
    return slot == NULL ? NULL : OffHeapHashTable.getValue(slot);
  }

  private void addSnapshotRange(Snapshot snapshot, long offset, int length) {
    if (snapshot.content.isNative() && offset >= 0 && offset <= snapshot.getSizeBytes() - length) {
      addRange(snapshot.content.address() + offset, length);
    }
  }

  /** Adds one address inside the range for each cache line that it covers. */
  private void addRange(long start, int length) {
    for (long address = start;
        address < start + length;
        address = (address | (CACHE_LINE_BYTES - 1)) + 1) {
      if (addressCount == addresses.length) {
        loadAddresses();
      }
      addresses[addressCount++] = address;
    }
  }

  private void loadAddresses() {
    for (int index = 0; index < addressCount; index++) {
      // Storing the value keeps the compiler from removing the load.
      addresses[index] = UnsafeApi.getByte(addresses[index]);
    }
    addressCount = 0;
  }
}
