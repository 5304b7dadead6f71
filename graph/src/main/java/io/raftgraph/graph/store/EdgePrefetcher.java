package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;

import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.file.CorruptFileException;
import java.util.List;

/**
 * Loads what several reads of lists, edges or vertices will touch into the processor's cache.
 *
 * <p>A read is a chain of up to four dependent cache misses per layer. Java has no prefetch
 * instruction, so this class follows the chains of all reads together, one link at a time, and
 * reads each link's addresses in a tight loop whose misses overlap.
 *
 * <p>An {@code add} method does nothing if the batch is full. Its view must stay open until {@link
 * #loadLists}. Reusable; not thread-safe.
 */
public final class EdgePrefetcher {
  /** The records of this many lists fit the first-level cache. */
  public static final int MAX_LIST_COUNT = 32;

  private static final int VERTEX_LOOKUP = -1;
  private static final int EDGE_LOOKUP = -2;
  private static final int ROW_READ = -3;
  private static final int TOMBSTONE_BYTES = 256;

  /** A slot of the vertex table, a header, and the records or their index. */
  private static final int SNAPSHOT_LINK_COUNT = 3;

  private static final Slice ROW_KEY = new Slice();

  private final GraphView[] views = new GraphView[MAX_LIST_COUNT];
  private final int[] idOffsets = new int[MAX_LIST_COUNT];

  /** The number of records that older layers must supply to a scan, or the kind of a lookup. */
  private final int[] recordCounts = new int[MAX_LIST_COUNT];

  /** The oldest timestamp of a scan, or the identity hash of an edge lookup. */
  private final long[] arguments = new long[MAX_LIST_COUNT];

  /** The list's node in the newest delta, or the newest node of a row. */
  private final long[] firstNodes = new long[MAX_LIST_COUNT];

  /**
   * Pairs of a delta block whose descriptor is being loaded, and the bytes to load from it next.
   */
  private final long[] pendingBlocks = new long[4 * MAX_LIST_COUNT];

  private final WireWriter ids = new WireWriter();
  private final ListId list = new ListId();
  private final ListLocation location = new ListLocation();
  private final RowFinder rowFinder = new RowFinder();
  private final PositionEncoder positionEncoder = new PositionEncoder();
  private final CacheLineLoader loader = new CacheLineLoader();
  private int readCount;
  private int pendingLength;

  /**
   * Adds a scan of up to {@code edgeCount} of the newest edges that are not older than {@code
   * fromMs}.
   */
  public void addList(
      GraphView view,
      Slice vertex,
      EdgeDirection direction,
      Slice label,
      long fromMs,
      long edgeCount) {
    if (!isFull()) {
      int idOffset = ListId.writeId(vertex, direction, view.labels.findId(label), label, ids);
      addRead(view, idOffset, MergedListReader.getFirstBatchCount(edgeCount), fromMs);
    }
  }

  /** Adds a call of {@link VertexCursor#find} or {@link GraphStore#getVertexVersion}. */
  public void addVertexLookup(GraphView view, Slice vertex) {
    if (!isFull()) {
      addRead(view, ListId.writeId(vertex, ROW_KEY, ids), VERTEX_LOOKUP, 0);
    }
  }

  /** Adds a call of {@link VertexCursor#find}, and a read of the row's properties. */
  public void addRowRead(GraphView view, Slice vertex) {
    if (!isFull()) {
      addRead(view, ListId.writeId(vertex, ROW_KEY, ids), ROW_READ, 0);
    }
  }

  /** Adds a call of {@link EdgeCursor#find}. */
  public void addEdgeLookup(
      GraphView view,
      Slice vertex,
      EdgeDirection direction,
      Slice label,
      Slice neighbor,
      Slice key) {
    if (!isFull()) {
      int idOffset = ListId.writeId(vertex, direction, view.labels.findId(label), label, ids);
      addRead(
          view,
          idOffset,
          EDGE_LOOKUP,
          positionEncoder.encodePosition(view, 0, neighbor, key).hashIdentity());
    }
  }

  void addEdgeLookup(GraphView view, ListId edgeList, EdgeRecord identity) {
    if (!isFull()) {
      addRead(
          view,
          ListId.writeId(edgeList.vertex(), edgeList.listKey(), ids),
          EDGE_LOOKUP,
          identity.hashIdentity());
    }
  }

  public boolean isFull() {
    return readCount == MAX_LIST_COUNT;
  }

  /** Loads what was added, and starts a new batch. */
  public void loadLists() {
    int count = readCount;
    if (count == 0) {
      return;
    }
    readCount = 0;
    pendingLength = 0;
    if (count > 1 && views[0].getSnapshot().isPartiallyCached()) {
      loadPagesOfLookups(count);
    }
    for (int index = 0; index < count; index++) {
      addSlots(index);
    }
    loader.loadAddresses();
    for (int index = 0; index < count; index++) {
      addNodes(index);
    }
    loader.loadAddresses();
    long uncachedReads = 0;
    for (int index = 0; index < count; index++) {
      if (recordCounts[index] == ROW_READ) {
        if (firstNodes[index] != NULL) {
          Delta.addProperties(firstNodes[index], loader);
        }
      } else if (recordCounts[index] != VERTEX_LOOKUP && !addRecords(index)) {
        uncachedReads |= 1L << index;
      }
    }
    loader.loadAddresses();
    for (int index = 0; index < pendingLength; index += 2) {
      RecordBlocks.addContent(pendingBlocks[index], (int) pendingBlocks[index + 1], loader);
    }
    for (; uncachedReads != 0; uncachedReads &= uncachedReads - 1) {
      addUncachedRecords(Long.numberOfTrailingZeros(uncachedReads));
    }
    loader.loadAddresses();
    ids.clear();
  }

  /**
   * Only writes make lookups, and they cannot be aborted. So this waits for the disk, but once per
   * link for the whole batch.
   */
  private void loadPagesOfLookups(int count) {
    MissingPages pages = new MissingPages();
    for (int link = 0; link < SNAPSHOT_LINK_COUNT; link++) {
      for (int index = 0; index < count; index++) {
        int readIndex = index;
        if (recordCounts[index] == VERTEX_LOOKUP || recordCounts[index] == EDGE_LOOKUP) {
          pages.tryRead(() -> probeLookup(readIndex));
        }
      }
      if (MissingPages.loadPages(List.of(pages)) == 0) {
        return;
      }
    }
  }

  private int probeLookup(int index) {
    GraphView view = selectRead(index);
    try {
      if (recordCounts[index] == VERTEX_LOOKUP) {
        rowFinder.findVersion(view, list.vertex(), list.vertexHash);
      } else {
        location.find(view, list);
        location.awaitIdentityTargets(view.getSnapshot().content, arguments[index]);
      }
    } catch (CorruptFileException _) {
      // The lookup reports it.
    }
    return 0;
  }

  private void addRead(GraphView view, int idOffset, int recordCount, long argument) {
    view.checkOpen();
    views[readCount] = view;
    idOffsets[readCount] = idOffset;
    recordCounts[readCount] = recordCount;
    arguments[readCount++] = argument;
  }

  /** Points {@link #list} at the id of a read, and returns its view. */
  private GraphView selectRead(int index) {
    list.wrap(ids.array(), idOffsets[index]);
    return views[index];
  }

  private void addSlots(int index) {
    GraphView view = selectRead(index);
    for (Delta delta : view.deltas) {
      delta.addSlots(list, loader);
    }
    if (recordCounts[index] == VERTEX_LOOKUP || recordCounts[index] == ROW_READ) {
      loader.addSnapshotSlot(view.getSnapshot(), list.vertexHash);
    } else if (view.locationCache != null) {
      view.locationCache.addEntry(list, loader);
    }
  }

  private void addNodes(int index) {
    GraphView view = selectRead(index);
    if (recordCounts[index] == ROW_READ) {
      firstNodes[index] = addNewestRow(view);
      return;
    }
    if (recordCounts[index] == VERTEX_LOOKUP) {
      for (Delta delta : view.deltas) {
        delta.addNode(delta.findFirstSlot(list.vertexHash), loader);
      }
      loader.addSnapshotHeader(view.getSnapshot(), list.vertexHash);
      return;
    }
    for (int layer = view.deltas.length - 1; layer >= 0; layer--) {
      firstNodes[index] = view.deltas[layer].addListNode(list, loader);
    }
    if (!readCachedLocation(view)) {
      loader.addSnapshotSlot(view.getSnapshot(), list.vertexHash);
    }
  }

  /** Returns the row's node, or NULL if it added the snapshot's header. */
  private long addNewestRow(GraphView view) {
    for (Delta delta : view.deltas) {
      long slot = delta.findRowSlotByHash(list);
      if (slot != NULL) {
        delta.addNode(slot, loader);
        return delta.getNode(slot);
      }
    }
    loader.addSnapshotHeader(view.getSnapshot(), list.vertexHash);
    return NULL;
  }

  /** Returns false if it added the snapshot's header instead of its records. */
  private boolean addRecords(int index) {
    GraphView view = selectRead(index);
    for (int layer = 0; layer < view.deltas.length; layer++) {
      Delta delta = view.deltas[layer];
      long node = layer == 0 ? firstNodes[index] : delta.findListByHash(list);
      if (node != NULL && recordCounts[index] != 0) {
        addDeltaRecords(index, delta, node);
      }
    }
    if (readCachedLocation(view)) {
      addSnapshotRecords(index);
      return true;
    }
    loader.addSnapshotHeader(view.getSnapshot(), list.vertexHash);
    return false;
  }

  private void addDeltaRecords(int index, Delta delta, long node) {
    int recordCount = recordCounts[index];
    if (recordCount == EDGE_LOOKUP) {
      delta.records.addIdentityTargets(node, arguments[index], loader);
      return;
    }
    int byteCount =
        RecordSets.reachesTime(node, arguments[index])
            ? RecordSets.estimateBytes(node, recordCount)
            : 0;
    RecordBlocks.addContent(node, byteCount, loader);
    if (RecordBlocks.getSize(node) < byteCount) {
      addBlock(RecordBlocks.getNext(node), byteCount - RecordBlocks.getSize(node));
    }
    recordCounts[index] = Math.max(0, recordCount - RecordSets.getRecordCount(node));
    if (recordCounts[index] > 0) {
      addBlock(delta.getTombstoneSet(node), TOMBSTONE_BYTES);
    }
  }

  private void addBlock(long block, int byteCount) {
    if (block != NULL && pendingLength < pendingBlocks.length) {
      loader.addRange(block, RecordSets.SET_BYTES);
      pendingBlocks[pendingLength++] = block;
      pendingBlocks[pendingLength++] = byteCount;
    }
  }

  private void addUncachedRecords(int index) {
    if (views[index].getSnapshot().isPartiallyCached()) {
      return;
    }
    try {
      location.find(selectRead(index), list);
      addSnapshotRecords(index);
    } catch (CorruptFileException _) {
      // The read of this list reports it.
    }
  }

  private void addSnapshotRecords(int index) {
    SnapshotContent content = views[index].getSnapshot().content;
    int recordCount = recordCounts[index];
    if (recordCount == EDGE_LOOKUP) {
      location.addIdentityTargets(content, arguments[index], loader);
    } else if (recordCount > 0 && location.newestMs >= arguments[index]) {
      int batchCount = MergedListReader.getSnapshotBatchCount(recordCount, arguments[index]);
      content.addRange(location.listOffset, location.estimateBytes(batchCount), loader);
    }
  }

  private boolean readCachedLocation(GraphView view) {
    return view.locationCache != null && view.locationCache.readLocation(list, location);
  }
}
