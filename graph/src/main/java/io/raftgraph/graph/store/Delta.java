package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;

import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.Map;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * One off-heap layer of changes, with a node for each changed row and list. A list has a set of
 * added records and a set of tombstones. A tombstone cancels exactly one record of an older layer;
 * removing a record of this layer leaves none, so repeated updates of an edge accumulate nothing.
 *
 * <p>One table holds all nodes by {@link ListId#tableKey}, so the slots of a vertex are adjacent,
 * with its row first. A node ends with the name of its {@link ListId}.
 *
 * <p>A delta has no dictionary. A position may name a label that is newer than the delta, so every
 * comparison takes the {@code labels} of the caller's view, which cover all of its layers.
 *
 * <p>One thread mutates a delta. Once it is frozen, any thread may read it.
 */
final class Delta {
  private static final int ROW_VERSION = 0;
  private static final int ROW_PROPERTIES = 8;
  private static final int ROW_NAME = 16;

  // A list node starts with its set of added records.
  private static final int LIST_TOMBSTONES = RecordSets.SET_BYTES;
  private static final int LIST_TOMBSTONE_COUNT = LIST_TOMBSTONES + 4;
  private static final int LIST_NAME = LIST_TOMBSTONE_COUNT + 4;

  /** A node with a shorter name is followed by enough readable memory. */
  private static final int TYPICAL_NAME_BYTES = 48;

  final RecordSets records;
  final RecordSets tombstones;
  final DeletedRanges deletedRanges = new DeletedRanges();
  final ReferenceCount references = new ReferenceCount(this::free);

  /** The net change of the number of edge halves, by direction. */
  final long[] edgeCountChanges = new long[2];

  long vertexCountChange;

  private final OffHeapArena arena = new OffHeapArena();
  private final NodeArena nodes = new NodeArena(arena);
  private final OffHeapHashTable table = new OffHeapHashTable();
  private final OffHeapHashTable identities = new OffHeapHashTable();

  Delta() {
    records = new RecordSets(arena, nodes, identities);
    tombstones = new RecordSets(arena, nodes, null);
  }

  /** Returns 0 if the row is deleted. */
  static long getVersion(long rowNode) {
    return UnsafeApi.getLong(rowNode + ROW_VERSION);
  }

  static WireWriter readProperties(long rowNode, WireWriter buffer) {
    long address = UnsafeApi.getLong(rowNode + ROW_PROPERTIES);
    return address == NULL ? buffer.clear() : OffHeapArena.readString(address, buffer);
  }

  static int getDegreeChange(long listNode) {
    return listNode == NULL
        ? 0
        : RecordSets.getRecordCount(listNode) - UnsafeApi.getInt(listNode + LIST_TOMBSTONE_COUNT);
  }

  static boolean isRowSlot(long slot) {
    return OffHeapHashTable.getTag(slot) == ListId.ROW_TAG;
  }

  long getTombstoneSet(long listNode) {
    return listNode == NULL ? NULL : nodes.getAddress(UnsafeApi.getInt(listNode + LIST_TOMBSTONES));
  }

  /** See {@link OffHeapHashTable#findCeilingHash}. */
  int findCeilingHash(int vertexHash) {
    return table.findCeilingHash(vertexHash);
  }

  /** Returns the first table slot of the vertices with {@code vertexHash}, or NULL. */
  long findFirstSlot(int vertexHash) {
    return table.findFirstOfHash(vertexHash);
  }

  /** Returns NULL if {@code slot} is NULL. */
  long getNode(long slot) {
    return slot == NULL ? NULL : nodes.getAddress(OffHeapHashTable.getValue(slot));
  }

  /** Points {@code result} at a copy in {@code buffer} of the vertex id of {@code slot}. */
  Slice readVertexId(long slot, WireWriter buffer, Slice result) {
    return Varints.wrapDelimited(OffHeapArena.readString(getName(slot), buffer).array(), 0, result);
  }

  /** Returns the slot of the row of a vertex, or else of one of its lists, or else NULL. */
  long findVertexSlot(Slice id, int hash) {
    return skipOtherVertices(table.findFirstOfHash(hash), id);
  }

  long findRow(Slice id, int hash) {
    long slot =
        skipOtherVertices(table.findFirst(OffHeapHashTable.toKey(hash, ListId.ROW_TAG)), id);
    return slot != NULL && isRowSlot(slot) ? getNode(slot) : NULL;
  }

  long findList(ListId list) {
    for (long slot = table.findFirst(list.tableKey);
        slot != NULL;
        slot = OffHeapHashTable.findNext(slot)) {
      long node = getNode(slot);
      if (list.hasName(node + LIST_NAME)) {
        return node;
      }
    }
    return NULL;
  }

  /** Adds the net change of degree of each list of a vertex to {@code changes}, by list key. */
  void addDegreeChanges(Slice id, int hash, WireWriter buffer, Map<Slice, Long> changes) {
    for (long slot = findVertexSlot(id, hash);
        slot != NULL;
        slot = skipOtherVertices(OffHeapHashTable.findNextOfHash(slot), id)) {
      if (!isRowSlot(slot)) {
        byte[] name = OffHeapArena.readString(getName(slot), buffer).array();
        changes.merge(
            Slice.of(Arrays.copyOfRange(name, Varints.skipDelimited(name, 0), buffer.size())),
            (long) getDegreeChange(getNode(slot)),
            Long::sum);
      }
    }
  }

  /** For prefetching: compares only hashes, because a collision merely loads another list. */
  long findListByHash(ListId list) {
    return getNode(table.findFirst(list.tableKey));
  }

  /** Adds the table slots of the vertex of {@code list}. */
  void addSlots(ListId list, CacheLineLoader loader) {
    table.addHomeSlot(list.tableKey, loader);
  }

  /** Returns the node, or NULL. */
  long addListNode(ListId list, CacheLineLoader loader) {
    long node = findListByHash(list);
    loader.addRange(
        node,
        LIST_NAME + Integer.BYTES + Math.min(list.nameBytes, OffHeapArena.READABLE_PADDING_BYTES));
    return node;
  }

  /** Does nothing if {@code slot} is NULL. */
  void addNode(long slot, CacheLineLoader loader) {
    if (slot != NULL) {
      loader.addRange(getNode(slot), getNameOffset(slot) + Integer.BYTES + TYPICAL_NAME_BYTES);
    }
  }

  /** For prefetching: returns the slot of a row with the hash of {@code row}, or NULL. */
  long findRowSlotByHash(ListId row) {
    return table.findFirst(row.tableKey);
  }

  static void addProperties(long rowNode, CacheLineLoader loader) {
    loader.addRange(
        UnsafeApi.getLong(rowNode + ROW_PROPERTIES), OffHeapArena.READABLE_PADDING_BYTES);
  }

  void setVertex(ListId row, long version, Slice storedProperties) {
    long node = findRow(row.vertex(), row.vertexHash);
    if (node == NULL) {
      node = createNode(row, ROW_NAME);
    }
    long oldProperties = UnsafeApi.getLong(node + ROW_PROPERTIES);
    if (oldProperties != NULL) {
      arena.recycleBuffer(oldProperties, Integer.BYTES + UnsafeApi.getInt(oldProperties));
    }
    long properties = NULL;
    if (!storedProperties.isEmpty()) {
      properties = arena.allocateBuffer(OffHeapArena.getStringSize(storedProperties));
      OffHeapArena.writeString(properties, storedProperties);
    }
    UnsafeApi.putLong(node + ROW_PROPERTIES, properties);
    UnsafeApi.putLong(node + ROW_VERSION, version);
  }

  /**
   * {@code likelyNode} is an earlier result of {@link #addListNode} for {@code list}, and {@code
   * likelyBlock} is NULL or a block of that node.
   */
  void insertEdge(
      ListId list,
      long likelyNode,
      long likelyBlock,
      EdgeRecord record,
      SymbolTable labels,
      CacheLineLoader loader) {
    long node =
        likelyNode != NULL && list.hasName(likelyNode + LIST_NAME)
            ? likelyNode
            : findOrCreateList(list);
    records.insert(node, node == likelyNode ? likelyBlock : NULL, record, labels, loader);
    edgeCountChanges[list.getDirectionOrdinal()]++;
  }

  /** Returns a reused copy of this layer's record with the identity of {@code position}, if any. */
  @Nullable EdgeRecord removeRecord(ListId list, EdgeRecord position, SymbolTable labels) {
    long node = findList(list);
    EdgeRecord removed = node == NULL ? null : records.removeIdentity(node, position, labels);
    if (removed != null) {
      edgeCountChanges[list.getDirectionOrdinal()]--;
    }
    return removed;
  }

  /** Cancels the record of an older layer at {@code position}. */
  void insertTombstone(
      ListId list, EdgeRecord position, SymbolTable labels, CacheLineLoader loader) {
    long node = findOrCreateList(list);
    if (getTombstoneSet(node) == NULL) {
      UnsafeApi.putInt(node + LIST_TOMBSTONES, nodes.allocateNode(RecordSets.SET_BYTES));
    }
    long set = getTombstoneSet(node);
    tombstones.insert(set, NULL, position, labels, loader);
    // The copy saves a read of the degree one cache miss.
    UnsafeApi.putInt(node + LIST_TOMBSTONE_COUNT, RecordSets.getRecordCount(set));
    edgeCountChanges[list.getDirectionOrdinal()]--;
  }

  long getAllocatedBytes() {
    return arena.getAllocatedBytes() + table.getAllocatedBytes() + identities.getAllocatedBytes();
  }

  /** Returns the first slot from {@code slot} on that has its hash and the vertex {@code id}. */
  private long skipOtherVertices(long slot, Slice id) {
    while (slot != NULL && !ListId.hasVertex(getName(slot), id)) {
      slot = OffHeapHashTable.findNextOfHash(slot);
    }
    return slot;
  }

  private long findOrCreateList(ListId list) {
    long node = findList(list);
    return node == NULL ? createNode(list, LIST_NAME) : node;
  }

  private long createNode(ListId id, int nameOffset) {
    int handle = nodes.allocateNode(nameOffset + Integer.BYTES + id.nameBytes);
    long node = nodes.getAddress(handle);
    id.writeName(node + nameOffset);
    table.insert(id.tableKey, handle);
    return node;
  }

  private long getName(long slot) {
    return getNode(slot) + getNameOffset(slot);
  }

  private static int getNameOffset(long slot) {
    return isRowSlot(slot) ? ROW_NAME : LIST_NAME;
  }

  private void free() {
    arena.free();
    table.free();
    identities.free();
  }
}
