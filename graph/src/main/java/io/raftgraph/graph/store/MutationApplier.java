package io.raftgraph.graph.store;

import io.raftgraph.graph.store.MutationQueue.Item;
import io.raftgraph.graph.store.MutationQueue.Kind;
import java.util.Arrays;

/**
 * Applies a {@link MutationQueue} to the active delta of a store. One mutation is a chain of
 * dependent cache misses: hash slot, node, block. The applier first follows the chains of all
 * queued mutations together, one link at a time, so that their misses overlap.
 */
final class MutationApplier {
  /** An applier keeps no state between calls. Sharing it among stores keeps it in the cache. */
  private static final ThreadLocal<MutationApplier> INSTANCES =
      ThreadLocal.withInitial(MutationApplier::new);

  private final Item[] items = new Item[MutationQueue.CAPACITY];
  private final ListId[] lists = new ListId[MutationQueue.CAPACITY];
  private final EdgeRecordEncoder[] encoders = new EdgeRecordEncoder[MutationQueue.CAPACITY];
  private final EdgeRecordEncoder positionEncoder = new EdgeRecordEncoder();
  private final CacheLineLoader loader = new CacheLineLoader();
  private final EdgePrefetcher lookupPrefetcher = new EdgePrefetcher();
  private final MergedListReader listReader = new MergedListReader();
  private final VertexCursor vertexCursor = new VertexCursor();

  private MutationApplier() {
    Arrays.setAll(items, _ -> new Item());
    Arrays.setAll(lists, _ -> new ListId());
    Arrays.setAll(encoders, _ -> new EdgeRecordEncoder());
  }

  static void applyQueue(MutationQueue queue, GraphStore store) {
    MutationApplier applier = INSTANCES.get();
    int count = queue.drainItems(applier.items);
    for (int index = 0; index < count; index++) {
      applier.encodeItem(store, index);
    }
    applier.prefetchItems(store, count);
    for (int index = 0; index < count; index++) {
      applier.applyItem(store, index);
    }
  }

  /**
   * The only step that adds symbols, so their ids follow log order however mutations are batched.
   */
  private void encodeItem(GraphStore store, int index) {
    Item item = items[index];
    if (item.kind == Kind.SET_VERTEX) {
      item.properties.wrap(encoders[index].compressProperties(store, item.properties));
      return;
    }
    lists[index].set(item.vertex, item.direction, store.labels.intern(item.label), item.label);
    if (item.kind == Kind.REMOVE_EDGE) {
      encoders[index].encodePosition(store, item.timestampMs, item.neighbor, item.key);
    } else {
      encoders[index].encodeRecord(
          store, item.timestampMs, item.neighbor, item.key, item.version, item.properties);
    }
  }

  private void prefetchItems(GraphStore store, int count) {
    Delta delta = store.deltas[0];
    for (int index = 0; index < count; index++) {
      Item item = items[index];
      if (item.kind == Kind.SET_VERTEX) {
        delta.addVertexSlot(item.vertexHash, loader);
        loader.addSnapshotSlot(store.getSnapshot(), item.vertexHash);
      } else {
        delta.addListSlot(lists[index], loader);
      }
      if (item.kind == Kind.PUT_EDGE) {
        lookupPrefetcher.addList(store, item.vertex, item.direction, item.label);
      }
    }
    loader.loadAddresses();
    for (int index = 0; index < count; index++) {
      Item item = items[index];
      if (item.kind == Kind.SET_VERTEX) {
        delta.addVertexNode(item.vertexHash, item.vertex, loader);
        loader.addSnapshotHeader(store.getSnapshot(), item.vertexHash);
      } else if (!delta.addListNode(lists[index], loader)) {
        delta.addVertexSlot(item.vertexHash, loader);
      }
    }
    loader.loadAddresses();
    for (int index = 0; index < count; index++) {
      if (items[index].kind != Kind.SET_VERTEX) {
        delta.addInsertionTargets(lists[index], encoders[index].record, loader);
      }
    }
    loader.loadAddresses();
    lookupPrefetcher.loadLists();
  }

  private void applyItem(GraphStore store, int index) {
    Item item = items[index];
    Delta delta = store.deltas[0];
    switch (item.kind) {
      case SET_VERTEX -> {
        boolean existed = vertexCursor.find(store, item.vertex);
        delta.setVertex(item.vertex, item.version, item.properties);
        delta.vertexCountChange += Long.signum(item.version) - (existed ? 1 : 0);
      }
      case INSERT_EDGE -> delta.insertEdge(lists[index], encoders[index].record);
      case PUT_EDGE -> {
        removeExistingEdge(store, item, lists[index]);
        delta.insertEdge(lists[index], encoders[index].record);
      }
      case REMOVE_EDGE -> delta.removeEdge(lists[index], encoders[index].record);
    }
  }

  private void removeExistingEdge(GraphStore store, Item item, ListId list) {
    EdgeRecord position = positionEncoder.encodePosition(store, 0, item.neighbor, item.key);
    listReader.locate(store, list);
    EdgeRecord existing = listReader.findIdentity(position);
    if (existing != null) {
      store.deltas[0].removeEdge(
          list,
          positionEncoder.encodePosition(store, existing.timestampMs, item.neighbor, item.key));
    }
  }
}
