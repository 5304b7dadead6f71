package io.raftgraph.cypher.transaction;

import static io.raftgraph.cypher.transaction.ElementHashes.ENTRY_BYTES;
import static io.raftgraph.cypher.transaction.ElementHashes.MISSING;

import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import java.util.function.LongConsumer;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2LongHashMap;

/**
 * Counts, for each vertex, the edges that reads have returned and the statement has not deleted. If
 * some remain after a {@code DETACH DELETE}, another transaction has deleted them since.
 */
final class ReturnedEdges {
  private static final long COUNTED = 1;
  private static final long DELETED = 0;

  private final Long2LongHashMap statesByEdgeHash = new Long2LongHashMap(MISSING);
  private final Long2LongCounterMap countsByVertexHash = new Long2LongCounterMap(0);
  private final LongConsumer retainBytes;

  ReturnedEdges(LongConsumer retainBytes) {
    this.retainBytes = retainBytes;
  }

  void addEdge(EdgeId id) {
    if (statesByEdgeHash.putIfAbsent(ElementHashes.hashEdge(id), COUNTED) == MISSING) {
      int vertexCount = countsByVertexHash.size();
      changeCounts(id, 1);
      retainBytes.accept(ENTRY_BYTES * (1L + countsByVertexHash.size() - vertexCount));
    }
  }

  void markDeleted(EdgeId id) {
    if (statesByEdgeHash.replace(ElementHashes.hashEdge(id), COUNTED, DELETED)) {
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
