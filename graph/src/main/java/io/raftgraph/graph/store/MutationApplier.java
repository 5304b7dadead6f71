package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.MutationEncoder.DELETE_EDGE;
import static io.raftgraph.graph.store.MutationEncoder.INSERT_EDGE;
import static io.raftgraph.graph.store.MutationEncoder.SET_VERTEX;
import static io.raftgraph.graph.store.OffHeapArena.NULL;

import io.raftgraph.protocol.wire.WireWriter;

/**
 * Applies the output of a {@link MutationEncoder} to the active delta of a store. One mutation is a
 * chain of dependent cache misses: hash slot, node, block. The applier first follows the chains of
 * a batch together, one link at a time, so that their misses overlap.
 */
final class MutationApplier {
  static final int BATCH_SIZE = EdgePrefetcher.MAX_LIST_COUNT;

  private static final long[] NO_LOG_INDEXES = {};

  /** An applier keeps no state between calls. Sharing it among stores keeps it in the cache. */
  private static final ThreadLocal<MutationApplier> INSTANCES =
      ThreadLocal.withInitial(MutationApplier::new);

  /** For each edge mutation of the batch: its list id, its node, and the block that it searches. */
  private final int[] idOffsets = new int[BATCH_SIZE];

  private final long[] nodes = new long[BATCH_SIZE];
  private final long[] blocks = new long[BATCH_SIZE];
  private final ListId list = new ListId();
  private final EdgeRecord record = new EdgeRecord();
  private final EdgeRecord position = new EdgeRecord();
  private final WireWriter positionBuffer = new WireWriter();
  private final Slice properties = new Slice();
  private final Slice label = new Slice();
  private final CacheLineLoader loader = new CacheLineLoader();
  private final EdgePrefetcher lookupPrefetcher = new EdgePrefetcher();
  private final MergedListReader listReader = new MergedListReader();
  private final RowFinder rowFinder = new RowFinder();

  private MutationApplier() {}

  /** Applies any number of whole mutations. Does not apply the queue of {@code store}. */
  static void applyMutations(GraphStore store, byte[] array, int offset, int length) {
    applyMutations(store, array, offset, length, NO_LOG_INDEXES, 0);
  }

  /**
   * Like the other {@code applyMutations}. The first {@code deferredCount} mutations are from
   * earlier updates, whose indexes are in {@code logIndexes}.
   */
  static void applyMutations(
      GraphStore store,
      byte[] array,
      int offset,
      int length,
      long[] logIndexes,
      int deferredCount) {
    MutationApplier applier = INSTANCES.get();
    int end = offset + length;
    int mutationIndex = 0;
    while (offset < end) {
      int batchEnd = applier.prefetchBatch(store, array, offset, end);
      for (int edgeIndex = 0; offset < batchEnd; ) {
        offset =
            applier.applyMutation(
                store, array, offset, array[offset] == SET_VERTEX ? edgeIndex : edgeIndex++);
        if (mutationIndex < deferredCount) {
          store.getEdgeMoves().indexMoves(logIndexes[mutationIndex++]);
        }
      }
    }
    store.getWindowSummaries().refreshTrees();
  }

  /** Makes the lookups of {@link #applyMutations}, and changes nothing. */
  static void probeMutations(
      GraphStore store, byte[] array, int offset, int length, MissingPages pages) {
    MutationApplier applier = INSTANCES.get();
    for (int end = offset + length; offset < end; ) {
      byte kind = array[offset];
      int bodyOffset = applier.list.wrap(array, offset + 1).end();
      if (kind != INSERT_EDGE) {
        pages.tryRead(() -> applier.probeMutation(store, kind, array, bodyOffset));
      }
      offset = Varints.skipDelimited(array, bodyOffset);
    }
  }

  private int probeMutation(GraphStore store, byte kind, byte[] array, int bodyOffset) {
    if (kind == SET_VERTEX) {
      rowFinder.findVersion(store, list.vertex(), list.vertexHash);
    } else {
      record.wrap(array, bodyOffset);
      listReader.locate(store, list);
      listReader.findIdentity(encodePosition(0));
    }
    return 0;
  }

  /** Returns the offset after the batch. */
  private int prefetchBatch(GraphStore store, byte[] array, int offset, int end) {
    Delta delta = store.deltas[0];
    int edgeCount = 0;
    for (int count = 0; count < BATCH_SIZE && offset < end; count++) {
      byte kind = array[offset];
      list.wrap(array, offset + 1);
      if (kind == SET_VERTEX) {
        lookupPrefetcher.addVertexLookup(store, list.vertex());
      } else {
        idOffsets[edgeCount++] = offset + 1;
        delta.addSlots(list, loader);
        if (kind != INSERT_EDGE) {
          lookupPrefetcher.addEdgeLookup(store, list, record.wrap(array, list.end()));
        }
      }
      offset = Varints.skipDelimited(array, list.end());
    }
    loader.loadAddresses();
    loadNodes(delta, array, edgeCount);
    loadBlocks(delta, store.labels, array, edgeCount);
    lookupPrefetcher.loadLists();
    return offset;
  }

  private void loadNodes(Delta delta, byte[] array, int edgeCount) {
    for (int index = 0; index < edgeCount; index++) {
      nodes[index] = delta.addListNode(list.wrap(array, idOffsets[index]), loader);
    }
    loader.loadAddresses();
  }

  private void loadBlocks(Delta delta, SymbolTable labels, byte[] array, int edgeCount) {
    for (int index = 0; index < edgeCount; index++) {
      record.wrap(array, list.wrap(array, idOffsets[index]).end());
      blocks[index] =
          nodes[index] == NULL
              ? NULL
              : delta.records.addInsertionTargets(nodes[index], record, labels, loader);
    }
    loader.loadAddresses();
    for (int index = 0; index < edgeCount; index++) {
      if (blocks[index] != NULL) {
        RecordBlocks.addContent(blocks[index], RecordSets.MAX_BLOCK_BYTES, loader);
      }
    }
    loader.loadAddresses();
  }

  /** Returns the offset of the next mutation. */
  private int applyMutation(GraphStore store, byte[] array, int offset, int edgeIndex) {
    byte kind = array[offset];
    int bodyOffset = list.wrap(array, offset + 1).end();
    int end = Varints.skipDelimited(array, bodyOffset);
    if (kind == SET_VERTEX) {
      setVertex(store, array, Varints.skip(array, bodyOffset), end);
      return end;
    }
    record.wrap(array, bodyOffset);
    long oldTimestampMs = kind == INSERT_EDGE ? record.timestampMs : removeExistingEdge(store);
    store.getWindowSummaries().markChanged(list, record, kind == INSERT_EDGE, oldTimestampMs);
    EdgeMoves moves = store.getEdgeMoves();
    if (kind == DELETE_EDGE) {
      moves.addDeletion(hashEdge(array, offset + 1), oldTimestampMs);
      return end;
    }
    if (oldTimestampMs == record.timestampMs && moves.hasDeletions()) {
      oldTimestampMs = moves.getDeletedTimestampMs(hashEdge(array, offset + 1), oldTimestampMs);
    }
    if (oldTimestampMs != record.timestampMs) {
      recordMove(store, oldTimestampMs);
    }
    store.deltas[0].insertEdge(
        list, nodes[edgeIndex], blocks[edgeIndex], record, store.labels, loader);
    return end;
  }

  /**
   * Hashes {@link #list}, which starts at {@code idOffset}, and the identity of {@link #record}.
   */
  private long hashEdge(byte[] array, int idOffset) {
    return 31 * Slice.hash64(array, idOffset, list.end() - idOffset) + record.hashIdentity();
  }

  private void setVertex(GraphStore store, byte[] array, int versionOffset, int end) {
    long version = Varints.readLong(array, versionOffset);
    int offset = Varints.skip(array, versionOffset);
    long oldVersion = rowFinder.findVersion(store, list.vertex(), list.vertexHash);
    properties.wrap(array, offset, end - offset);
    store
        .getPropertyIndexes()
        .updateEntries(
            list.vertex(), list.vertexHash, oldVersion == 0 ? null : rowFinder, properties);
    Delta delta = store.deltas[0];
    delta.setVertex(list, version, properties);
    delta.vertexCountChange += Long.signum(version) - Long.signum(oldVersion);
  }

  private void recordMove(GraphStore store, long oldTimestampMs) {
    Slice listKey = list.listKey();
    store
        .getEdgeMoves()
        .addMove(
            list.vertexHash,
            ListId.getDirection(listKey),
            ListId.getLabel(listKey, store.labels, label),
            oldTimestampMs,
            record.timestampMs);
  }

  /** Returns the timestamp of the removed edge, or that of {@link #record} if there was none. */
  private long removeExistingEdge(GraphStore store) {
    EdgeRecord identity = encodePosition(0);
    EdgeRecord removed = store.deltas[0].removeRecord(list, identity, store.labels);
    if (removed != null) {
      return removed.timestampMs;
    }
    listReader.locate(store, list);
    EdgeRecord existing = listReader.findIdentity(identity);
    if (existing == null) {
      return record.timestampMs;
    }
    listReader.markDeleted(existing);
    store.deltas[0].insertTombstone(
        list, encodePosition(existing.timestampMs), store.labels, loader);
    return existing.timestampMs;
  }

  /** Returns the position with {@code timestampMs} and the identity of {@link #record}. */
  private EdgeRecord encodePosition(long timestampMs) {
    int bodyOffset = EdgeRecord.beginRecord(timestampMs, positionBuffer.clear());
    positionBuffer
        .writeRaw(
            record.array, record.identityOffset, record.versionOffset() - record.identityOffset)
        .endDelimited(bodyOffset);
    return position.wrap(positionBuffer.array(), 0);
  }
}
