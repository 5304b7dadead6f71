package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.EdgePrefetcher;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;

/**
 * Loads the edge lists and vertices of several {@link LocalRead} requests into the processor's
 * cache. Reusable.
 */
public final class ReadPrefetcher {
  private final EdgePrefetcher lists = new EdgePrefetcher();
  private final ExpandParameters selection = new ExpandParameters();
  private final WireReader request = new WireReader();
  private final WireReader parameters = new WireReader();
  private final Slice item = new Slice();
  private int vertexCount;
  private boolean readsVertices;
  private boolean readsCache;

  /**
   * Adds the lists that a request names. {@code store} must not change until {@link #loadLists}.
   */
  public void addRequest(GraphStore store, byte[] requestBytes) {
    // The two limits precede the parameters.
    request.wrap(requestBytes, 0, requestBytes.length).readVarint();
    request.readVarint();
    boolean namesLists = selectLists(request);
    while (namesLists && request.hasRemaining() && !lists.isFull()) {
      addListsOfVertex(store, item.readDelimited(request), LocalRead.readArgument(request));
      vertexCount++;
    }
  }

  /**
   * Reads an operator's delimited parameters from {@code input}, and returns whether they name edge
   * lists or read vertices.
   */
  public boolean selectLists(WireReader input) {
    int parametersLength = input.readVarint32();
    parameters.wrap(input.array(), input.skip(parametersLength), parametersLength);
    int operatorId = parameters.readByte();
    readsVertices = operatorId == LocalOperator.GET_VERTEX;
    if (operatorId != LocalOperator.EXPAND) {
      readsCache = readsVertices && !GetVertexOperator.readIncludesDegrees(parameters);
      return readsVertices;
    }
    selection.readListSelection(parameters);
    readsCache = selection.readsListHead;
    return !selection.labels.isEmpty();
  }

  /** Returns whether {@link CacheReader} can run the operator of the last {@link #selectLists}. */
  public boolean readsCache() {
    return readsCache;
  }

  /** Returns the cache's hash of a vertex's entry. Requires {@link #readsCache}. */
  public long hashCacheEntry(long vertexHash) {
    return readsVertices ? StoreCache.hashRow(vertexHash) : selection.hashList(vertexHash);
  }

  /** Returns whether the lists of a further request might not fit the batch. */
  public boolean isBatchComplete() {
    return vertexCount >= EdgePrefetcher.MAX_LIST_COUNT / 2;
  }

  public boolean isFull() {
    return lists.isFull();
  }

  public void loadLists() {
    vertexCount = 0;
    lists.loadLists();
  }

  /** Adds what {@link CacheReader#loadItem} reads. Requires {@link #readsCache}. */
  public void addCacheMiss(GraphStore store, Slice vertex) {
    if (readsVertices) {
      lists.addRowRead(store, vertex);
    } else {
      addLists(store, vertex, Long.MIN_VALUE);
    }
  }

  /** Adds the row or the lists of {@code vertex} that the last {@link #selectLists} named. */
  public void addListsOfVertex(GraphStore store, Slice vertex, long argument) {
    if (readsVertices) {
      lists.addRowRead(store, vertex);
    } else {
      addLists(store, vertex, selection.getFromMs(argument));
    }
  }

  private void addLists(GraphStore store, Slice vertex, long fromMs) {
    for (int index = 0; index < selection.labels.size(); index++) {
      if (selection.followsOut) {
        lists.addList(
            store,
            vertex,
            EdgeDirection.OUT,
            selection.labels.get(index),
            fromMs,
            selection.expectedEdgeCount);
      }
      if (selection.followsIn) {
        lists.addList(
            store,
            vertex,
            EdgeDirection.IN,
            selection.labels.get(index),
            fromMs,
            selection.expectedEdgeCount);
      }
    }
  }
}
