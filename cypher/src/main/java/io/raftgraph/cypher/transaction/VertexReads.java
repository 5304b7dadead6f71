package io.raftgraph.cypher.transaction;

import static io.raftgraph.cypher.transaction.ElementHashes.ENTRY_BYTES;
import static io.raftgraph.cypher.transaction.ElementHashes.MISSING;
import static io.raftgraph.cypher.transaction.ElementHashes.hashVertex;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.graph.Condition;
import io.raftgraph.cypher.graph.Vertex;
import io.raftgraph.cypher.value.Comparisons;
import io.raftgraph.cypher.value.Values;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads of vertices: the scans, and the vertices that {@link VertexCache} has forgotten after a
 * batch. Of those it keeps a fingerprint of what the statement has used, so that a long statement
 * does not fail because another property has changed.
 */
final class VertexReads {
  private static final int SCAN_BYTES = 256;
  private static final long ABSENT = 0;

  /** An edge has created the vertex, with an unknown version and no properties. */
  private static final long CREATED_BY_EDGE = -2;

  /** A scan that has reached its end, and the hashes of the vertices that it has returned. */
  private record Scan(@Nullable String label, List<Condition> conditions, LongHashSet returned) {
    boolean omits(Vertex vertex, long hash) {
      return (label == null || label.equals(vertex.id().label()))
          && !returned.contains(hash)
          && Condition.meetsAll(vertex.properties(), conditions);
    }
  }

  private final Budget budget;

  /** The scans with an equality, by its property and the equivalence key of each of its values. */
  private final Map<Map.Entry<String, Object>, List<Scan>> scansByValue = new HashMap<>();

  private final List<Scan> otherScans = new ArrayList<>();
  private final SortedSet<String> usedNames = new TreeSet<>();
  private boolean usesAllProperties;

  /** The version of such a vertex stands for its edges too. */
  private final LongHashSet expandedVertices = new LongHashSet();

  private final Long2LongHashMap firstFingerprints = new Long2LongHashMap(MISSING);

  /** What the statement's own batches have since made of a vertex. */
  private final Long2LongHashMap committedFingerprints = new Long2LongHashMap(MISSING);

  private long sizeBytes;

  VertexReads(Budget budget) {
    this.budget = budget;
  }

  void useProperty(String name) {
    if (!usesAllProperties && usedNames.add(name)) {
      retainBytes(ENTRY_BYTES + budget.estimateBytes(name));
    }
  }

  void useAllProperties() {
    usesAllProperties = true;
  }

  void addExpanded(VertexId id) {
    if (expandedVertices.add(hashVertex(id))) {
      retainBytes(ENTRY_BYTES / 2);
    }
  }

  /** Adds {@code id} to the vertices that a running scan has {@code returned}. */
  void addScanned(LongHashSet returned, VertexId id) {
    returned.add(hashVertex(id));
    retainBytes(ENTRY_BYTES / 2);
  }

  void addScan(@Nullable String label, List<Condition> conditions, LongHashSet returned) {
    Scan scan = new Scan(label, conditions, returned);
    retainBytes(SCAN_BYTES);
    conditions.forEach(condition -> retainBytes(budget.estimateBytes(condition.value())));
    for (Condition condition : conditions) {
      boolean isList = condition.relation() == Condition.Relation.IN;
      if (isList || condition.relation() == Condition.Relation.EQ) {
        for (Object value :
            isList ? Values.asList(condition.value()) : List.of(condition.value())) {
          retainBytes(3L * ENTRY_BYTES);
          scansByValue
              .computeIfAbsent(toValueKey(condition.property(), value), _ -> new ArrayList<>(1))
              .add(scan);
        }
        return;
      }
    }
    otherScans.add(scan);
  }

  /** No property may be used for the first time after this, unless all are. */
  void addForgotten(VertexId id, @Nullable Vertex stored) {
    long hash = hashVertex(id);
    if (firstFingerprints.putIfAbsent(hash, computeFingerprint(hash, stored)) == MISSING) {
      retainBytes(ENTRY_BYTES);
    }
  }

  /** Like {@link #addForgotten}, but the statement may go on to use any property. */
  void addEvicted(VertexId id, @Nullable Vertex stored) {
    if (firstFingerprints.putIfAbsent(hashVertex(id), stored == null ? ABSENT : stored.version())
        == MISSING) {
      retainBytes(ENTRY_BYTES);
    }
  }

  /** {@code committed} is null if an edge has created the vertex. */
  void addCommitted(VertexId id, @Nullable Vertex committed) {
    long hash = hashVertex(id);
    if (firstFingerprints.containsKey(hash) || !scansByValue.isEmpty() || !otherScans.isEmpty()) {
      long fingerprint = committed == null ? CREATED_BY_EDGE : computeFingerprint(hash, committed);
      if (committedFingerprints.put(hash, fingerprint) == MISSING) {
        retainBytes(ENTRY_BYTES);
      }
    }
  }

  /** Returns whether each read had the result that it has if the vertex is {@code stored}. */
  boolean agreesWith(VertexId id, @Nullable Vertex stored) {
    long hash = hashVertex(id);
    long first = firstFingerprints.get(hash);
    long committed = committedFingerprints.get(hash);
    if (committed != MISSING && hasFingerprint(hash, stored, committed)) {
      return true;
    }
    if (first != MISSING && (committed != MISSING || !hasFingerprint(hash, stored, first))) {
      return false;
    }
    return stored == null || findScans(stored).noneMatch(scan -> scan.omits(stored, hash));
  }

  void releaseMemory() {
    budget.release(sizeBytes);
  }

  private Stream<Scan> findScans(Vertex stored) {
    budget.countSteps(otherScans.size());
    return scansByValue.isEmpty()
        ? otherScans.stream()
        : Stream.concat(
            otherScans.stream(),
            stored.properties().entrySet().stream()
                .map(property -> toValueKey(property.getKey(), property.getValue()))
                .flatMap(key -> scansByValue.getOrDefault(key, List.of()).stream()));
  }

  private boolean hasFingerprint(long hash, @Nullable Vertex stored, long fingerprint) {
    return fingerprint == CREATED_BY_EDGE
        ? stored != null && stored.properties().isEmpty()
        : (stored != null && stored.version() == fingerprint)
            || computeFingerprint(hash, stored) == fingerprint;
  }

  private long computeFingerprint(long hash, @Nullable Vertex stored) {
    if (stored == null) {
      return ABSENT;
    }
    return usesAllProperties || expandedVertices.contains(hash)
        ? stored.version()
        : ElementHashes.hashProperties(stored.properties(), usedNames);
  }

  private static Map.Entry<String, Object> toValueKey(String property, Object value) {
    return Map.entry(property, Comparisons.toEquivalenceKey(value));
  }

  private void retainBytes(long bytes) {
    // This can evict vertices, which changes sizeBytes.
    budget.retain(bytes);
    sizeBytes += bytes;
  }
}
