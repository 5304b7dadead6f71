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
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The stored vertices that one statement has read, so that it sees each in one state. A statement
 * that may need whole vertices again evicts only at its memory limit, and any other at a quarter of
 * it. {@link EvictedVertices} then serves or checks a second read.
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
  private final boolean isWriting;
  private final boolean evictsEarly;
  private final PropertySelection namedProperties;
  private final long minCapacityBytes;
  private final EvictedVertices evicted;
  private final BiConsumer<VertexId, @Nullable Vertex> onEvicted;
  private final LinkedHashMap<VertexId, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long sizeBytes;

  /** {@code onEvicted} receives each evicted vertex, with null if it does not exist. */
  VertexCache(
      StoredGraph graph,
      boolean isWriting,
      VertexUsage usage,
      BiConsumer<VertexId, @Nullable Vertex> onEvicted) {
    this.graph = graph;
    this.isWriting = isWriting;
    this.onEvicted = onEvicted;
    budget = graph.budget();
    minCapacityBytes = budget.getLimits().maxMemoryBytes() / 16;
    namedProperties = new PropertySelection(false, usage.propertyNames());
    boolean rereadsNames = usage.mayRevisit() && !namedProperties.isEmpty();
    evictsEarly = !isWriting && !(rereadsNames && usage.readsWhole());
    evicted =
        new EvictedVertices(rereadsNames && evictsEarly ? usage.propertyNames() : Set.of(), budget);
    if (isWriting) {
      evicted.useAllProperties();
    }
    budget.setReclaimer(() -> tryEvictEntry() || evicted.tryDropValues());
  }

  boolean isWriting() {
    return isWriting;
  }

  /**
   * Records that the statement uses a result of {@link #findVertex} for more than its existence.
   */
  void useAllProperties() {
    evicted.useAllProperties();
  }

  @Nullable Vertex findVertex(VertexId id) {
    if (!covers(id, PropertySelection.ALL)) {
      load(List.of(id), PropertySelection.ALL);
    }
    return requireNonNull(entries.get(id)).vertex();
  }

  /** Like {@link #findVertex}, but the result may lack its version and all other properties. */
  @Nullable Vertex findVertexWith(VertexId id, String propertyName) {
    evicted.useProperty(propertyName);
    Entry entry = entries.get(id);
    if (entry == null && tryRestore(id, new PropertySelection(false, Set.of(propertyName)))) {
      entry = entries.get(id);
    }
    return entry != null && entry.selection().contains(propertyName)
        ? entry.vertex()
        : findVertex(id);
  }

  /** Reads those of {@code ids} that are not cached with {@code required}, in one batch. */
  void load(Collection<VertexId> ids, PropertySelection required) {
    Set<VertexId> missing = new LinkedHashSet<>();
    PropertySelection selection = required;
    for (VertexId id : ids) {
      if (!covers(id, required) && !tryRestore(id, required)) {
        missing.add(id);
        // The new entry must serve the readers of the one that it replaces.
        selection =
            entries.containsKey(id) ? PropertySelection.ALL : evicted.widenSelection(id, selection);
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
      add(id, null, PropertySelection.ALL);
    }
  }

  /** Adds {@code vertex}, unless an earlier read has all that the statement names of it. */
  void addScanned(Vertex vertex) {
    if (namedProperties.isEmpty()
        || !(covers(vertex.id(), namedProperties) || tryRestore(vertex.id(), namedProperties))) {
      add(vertex.id(), vertex, PropertySelection.ALL);
    }
  }

  /** Passes each vertex with its stored state, which is null if it does not exist. */
  void visitEntries(BiConsumer<VertexId, @Nullable Vertex> visitor) {
    // An allocation of the visitor can evict entries.
    for (Map.Entry<VertexId, Entry> entry : List.copyOf(entries.entrySet())) {
      visitor.accept(entry.getKey(), entry.getValue().vertex());
    }
  }

  void clear() {
    entries.clear();
    evicted.clear();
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

  /** Caches {@code id} again as it was evicted, if its values of {@code required} are kept. */
  private boolean tryRestore(VertexId id, PropertySelection required) {
    EvictedVertices.KeptState state =
        entries.containsKey(id) ? null : evicted.findKeptState(id, required);
    if (state != null) {
      putEntry(id, state.vertex(), state.selection());
    }
    return state != null;
  }

  private boolean covers(VertexId id, PropertySelection required) {
    Entry entry = entries.get(id);
    return entry != null && entry.selection().containsAll(required);
  }

  private void add(VertexId id, @Nullable Vertex vertex, PropertySelection selection) {
    if (covers(id, selection)) {
      return;
    }
    evicted.checkVertex(id, vertex);
    putEntry(id, vertex, selection);
  }

  private void putEntry(VertexId id, @Nullable Vertex vertex, PropertySelection selection) {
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
    boolean mayEvict = evictsEarly;
    while (mayEvict
        && sizeBytes + evicted.getSizeBytes() + bytes > budget.getLimits().maxMemoryBytes() / 4) {
      mayEvict = tryEvictEntry();
    }
    budget.retain(bytes);
    sizeBytes += bytes;
    entries.put(id, new Entry(vertex, selection, bytes));
  }

  /** Evicts the least recently used entry, unless the cache would be too small for a batch. */
  private boolean tryEvictEntry() {
    if (sizeBytes <= minCapacityBytes) {
      return false;
    }
    Map.Entry<VertexId, Entry> eldest = entries.pollFirstEntry();
    Entry entry = eldest.getValue();
    sizeBytes -= entry.bytes();
    budget.release(entry.bytes());
    evicted.addVertex(eldest.getKey(), entry.vertex(), entry.selection());
    onEvicted.accept(eldest.getKey(), entry.vertex());
    return true;
  }
}
