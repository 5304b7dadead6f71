package io.raftgraph.cypher.transaction;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import java.util.HashMap;
import java.util.Map;

/**
 * The version at which a statement first read each edge. Rows hold edges as they were read, so two
 * patterns can bind two versions of one edge. A write must expect the first, whose properties it
 * may have used.
 */
final class EdgeVersions {
  /** An entry with its identity, without the characters of the keys. */
  private static final int ENTRY_BYTES = 192;

  private final Budget budget;
  private final Map<EdgeId, Long> firstVersions = new HashMap<>();
  private boolean isEnabled;
  private long sizeBytes;

  EdgeVersions(Budget budget) {
    this.budget = budget;
  }

  void enableRecording() {
    isEnabled = true;
  }

  /** Ignores an edge that was read without its properties, and so without its version. */
  void recordRead(Edge edge) {
    EdgeId id = edge.id();
    if (isEnabled && edge.version() != 0 && firstVersions.putIfAbsent(id, edge.version()) == null) {
      sizeBytes +=
          budget.retain(
              ENTRY_BYTES
                  + (long) id.key().length()
                  + id.source().key().length()
                  + id.target().key().length());
    }
  }

  long getExpectedVersion(Edge edge) {
    return Math.min(edge.version(), firstVersions.getOrDefault(edge.id(), Long.MAX_VALUE));
  }

  void clear() {
    firstVersions.clear();
    budget.release(sizeBytes);
    sizeBytes = 0;
  }
}
