package io.raftgraph.cypher.transaction;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import java.util.HashMap;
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

  private final Incarnations incarnations;
  private final Set<EdgeId> outdatedEdges = new LinkedHashSet<>();

  /** An entry is empty if the edge is deleted. */
  private final Map<EdgeId, Optional<Edge>> refreshedEdges = new HashMap<>();

  private long batchCount;
  private long rowCount;

  CommittedBatches(Incarnations incarnations) {
    this.incarnations = incarnations;
  }

  /** Records that the writes in {@code buffer} were applied, for {@code batchRowCount} rows. */
  void addBatch(WriteBuffer buffer, int batchRowCount, Budget budget) {
    batchCount++;
    rowCount += batchRowCount;
    for (EdgeId id : buffer.edges.keySet()) {
      boolean isKnown = outdatedEdges.remove(id) || refreshedEdges.remove(id) != null;
      budget.retain(isKnown ? 0 : 4L * ENTRY_BYTES + id.key().length());
      if (buffer.isDeleted(id)) {
        incarnations.endIncarnation(id);
      } else {
        outdatedEdges.add(id);
      }
    }
    for (VertexId id : buffer.vertices.keySet()) {
      if (buffer.isDeleted(id)) {
        budget.retain(ENTRY_BYTES);
        incarnations.endIncarnation(id);
      }
    }
  }

  /**
   * Returns {@code edge}, whose incarnation is current, as the batches have left it, or null if
   * another transaction has deleted it since.
   */
  @Nullable Edge findCurrent(Edge edge, StoredGraph graph) {
    if (batchCount == 0) {
      return edge;
    }
    if (outdatedEdges.contains(edge.id())) {
      refreshEdges(edge.id(), graph);
    }
    return refreshedEdges.getOrDefault(edge.id(), Optional.of(edge)).orElse(null);
  }

  /** Rows use their edges mostly in the order in which they wrote them. */
  private void refreshEdges(EdgeId needed, StoredGraph graph) {
    List<EdgeId> ids =
        Stream.concat(Stream.of(needed), outdatedEdges.stream().limit(REFRESH_BATCH_SIZE))
            .distinct()
            .toList();
    for (EdgeId id : ids) {
      outdatedEdges.remove(id);
      refreshedEdges.put(id, Optional.empty());
    }
    for (Edge edge : graph.getEdges(ids)) {
      graph.budget().retain(graph.budget().estimateBytes(edge));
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
