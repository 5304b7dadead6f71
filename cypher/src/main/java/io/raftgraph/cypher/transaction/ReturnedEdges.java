package io.raftgraph.cypher.transaction;

import static io.raftgraph.cypher.transaction.ElementHashes.ENTRY_BYTES;

import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import java.util.function.LongConsumer;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.LongHashSet;

/**
 * Counts, for each vertex, the edges that reads have returned and the statement has not deleted. If
 * some remain after a {@code DETACH DELETE}, another transaction has deleted them since.
 */
final class ReturnedEdges {
  private final LongHashSet returnedHashes = new LongHashSet();
  private final LongHashSet deletedHashes = new LongHashSet();
  private final Long2LongCounterMap countsByVertexHash = new Long2LongCounterMap(0);
  private final LongConsumer retainBytes;

  ReturnedEdges(LongConsumer retainBytes) {
    this.retainBytes = retainBytes;
  }

  void addEdge(EdgeId id) {
    if (returnedHashes.add(ElementHashes.hashEdge(id))) {
      int vertexCount = countsByVertexHash.size();
      changeCounts(id, 1);
      retainBytes.accept(
          ENTRY_BYTES / 2 + (long) ENTRY_BYTES * (countsByVertexHash.size() - vertexCount));
    }
  }

  void markDeleted(EdgeId id) {
    long hash = ElementHashes.hashEdge(id);
    if (returnedHashes.contains(hash) && deletedHashes.add(hash)) {
      retainBytes.accept(ENTRY_BYTES / 2);
      changeCounts(id, -1);
    }
  }

  boolean hasEdges(VertexId vertex) {
    return countsByVertexHash.get(ElementHashes.hashVertex(vertex)) > 0;
  }

  private void changeCounts(EdgeId id, long difference) {
    countsByVertexHash.addAndGet(ElementHashes.hashVertex(id.source()), difference);
    countsByVertexHash.addAndGet(ElementHashes.hashVertex(id.target()), difference);
  }
}
