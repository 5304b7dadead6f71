package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.EdgePrefetcher;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;

/**
 * Loads the edge lists of several {@link LocalRead} requests into the processor's cache. Reusable.
 */
public final class ReadPrefetcher {
  private final EdgePrefetcher lists = new EdgePrefetcher();
  private final ExpandParameters selection = new ExpandParameters();
  private final WireReader request = new WireReader();
  private final WireReader parameters = new WireReader();
  private final Slice vertex = new Slice();
  private int vertexCount;

  /**
   * Adds the lists that a request names. {@code store} must not change until {@link #loadLists}.
   */
  public void addRequest(GraphStore store, byte[] requestBytes) {
    // The two limits precede the parameters.
    request.wrap(requestBytes, 0, requestBytes.length).readVarint();
    request.readVarint();
    int parametersLength = request.readVarint32();
    parameters.wrap(requestBytes, request.skip(parametersLength), parametersLength);
    if (parameters.readByte() != LocalOperator.EXPAND) {
      return;
    }
    selection.readListSelection(parameters);
    while (request.hasRemaining() && !lists.isFull() && !selection.labels.isEmpty()) {
      vertex.readDelimited(request);
      LocalRead.readArgument(request);
      addListsOfVertex(store);
      vertexCount++;
    }
  }

  /** Returns whether the lists of a further request might not fit the batch. */
  public boolean isBatchComplete() {
    return vertexCount >= EdgePrefetcher.MAX_LIST_COUNT / 2;
  }

  public void loadLists() {
    vertexCount = 0;
    lists.loadLists();
  }

  private void addListsOfVertex(GraphStore store) {
    for (int index = 0; index < selection.labels.size(); index++) {
      if (selection.followsOut) {
        lists.addList(
            store,
            vertex,
            EdgeDirection.OUT,
            selection.labels.get(index),
            selection.fromMs,
            selection.limit);
      }
      if (selection.followsIn) {
        lists.addList(
            store,
            vertex,
            EdgeDirection.IN,
            selection.labels.get(index),
            selection.fromMs,
            selection.limit);
      }
    }
  }
}
