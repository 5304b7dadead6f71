package io.raftgraph.cypher.transaction;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.Graph;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What {@code CALL {} IN TRANSACTIONS} has committed. Rows hold edges as they were read, so those
 * that a batch has changed are read again when they are next used.
 */
final class CommittedBatches {
  private static final int ENTRY_BYTES = 64;
  private static final int REFRESH_BATCH_SIZE = 256;

  private final Graph graph;
  private final Set<VertexId> deletedVertices = new HashSet<>();
  private final Set<EdgeId> outdatedEdges = new LinkedHashSet<>();

  /** An entry is empty if the edge is deleted. */
  private final Map<EdgeId, Optional<Edge>> refreshedEdges = new HashMap<>();

  private long batchCount;
  private long rowCount;

  CommittedBatches(Graph graph) {
    this.graph = graph;
  }

  /** Records that the writes in {@code buffer} were applied, for {@code batchRowCount} rows. */
  void addBatch(WriteBuffer buffer, int batchRowCount, Budget budget) {
    batchCount++;
    rowCount += batchRowCount;
    for (VertexId id : buffer.vertices.keySet()) {
      if (buffer.isDeleted(id) && deletedVertices.add(id)) {
        budget.retain(ENTRY_BYTES);
      }
    }
    budget.countSteps(refreshedEdges.size());
    refreshedEdges.replaceAll((id, edge) -> buffer.isDeleted(id) ? Optional.empty() : edge);
    for (EdgeId id : buffer.edges.keySet()) {
      if (outdatedEdges.add(id) && refreshedEdges.remove(id) == null) {
        budget.retain(4L * ENTRY_BYTES + id.key().length());
      }
    }
  }

  boolean hasDeleted(VertexId id) {
    return deletedVertices.contains(id);
  }

  /** Returns {@code edge} as the batches have left it, or null if they have deleted it. */
  @Nullable Edge findCurrent(Edge edge, Budget budget) {
    if (batchCount == 0) {
      return edge;
    }
    EdgeId id = edge.id();
    if (outdatedEdges.contains(id)
        || (!refreshedEdges.containsKey(id)
            && (hasDeleted(id.source()) || hasDeleted(id.target())))) {
      refreshEdges(id, budget);
    }
    return refreshedEdges.getOrDefault(id, Optional.of(edge)).orElse(null);
  }

  /** Rows use their edges mostly in the order in which they wrote them. */
  private void refreshEdges(EdgeId needed, Budget budget) {
    List<EdgeId> ids =
        Stream.concat(Stream.of(needed), outdatedEdges.stream().limit(REFRESH_BATCH_SIZE))
            .distinct()
            .toList();
    for (EdgeId id : ids) {
      outdatedEdges.remove(id);
      refreshedEdges.put(id, Optional.empty());
    }
    for (Edge edge : graph.getEdges(ids, budget)) {
      budget.retain(budget.estimateBytes(edge));
      refreshedEdges.put(edge.id(), Optional.of(edge));
    }
  }

  /** Once a batch is committed, no error may make a driver run the statement again. */
  CypherException describeFailure(CypherException failure) {
    return batchCount == 0
        ? failure
        : new CypherException(
            ErrorKind.PARTIALLY_APPLIED,
            "The statement failed after %d transactions had committed the first %d rows of CALL IN TRANSACTIONS: %s"
                .formatted(batchCount, rowCount, failure.getMessage()));
  }
}
