package io.raftgraph.graph.store;

import io.raftgraph.storage.file.CorruptFileException;
import java.util.ArrayList;
import java.util.List;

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

  /** About as much as a cursor copies first. */
  private static final int MAX_RECORD_BYTES = 1408;

  private static final class Entry {
    final ListId list = new ListId();
    GraphView view = Snapshot.EMPTY;
  }

  private final List<Entry> entries = new ArrayList<>();
  private final VertexHeader header = new VertexHeader();
  private final CacheLineLoader loader = new CacheLineLoader();
  private int entryCount;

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
    loader.loadAddresses();
    for (int index = 0; index < entryCount; index++) {
      addHeaders(entries.get(index));
    }
    loader.loadAddresses();
    for (int index = 0; index < entryCount; index++) {
      addRecords(entries.get(index));
    }
    loader.loadAddresses();
    entryCount = 0;
  }

  private void addSlots(Entry entry) {
    for (Delta delta : entry.view.deltas) {
      delta.addListSlot(entry.list, loader);
    }
    loader.addSnapshotSlot(entry.view.getSnapshot(), entry.list.vertexHash);
  }

  private void addHeaders(Entry entry) {
    for (Delta delta : entry.view.deltas) {
      delta.addListNode(entry.list, loader);
    }
    loader.addSnapshotHeader(entry.view.getSnapshot(), entry.list.vertexHash);
  }

  private void addRecords(Entry entry) {
    for (Delta delta : entry.view.deltas) {
      long node = delta.findListByHash(entry.list);
      if (RecordSets.getRecordCount(node) > 0) {
        loader.addRange(
            RecordBlocks.getContent(node), Math.min(RecordBlocks.getSize(node), MAX_RECORD_BYTES));
      }
    }
    Snapshot snapshot = entry.view.getSnapshot();
    try {
      if (header.find(snapshot, entry.list.vertex, entry.list.vertexHash)
          && header.findList(entry.list.listKey)) {
        snapshot.content.addRange(
            header.listOffset, (int) Math.min(header.recordBytes, MAX_RECORD_BYTES), loader);
      }
    } catch (CorruptFileException _) {
      // The read of this list reports it.
    }
  }
}
