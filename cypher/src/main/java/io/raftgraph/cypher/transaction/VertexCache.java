package io.raftgraph.cypher.transaction;

import static java.util.Objects.requireNonNull;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.PropertySelection;
import io.raftgraph.cypher.graph.Vertex;
import io.raftgraph.cypher.value.VertexId;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The stored vertices that one statement has read. A statement that writes keeps them all, so that
 * the version that it expects is the one whose properties it used.
 */
final class VertexCache {
  private static final int ENTRY_BYTES = 96;

  /**
   * {@code vertex} is null if it does not exist, and may lack the properties outside {@code
   * selection}.
   */
  private record Entry(@Nullable Vertex vertex, PropertySelection selection, long bytes) {}

  private final StoredGraph graph;
  private final Budget budget;
  private final long capacityBytes;
  private final LinkedHashMap<VertexId, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long sizeBytes;

  VertexCache(StoredGraph graph, Budget budget, boolean keepsAll) {
    this.graph = graph;
    this.budget = budget;
    capacityBytes = keepsAll ? Long.MAX_VALUE : budget.getLimits().maxMemoryBytes() / 4;
  }

  boolean keepsAll() {
    return capacityBytes == Long.MAX_VALUE;
  }

  @Nullable Vertex findVertex(VertexId id) {
    if (!covers(id, PropertySelection.ALL)) {
      load(List.of(id), PropertySelection.ALL);
    }
    return requireNonNull(entries.get(id)).vertex();
  }

  /** Like {@link #findVertex}, but the result may lack its version and all other properties. */
  @Nullable Vertex findVertexWith(VertexId id, String propertyName) {
    Entry entry = entries.get(id);
    return entry != null && entry.selection().contains(propertyName)
        ? entry.vertex()
        : findVertex(id);
  }

  /** Reads those of {@code ids} that are not cached with {@code required}, in one batch. */
  void load(Collection<VertexId> ids, PropertySelection required) {
    Set<VertexId> missing = new LinkedHashSet<>();
    PropertySelection selection = required;
    for (VertexId id : ids) {
      if (!covers(id, required)) {
        missing.add(id);
        // The new entry must serve the readers of the one that it replaces.
        selection = entries.containsKey(id) ? PropertySelection.ALL : selection;
      }
    }
    if (missing.isEmpty()) {
      return;
    }
    for (Vertex vertex : graph.getVertices(missing, selection)) {
      missing.remove(vertex.id());
      add(vertex.id(), vertex, selection);
    }
    for (VertexId id : missing) {
      add(id, null);
    }
  }

  void add(VertexId id, @Nullable Vertex vertex) {
    add(id, vertex, PropertySelection.ALL);
  }

  /** Passes each vertex with its stored state, which is null if it does not exist. */
  void visitEntries(BiConsumer<VertexId, @Nullable Vertex> visitor) {
    entries.forEach((id, entry) -> visitor.accept(id, entry.vertex()));
  }

  void clear() {
    entries.clear();
    budget.release(sizeBytes);
    sizeBytes = 0;
  }

  /** A predicate may have accepted the vertex by the values that were read first. */
  private static void requireSameValues(Entry partial, @Nullable Vertex whole) {
    Vertex first = partial.vertex();
    for (String name : partial.selection().names()) {
      if (!Objects.equals(
          first == null ? null : first.properties().get(name),
          whole == null ? null : whole.properties().get(name))) {
        throw new CypherException(
            ErrorKind.WRITE_CONFLICT,
            "The property "
                + CypherException.quote(name)
                + " of a node changed between two reads of this statement; retry");
      }
    }
  }

  private boolean covers(VertexId id, PropertySelection required) {
    Entry entry = entries.get(id);
    return entry != null && entry.selection().containsAll(required);
  }

  private void add(VertexId id, @Nullable Vertex vertex, PropertySelection selection) {
    if (covers(id, selection)) {
      return;
    }
    Entry replaced = entries.remove(id);
    if (replaced != null) {
      requireSameValues(replaced, vertex);
      sizeBytes -= replaced.bytes();
      budget.release(replaced.bytes());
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
    entries.put(id, new Entry(vertex, selection, bytes));
  }
}
