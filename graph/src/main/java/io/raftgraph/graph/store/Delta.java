package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;

import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import org.agrona.UnsafeApi;

/**
 * One off-heap layer of changes. Each changed list has a set of added records and a set of
 * tombstones. A tombstone cancels exactly one record of an older layer; removing a record of this
 * layer leaves none, so repeated updates of an edge accumulate nothing.
 *
 * <p>One thread mutates a delta. Once it is frozen, any thread may read it.
 */
final class Delta {
  /** The version of a vertex node that only anchors lists, and leaves the row to older layers. */
  static final long UNCHANGED = -1;

  private static final int VERTEX_VERSION = 0;
  private static final int VERTEX_PROPERTIES = 8;
  private static final int VERTEX_FIRST_LIST = 16;
  private static final int VERTEX_ID = 24;

  // A list node starts with its set of added records.
  private static final int LIST_TOMBSTONES = RecordSets.SET_BYTES;
  private static final int LIST_NEXT = LIST_TOMBSTONES + 8;
  private static final int LIST_TOMBSTONE_COUNT = LIST_NEXT + 8;
  private static final int LIST_ID = LIST_TOMBSTONE_COUNT + 4;

  /** With an id of 32 bytes. A node with a shorter one is followed by enough readable memory. */
  static final int TYPICAL_VERTEX_NODE_BYTES = VERTEX_ID + Integer.BYTES + 32;

  static final int TYPICAL_LIST_NODE_BYTES = LIST_ID + Integer.BYTES + 32;

  final RecordSets records;
  final RecordSets tombstones;
  final DeletedRanges deletedRanges;
  final ReferenceCount references = new ReferenceCount(this::free);

  /** The net change of the number of edge halves, by direction. */
  final long[] edgeCountChanges = new long[2];

  long vertexCountChange;

  private final OffHeapArena arena = new OffHeapArena();
  private final OffHeapHashTable vertices = new OffHeapHashTable();
  private final OffHeapHashTable lists = new OffHeapHashTable();
  private final OffHeapHashTable identities = new OffHeapHashTable();

  Delta(SymbolTable labels) {
    records = new RecordSets(arena, labels, identities);
    deletedRanges = new DeletedRanges(labels);
    tombstones = new RecordSets(arena, labels, null);
  }

  /** Returns the version in a vertex node: positive, 0 if deleted, or {@link #UNCHANGED}. */
  static long getVersion(long vertexNode) {
    return vertexNode == NULL ? UNCHANGED : UnsafeApi.getLong(vertexNode + VERTEX_VERSION);
  }

  static WireWriter readVertexId(long vertexNode, WireWriter buffer) {
    return OffHeapArena.readString(vertexNode + VERTEX_ID, buffer);
  }

  static WireWriter readProperties(long vertexNode, WireWriter buffer) {
    long address = UnsafeApi.getLong(vertexNode + VERTEX_PROPERTIES);
    return address == NULL ? buffer.clear() : OffHeapArena.readString(address, buffer);
  }

  static long getFirstList(long vertexNode) {
    return vertexNode == NULL ? NULL : UnsafeApi.getLong(vertexNode + VERTEX_FIRST_LIST);
  }

  static long getNextList(long listNode) {
    return UnsafeApi.getLong(listNode + LIST_NEXT);
  }

  /** Returns a copy of the list key of {@code listNode}, using {@code buffer} as scratch space. */
  static Slice copyListKey(long listNode, WireWriter buffer) {
    byte[] listId = OffHeapArena.readString(listNode + LIST_ID, buffer).array();
    return Slice.of(Arrays.copyOfRange(listId, Varints.skipDelimited(listId, 0), buffer.size()));
  }

  static long getTombstoneSet(long listNode) {
    return listNode == NULL ? NULL : UnsafeApi.getLong(listNode + LIST_TOMBSTONES);
  }

  static int getDegreeChange(long listNode) {
    return listNode == NULL
        ? 0
        : RecordSets.getRecordCount(listNode) - UnsafeApi.getInt(listNode + LIST_TOMBSTONE_COUNT);
  }

  static int getVertexHash(long vertexSlot) {
    return (int) (OffHeapHashTable.getKey(vertexSlot) >>> Integer.SIZE);
  }

  long findVertex(Slice id, int hash) {
    for (long slot = vertices.findFirst(toVertexKey(hash));
        slot != NULL;
        slot = OffHeapHashTable.findNext(slot)) {
      long node = OffHeapHashTable.getValue(slot);
      if (OffHeapArena.equalsString(node + VERTEX_ID, id.array(), id.offset(), id.length())) {
        return node;
      }
    }
    return NULL;
  }

  /** Returns the table slot of the first vertex whose hash is at least {@code hash}, or NULL. */
  long findVertexSlot(int hash) {
    return vertices.findCeiling(toVertexKey(hash));
  }

  long findList(ListId list) {
    for (long slot = lists.findFirst(list.tableKey);
        slot != NULL;
        slot = OffHeapHashTable.findNext(slot)) {
      long node = OffHeapHashTable.getValue(slot);
      if (list.hasName(node + LIST_ID)) {
        return node;
      }
    }
    return NULL;
  }

  /** For prefetching: compares only hashes, because a collision merely loads another list. */
  long findListByHash(ListId list) {
    return lists.findFirstValue(list.tableKey);
  }

  void addListSlot(ListId list, CacheLineLoader loader) {
    lists.addHomeSlot(list.tableKey, loader);
  }

  /** Returns the node, or NULL. */
  long addListNode(ListId list, CacheLineLoader loader) {
    long node = findListByHash(list);
    loader.addRange(
        node,
        LIST_ID + Integer.BYTES + Math.min(list.nameBytes, OffHeapArena.READABLE_PADDING_BYTES));
    return node;
  }

  void addVertexSlot(int hash, CacheLineLoader loader) {
    vertices.addHomeSlot(toVertexKey(hash), loader);
  }

  void addVertexNode(ListId list, CacheLineLoader loader) {
    loader.addRange(
        vertices.findFirstValue(toVertexKey(list.vertexHash)),
        VERTEX_ID + Math.min(list.nameBytes, OffHeapArena.READABLE_PADDING_BYTES));
  }

  void setVertex(ListId row, long version, Slice storedProperties) {
    long node = findOrCreateVertex(row.vertex(), row.vertexHash);
    long oldProperties = UnsafeApi.getLong(node + VERTEX_PROPERTIES);
    if (oldProperties != NULL) {
      arena.recycleBuffer(oldProperties, Integer.BYTES + UnsafeApi.getInt(oldProperties));
    }
    long properties = NULL;
    if (!storedProperties.isEmpty()) {
      properties = arena.allocateBuffer(OffHeapArena.getStringSize(storedProperties));
      OffHeapArena.writeString(properties, storedProperties);
    }
    UnsafeApi.putLong(node + VERTEX_PROPERTIES, properties);
    UnsafeApi.putLong(node + VERTEX_VERSION, version);
  }

  /** {@code likelyNode} is an earlier result of {@link #addListNode} for {@code list}. */
  void insertEdge(ListId list, long likelyNode, EdgeRecord record, CacheLineLoader loader) {
    long node =
        likelyNode != NULL && list.hasName(likelyNode + LIST_ID)
            ? likelyNode
            : findOrCreateList(list);
    records.insert(node, record, loader);
    edgeCountChanges[list.getDirectionOrdinal()]++;
  }

  void removeEdge(ListId list, EdgeRecord position, CacheLineLoader loader) {
    long node = findOrCreateList(list);
    if (!records.remove(node, position)) {
      if (getTombstoneSet(node) == NULL) {
        UnsafeApi.putLong(node + LIST_TOMBSTONES, arena.allocateNode(RecordSets.SET_BYTES));
      }
      tombstones.insert(getTombstoneSet(node), position, loader);
      // The copy saves a read of the degree one cache miss.
      UnsafeApi.putInt(
          node + LIST_TOMBSTONE_COUNT, RecordSets.getRecordCount(getTombstoneSet(node)));
    }
    edgeCountChanges[list.getDirectionOrdinal()]--;
  }

  long getAllocatedBytes() {
    return arena.getAllocatedBytes()
        + vertices.getAllocatedBytes()
        + lists.getAllocatedBytes()
        + identities.getAllocatedBytes();
  }

  private long findOrCreateVertex(Slice id, int hash) {
    long node = findVertex(id, hash);
    if (node == NULL) {
      node = arena.allocateNode(VERTEX_ID + OffHeapArena.getStringSize(id));
      OffHeapArena.writeString(node + VERTEX_ID, id);
      vertices.insert(toVertexKey(hash), node);
      UnsafeApi.putLong(node + VERTEX_VERSION, UNCHANGED);
    }
    return node;
  }

  private long findOrCreateList(ListId list) {
    long node = findList(list);
    if (node == NULL) {
      long vertexNode = findOrCreateVertex(list.vertex(), list.vertexHash);
      node = arena.allocateNode(LIST_ID + Integer.BYTES + list.nameBytes);
      list.writeName(node + LIST_ID);
      lists.insert(list.tableKey, node);
      UnsafeApi.putLong(node + LIST_NEXT, getFirstList(vertexNode));
      UnsafeApi.putLong(vertexNode + VERTEX_FIRST_LIST, node);
    }
    return node;
  }

  private static long toVertexKey(int hash) {
    return ((long) hash << Integer.SIZE) | 1;
  }

  private void free() {
    arena.free();
    vertices.free();
    lists.free();
    identities.free();
  }
}
