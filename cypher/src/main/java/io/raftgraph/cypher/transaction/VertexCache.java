package io.raftgraph.cypher.transaction;

import static java.util.Objects.requireNonNull;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.graph.Graph;
import io.raftgraph.cypher.graph.Vertex;
import io.raftgraph.cypher.value.VertexId;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The stored vertices that one statement has read. A statement that writes keeps them all, so that
 * the version that it expects is the one whose properties it used.
 */
final class VertexCache {
  private static final int ENTRY_BYTES = 96;

  /** {@code vertex} is null if it does not exist. */
  private record Entry(@Nullable Vertex vertex, long bytes) {}

  private final Graph graph;
  private final Budget budget;
  private final long capacityBytes;
  private final LinkedHashMap<VertexId, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long sizeBytes;

  VertexCache(Graph graph, Budget budget, boolean keepsAll) {
    this.graph = graph;
    this.budget = budget;
    capacityBytes = keepsAll ? Long.MAX_VALUE : budget.getLimits().maxMemoryBytes() / 4;
  }

  @Nullable Vertex findVertex(VertexId id) {
    if (!entries.containsKey(id)) {
      load(List.of(id));
    }
    return requireNonNull(entries.get(id)).vertex();
  }

  /** Reads those of {@code ids} that are not cached, in one batch. */
  void load(Collection<VertexId> ids) {
    Set<VertexId> missing = new LinkedHashSet<>();
    for (VertexId id : ids) {
      if (entries.get(id) == null) {
        missing.add(id);
      }
    }
    if (missing.isEmpty()) {
      return;
    }
    budget.checkDeadline();
    for (Vertex vertex : graph.getVertices(List.copyOf(missing), budget)) {
      missing.remove(vertex.id());
      add(vertex.id(), vertex);
    }
    for (VertexId id : missing) {
      add(id, null);
    }
  }

  void clear() {
    entries.clear();
    budget.release(sizeBytes);
    sizeBytes = 0;
  }

  void add(VertexId id, @Nullable Vertex vertex) {
    if (entries.containsKey(id)) {
      return;
    }
    long bytes =
        ENTRY_BYTES
            + budget.estimateBytes(id)
            + (vertex == null ? 0 : budget.estimateBytes(vertex.properties()));
    while (sizeBytes + bytes > capacityBytes && !entries.isEmpty()) {
      long evictedBytes = entries.pollFirstEntry().getValue().bytes();
      sizeBytes -= evictedBytes;
      budget.release(evictedBytes);
    }
    sizeBytes += budget.retain(bytes);
    entries.put(id, new Entry(vertex, bytes));
  }
}
