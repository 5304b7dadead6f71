package io.raftgraph.cypher.execution;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.semantic.Term;
import io.raftgraph.cypher.semantic.Update;
import io.raftgraph.cypher.transaction.GraphReader;
import io.raftgraph.cypher.transaction.StorableValues;
import io.raftgraph.cypher.value.Comparisons;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.Values;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the keys of the elements that one row of a {@code MERGE} creates, so that the commits of
 * concurrent merges of one pattern conflict. See journal/merge-without-key.md.
 *
 * <p>An element without a given key has a sequence of keys that is derived from the pattern, and
 * takes a free one. Earlier elements keep theirs when their properties change. The search depends
 * only on which keys are taken, so a later merge chooses the same key or reads its occupant.
 */
final class MergeKeys {
  /**
   * The vertices of a pattern precede its edges.
   *
   * @param readsNewElement whether {@code properties} has its final value only once the preceding
   *     elements exist
   */
  record Element(Update create, Evaluator properties, boolean readsNewElement) {}

  private final Object[] slots;
  private final GraphReader reader;
  private final Map<Integer, String> freeKeysBySlot = new HashMap<>();
  private final Map<Integer, VertexId> newVerticesBySlot = new HashMap<>();
  private final Map<Integer, VertexId> matchingVerticesBySlot = new HashMap<>();
  private final Set<Object> chosenIds = new HashSet<>();
  private final Set<EdgeId> matchingEdges = new HashSet<>();
  private boolean hasTakenKey;
  private int unmatchedCount;

  MergeKeys(List<Element> elements, Object[] slots, Execution execution) {
    this.slots = slots;
    reader = execution.getReader();
    List<Map<String, Object>> properties = new ArrayList<>();
    for (Element element : elements) {
      Object value = element.properties().evaluateOrNull(slots, execution);
      execution.getBudget().countOperand(value);
      unmatchedCount += element.readsNewElement() ? 1 : 0;
      properties.add(value instanceof Map<?, ?> ? Values.asMap(value) : Map.of());
    }
    for (int index = 0; index < elements.size(); index++) {
      if (elements.get(index).create() instanceof Update.CreateVertex create) {
        addVertex(create, properties.get(index), elements, properties);
      } else if (elements.get(index).create() instanceof Update.CreateEdge create) {
        addEdge(create, properties.get(index));
      }
    }
  }

  static List<Element> compileElements(List<Update> creation, TermCompiler terms) {
    List<Element> elements = new ArrayList<>();
    BitSet newSlots = new BitSet();
    for (Update update : creation) {
      if (update instanceof Update.CreateVertex create) {
        elements.add(compileElement(create, create.properties(), newSlots, terms));
        newSlots.set(create.slot());
      } else if (update instanceof Update.CreateEdge create) {
        elements.add(compileElement(create, create.properties(), newSlots, terms));
        newSlots.set(create.slot());
      }
    }
    return elements;
  }

  private static Element compileElement(
      Update create, Term properties, BitSet newSlots, TermCompiler terms) {
    return new Element(
        create, terms.compile(properties), properties.getInputSlots().intersects(newSlots));
  }

  /** Returns a key that was free for the element in {@code slot}, if one was looked up. */
  @Nullable String findFreeKey(int slot) {
    return freeKeysBySlot.get(slot);
  }

  /**
   * Returns whether an element has one of the keys, and so may have been created since the match.
   */
  boolean hasTakenKey() {
    return hasTakenKey;
  }

  /** Returns whether the elements that have the keys are known to form the whole pattern. */
  boolean hasFoundPattern() {
    return unmatchedCount == 0;
  }

  private void addVertex(
      Update.CreateVertex create,
      Map<String, Object> expected,
      List<Element> elements,
      List<Map<String, Object>> properties) {
    Predicate<String> isTaken =
        key -> {
          VertexId id = reader.toCurrent(new VertexId(create.label(), key));
          if (chosenIds.contains(id) || reader.isDeleted(id)) {
            return true;
          }
          boolean exists = reader.containsVertex(id);
          if (exists && hasProperties(id, expected)) {
            matchingVerticesBySlot.put(create.slot(), id);
          }
          hasTakenKey |= exists;
          return exists;
        };
    String key;
    boolean isFree = true;
    if (expected.get(DataMapping.KEY) instanceof String givenKey) {
      key = givenKey;
      isFree = !isTaken.test(key);
    } else {
      // An edge creates a vertex without properties unconditionally, so two different paths with
      // the same key would share that vertex instead of conflicting.
      long patternHash = hashPattern(elements, properties, expected.isEmpty());
      HashValue128 hash = hashElement(create.label(), expected).putLong(patternHash).get();
      key = searchFreeKey(index -> deriveKey(hash, index), isTaken);
      freeKeysBySlot.put(create.slot(), key);
    }
    newVerticesBySlot.put(create.slot(), reader.toCurrent(new VertexId(create.label(), key)));
    if (isFree) {
      chosenIds.add(reader.toCurrent(new VertexId(create.label(), key)));
    }
    unmatchedCount += matchingVerticesBySlot.containsKey(create.slot()) ? 0 : 1;
  }

  private void addEdge(Update.CreateEdge create, Map<String, Object> expected) {
    List<EdgeId> matches = new ArrayList<>();
    String key = searchEdgeKey(create, expected, newVerticesBySlot, matches);
    if (key != null) {
      freeKeysBySlot.put(create.slot(), key);
      chosenIds.add(requireNonNull(findEdgeId(create, newVerticesBySlot, key)));
    }
    if (!matchingVerticesBySlot.isEmpty()) {
      var _ = searchEdgeKey(create, expected, matchingVerticesBySlot, matches);
    }
    // No edge occurs twice in a match.
    unmatchedCount += matches.stream().anyMatch(matchingEdges::add) ? 0 : 1;
  }

  /**
   * Returns a free key between the endpoints in {@code verticesBySlot} or in the row, or null, and
   * adds the matching edges that it has read to {@code matches}.
   */
  private @Nullable String searchEdgeKey(
      Update.CreateEdge create,
      Map<String, Object> expected,
      Map<Integer, VertexId> verticesBySlot,
      List<EdgeId> matches) {
    EdgeId first = findEdgeId(create, verticesBySlot, "");
    if (first == null) {
      return null;
    }
    boolean hasNewEndpoint =
        chosenIds.contains(first.source()) || chosenIds.contains(first.target());
    Predicate<String> isTaken =
        key -> {
          EdgeId id = new EdgeId(first.source(), first.label(), first.target(), key);
          Edge edge = hasNewEndpoint ? null : reader.findEdges(List.of(id)).get(id);
          if (edge != null && hasProperties(edge, expected)) {
            matches.add(id);
          }
          hasTakenKey |= edge != null;
          return edge != null || chosenIds.contains(id);
        };
    if (expected.get(DataMapping.KEY) instanceof String givenKey) {
      return isTaken.test(givenKey) ? null : givenKey;
    }
    // All patterns start with the empty key, as a native put without a key does.
    return searchFreeKey(
        index -> index == 0 ? "" : deriveKey(hashElement(create.label(), expected).get(), index),
        isTaken);
  }

  private @Nullable EdgeId findEdgeId(
      Update.CreateEdge create, Map<Integer, VertexId> verticesBySlot, String key) {
    return findEndpoint(create.sourceSlot(), verticesBySlot) instanceof VertexId source
            && findEndpoint(create.targetSlot(), verticesBySlot) instanceof VertexId target
        ? new EdgeId(source, create.label(), target, key)
        : null;
  }

  private @Nullable Object findEndpoint(int slot, Map<Integer, VertexId> verticesBySlot) {
    return newVerticesBySlot.containsKey(slot) ? verticesBySlot.get(slot) : slots[slot];
  }

  private boolean hasProperties(Object element, Map<String, Object> expected) {
    return expected.entrySet().stream()
        .allMatch(
            entry ->
                Comparisons.evaluateEquality(
                        reader.getProperty(element, entry.getKey()), entry.getValue())
                    .equals(true));
  }

  /** Returns the first key, or a free one after a taken one, with a logarithmic number of reads. */
  private static String searchFreeKey(LongFunction<String> getKey, Predicate<String> isTaken) {
    long takenIndex = -1;
    long freeIndex = 0;
    while (isTaken.test(getKey.apply(freeIndex))) {
      takenIndex = freeIndex;
      freeIndex = 2 * freeIndex + 1;
    }
    while (freeIndex - takenIndex > 1) {
      long middleIndex = (takenIndex + freeIndex) / 2;
      if (isTaken.test(getKey.apply(middleIndex))) {
        takenIndex = middleIndex;
      } else {
        freeIndex = middleIndex;
      }
    }
    return getKey.apply(freeIndex);
  }

  private static String deriveKey(HashValue128 hash, long index) {
    return DataMapping.GENERATED_KEY_PREFIX
        + HexFormat.of().formatHex(hash.toByteArray())
        + "-"
        + index;
  }

  /**
   * Separates the vertices of different paths. The sum ignores the end at which a path is written.
   * Unless {@code isDirected}, the directions of its edges are ignored too.
   */
  private long hashPattern(
      List<Element> elements, List<Map<String, Object>> properties, boolean isDirected) {
    Map<Integer, Long> hashesBySlot = new HashMap<>();
    long sum = 0;
    for (int index = 0; index < elements.size(); index++) {
      if (elements.get(index).create() instanceof Update.CreateVertex create) {
        hashesBySlot.put(
            create.slot(), hashElement(create.label(), properties.get(index)).getAsLong());
      } else if (elements.get(index).create() instanceof Update.CreateEdge create) {
        long sourceHash = hashesBySlot.computeIfAbsent(create.sourceSlot(), this::hashBoundVertex);
        long targetHash = hashesBySlot.computeIfAbsent(create.targetSlot(), this::hashBoundVertex);
        sum +=
            hashElement(create.label(), properties.get(index))
                .putLong(sourceHash + targetHash)
                .putLong(isDirected ? sourceHash : 0)
                .getAsLong();
      }
    }
    return sum;
  }

  private long hashBoundVertex(int slot) {
    return slots[slot] instanceof VertexId bound
        ? hashElement(bound.label(), Map.of(DataMapping.KEY, bound.key())).getAsLong()
        : 0;
  }

  /** Values that are equal in Cypher, such as 1 and 1.0, have the same hash. */
  private static HashStream128 hashElement(String label, Map<String, Object> properties) {
    HashStream128 stream = Hashing.xxh3_128().hashStream().putString(label);
    new TreeMap<>(properties)
        .forEach(
            (name, value) -> {
              stream.putString(name);
              for (Object item : value instanceof List<?> ? Values.asList(value) : List.of(value)) {
                // The creation refuses a value that is no scalar.
                if (StorableValues.isScalar(item)) {
                  stream.putString(Comparisons.toEquivalenceKey(item).toString());
                }
              }
            });
    return stream;
  }
}
