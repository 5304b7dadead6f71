package io.raftgraph.cypher.transaction;

import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.graph.PropertySelection;
import io.raftgraph.cypher.graph.TimeWindow;
import io.raftgraph.cypher.value.Direction;
import io.raftgraph.cypher.value.VertexId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The union of the reads of whole lists of in edges, whose sources the statement can tell. */
final class InListSummary {
  private final Set<String> labels = new HashSet<>();
  private final Set<String> targetLabels = new HashSet<>();
  private boolean hasAllLabels;
  private long readCount;

  /** Null if the reads have several vertices. */
  private @Nullable VertexId onlyTarget;

  void addRead(EdgeReads.Selection selection) {
    VertexId target = selection.source().vertex();
    onlyTarget = readCount++ == 0 || target.equals(onlyTarget) ? target : null;
    labels.addAll(selection.labels());
    hasAllLabels |= selection.labels().isEmpty();
    targetLabels.add(target.label());
  }

  long getReadCount() {
    return readCount;
  }

  /** Selects at least those out edges of {@code sources} that one of the reads could return. */
  Expansion createExpansion(List<VertexId> sources, Set<String> propertyNames) {
    return new Expansion(
        sources.stream().map(id -> new Expansion.Source(id, onlyTarget, TimeWindow.ALL)).toList(),
        Direction.OUT,
        hasAllLabels ? Set.of() : labels,
        targetLabels,
        List.of(),
        List.of(),
        Expansion.NO_LIMIT,
        new PropertySelection(false, propertyNames));
  }
}
