package io.raftgraph.cypher.execution;

import static io.raftgraph.cypher.execution.PatternHashes.hashElement;
import static io.raftgraph.cypher.execution.PatternHashes.hashPattern;
import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.HashValue128;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.graph.Vertex;
import io.raftgraph.cypher.semantic.BoundClause;
import io.raftgraph.cypher.semantic.Term;
import io.raftgraph.cypher.semantic.Update;
import io.raftgraph.cypher.transaction.GraphReader;
import io.raftgraph.cypher.transaction.MergeGuard;
import io.raftgraph.cypher.value.Comparisons;
import io.raftgraph.cypher.value.Direction;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.Values;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the keys of the elements that one row of a {@code MERGE} creates, so that the commits of
 * concurrent merges of one pattern conflict. See journal/merge-without-key.md.
 *
 * <p>An element without a given key has a sequence of keys that is derived from the pattern, and
 * takes a free one. Earlier elements keep theirs when their properties change. The search depends
 * only on which keys are taken, so a later merge chooses the same key or reads its occupant. The
 * {@link MergeGuard} covers a deletion in between, and patterns that span shards.
 */
final class MergeKeys {
  /**
   * The vertices of a pattern precede its edges.
   *
   * @param readsNewElement whether {@code properties} has its final value only once the preceding
   *     elements exist
   * @param isUndirected whether the reverse of this edge matches too
   */
  record Element(
      Update create, Evaluator properties, boolean readsNewElement, boolean isUndirected) {}

  private final Object[] slots;
  private final GraphReader reader;
  private final Map<Integer, String> freeKeysBySlot = new HashMap<>();
  private final Map<Integer, VertexId> newVerticesBySlot = new HashMap<>();
  private final Map<Integer, VertexId> matchingVerticesBySlot = new HashMap<>();

  /** The vertices that a merge creates if it finds no key taken. */
  private final Map<Integer, VertexId> firstVerticesBySlot = new HashMap<>();

  private final Set<VertexId> matchingVertices = new HashSet<>();
  private final Set<Object> chosenIds = new HashSet<>();
  private final Set<EdgeId> matchingEdges = new HashSet<>();
  private final MergeGuard guard = new MergeGuard();
  private final List<EdgeId> patternEdges = new ArrayList<>();
  private final long lockName;
  private final boolean hasOneEdge;

  /** The sum of the hashes of the key sequences that were searched, or 0. */
  private long sequenceHash;

  private boolean isLate;
  private boolean hasTakenKey;
  private boolean needsSecondMatch;
  private boolean needsLock;
  private boolean hasNewEdge;
  private boolean checksFirstEdges;
  private int unmatchedCount;

  MergeKeys(List<Element> elements, Object[] slots, Execution execution) {
    this.slots = slots;
    reader = execution.getReader();
    hasOneEdge =
        elements.stream().filter(element -> element.create() instanceof Update.CreateEdge).count()
            == 1;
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
        addEdge(create, elements.get(index).isUndirected(), properties.get(index));
      }
    }
    lockName = hashPattern(elements, slots, properties, false);
    if (needsLock) {
      guard.requireLock(lockName);
    } else if (hasNewEdge && !newVerticesBySlot.isEmpty()) {
      guard.suggestLock(lockName);
    }
  }

  static List<Element> compileElements(BoundClause.Merge merge, TermCompiler terms) {
    BitSet undirectedSlots = new BitSet();
    merge.match().chains().stream()
        .flatMap(chain -> chain.links().stream())
        .filter(link -> link.direction() == Direction.BOTH)
        .forEach(link -> undirectedSlots.set(link.slot()));
    List<Element> elements = new ArrayList<>();
    BitSet newSlots = new BitSet();
    for (Update update : merge.creation()) {
      if (update instanceof Update.CreateVertex create) {
        elements.add(compileElement(create, create.properties(), false, newSlots, terms));
        newSlots.set(create.slot());
      } else if (update instanceof Update.CreateEdge create) {
        elements.add(
            compileElement(
                create, create.properties(), undirectedSlots.get(create.slot()), newSlots, terms));
        newSlots.set(create.slot());
      }
    }
    return elements;
  }

  private static Element compileElement(
      Update create, Term properties, boolean isUndirected, BitSet newSlots, TermCompiler terms) {
    return new Element(
        create,
        terms.compile(properties),
        properties.getInputSlots().intersects(newSlots),
        isUndirected);
  }

  /** Returns a key that was free for the element in {@code slot}, if one was looked up. */
  @Nullable String findFreeKey(int slot) {
    return freeKeysBySlot.get(slot);
  }

  /**
   * Returns whether a match may have been created since the first attempt: with one of the keys, or
   * with a later key whose predecessors were then deleted.
   */
  boolean needsSecondMatch() {
    return needsSecondMatch;
  }

  /**
   * Returns whether the creation would fail, because a vertex of a path has its given key. The
   * edges may only have been late, so this waits for them, and throws if a commit is still writing
   * them.
   */
  boolean awaitsEdgesOfTakenKey() {
    if (!hasTakenKey || patternEdges.isEmpty()) {
      return false;
    }
    reader.checkNotLocked(lockName, patternEdges);
    return true;
  }

  /** Follows the last read of the merge. */
  MergeGuard finishGuard() {
    if (sequenceHash != 0 && reader.checksSearches()) {
      guard.setSearch(sequenceHash + lockName, isLate, reader);
    }
    return guard;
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
          Vertex stored = reader.findVertex(id);
          boolean exists = stored != null;
          guard.addRead(id, stored, expected);
          if (exists && hasProperties(id, expected)) {
            matchingVerticesBySlot.put(create.slot(), id);
            matchingVertices.add(id);
          }
          needsSecondMatch |= exists;
          return exists;
        };
    String key;
    boolean isFree = true;
    if (expected.get(DataMapping.KEY) instanceof String givenKey) {
      key = givenKey;
      isFree = !isTaken.test(key);
      hasTakenKey |= !isFree;
      firstVerticesBySlot.put(create.slot(), reader.toCurrent(new VertexId(create.label(), key)));
    } else {
      // An edge creates a vertex without properties unconditionally, so two different paths with
      // the same key would share that vertex instead of conflicting.
      long patternHash = hashPattern(elements, slots, properties, expected.isEmpty());
      HashValue128 hash = hashElement(create.label(), expected).putLong(patternHash).get();
      DerivedKeys keys = new DerivedKeys(hash, reader);
      LongFunction<String> getKey = index -> keys.getVertexKey(create.label(), index);
      Set<String> takenKeys = new HashSet<>();
      key = searchFreeKey(getKey, candidate -> recordIfTaken(candidate, isTaken, takenKeys));
      needsSecondMatch = true;
      sequenceHash += keys.hashSequence();
      isLate |= !takenKeys.isEmpty();
      VertexId first = reader.toCurrent(new VertexId(create.label(), getKey.apply(0)));
      firstVerticesBySlot.put(create.slot(), first);
      if (reader.isDeleted(first)) {
        guard.addRead(first, null, expected);
      }
      checksFirstEdges |= expected.isEmpty() && !takenKeys.isEmpty();
      if (elements.size() > 1) {
        needsLock = true;
        takenKeys.add(key);
        addNextVertices(reader.toCurrent(new VertexId(create.label(), key)), getKey, takenKeys);
      }
      freeKeysBySlot.put(create.slot(), key);
    }
    newVerticesBySlot.put(create.slot(), reader.toCurrent(new VertexId(create.label(), key)));
    if (isFree) {
      guard.addNew(requireNonNull(newVerticesBySlot.get(create.slot())));
      chosenIds.add(reader.toCurrent(new VertexId(create.label(), key)));
    }
    unmatchedCount += matchingVerticesBySlot.containsKey(create.slot()) ? 0 : 1;
  }

  private static boolean recordIfTaken(
      String key, Predicate<String> isTaken, Set<String> takenKeys) {
    if (isTaken.test(key)) {
      takenKeys.add(key);
    }
    return takenKeys.contains(key);
  }

  /** Repeats the search without reads, as a merge would run it that finds {@code takenKeys}. */
  private void addNextVertices(
      VertexId created, LongFunction<String> getKey, Set<String> takenKeys) {
    var _ =
        searchFreeKey(
            getKey,
            key -> {
              if (!takenKeys.contains(key)) {
                guard.addNext(created, reader.toCurrent(new VertexId(created.label(), key)));
              }
              return takenKeys.contains(key);
            });
  }

  private void addEdge(
      Update.CreateEdge create, boolean isUndirected, Map<String, Object> expected) {
    List<EdgeId> matches = new ArrayList<>();
    String key = searchEdgeKey(create, expected, newVerticesBySlot, matches);
    Optional.ofNullable(findEdgeId(create, newVerticesBySlot, "")).ifPresent(patternEdges::add);
    if (key != null) {
      freeKeysBySlot.put(create.slot(), key);
      EdgeId id = requireNonNull(findEdgeId(create, newVerticesBySlot, key));
      if (hasKeySequence(id, expected)) {
        DerivedKeys keys = deriveEdgeKeys(create, expected);
        sequenceHash += keys.hashSequence();
        isLate |= !key.isEmpty() && !key.equals(keys.getKey(1));
        if (key.isEmpty()) {
          guard.addNextKey(id, withKey(id, keys.getKey(1)));
        }
      }
      needsLock |= hasNewEdge || (isUndirected && !id.source().equals(id.target()));
      hasNewEdge = true;
      chosenIds.add(id);
      guard.addNew(id);
    }
    Update.CreateEdge reverse =
        new Update.CreateEdge(
            create.slot(),
            /* sourceSlot= */ create.targetSlot(),
            create.label(),
            /* targetSlot= */ create.sourceSlot(),
            create.properties());
    if (isUndirected) {
      var _ = searchEdgeKey(reverse, expected, newVerticesBySlot, matches);
      Optional.ofNullable(findEdgeId(reverse, newVerticesBySlot, "")).ifPresent(patternEdges::add);
    }
    if (!matchingVerticesBySlot.isEmpty()) {
      var _ = searchEdgeKey(create, expected, matchingVerticesBySlot, matches);
      if (isUndirected) {
        var _ = searchEdgeKey(reverse, expected, matchingVerticesBySlot, matches);
      }
    }
    if (checksFirstEdges) {
      addFirstEdge(create, expected, matches);
    }
    // No edge occurs twice in a match.
    unmatchedCount += matches.stream().anyMatch(matchingEdges::add) ? 0 : 1;
  }

  /**
   * Guards the edge that a merge creates if it finds the first keys free. That merge is not late,
   * and a vertex without properties may have no put that could check those keys.
   */
  private void addFirstEdge(
      Update.CreateEdge create, Map<String, Object> expected, List<EdgeId> matches) {
    String key = expected.get(DataMapping.KEY) instanceof String givenKey ? givenKey : "";
    EdgeId id = findEdgeId(create, firstVerticesBySlot, key);
    if (id == null) {
      return;
    }
    Edge edge = hasNewEndpoint(id) ? null : reader.findEdges(List.of(id)).get(id);
    guard.addRead(id, edge, expected);
    // With several edges, the other matches may belong to a different path.
    if (hasOneEdge
        && edge != null
        && matchingVertices.containsAll(firstVerticesBySlot.values())
        && hasProperties(edge, expected)) {
      matches.add(id);
    }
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
    boolean hasNewEndpoint = hasNewEndpoint(first);
    Predicate<String> isTaken =
        key -> {
          EdgeId id = withKey(first, key);
          Edge edge = hasNewEndpoint ? null : reader.findEdges(List.of(id)).get(id);
          guard.addRead(id, edge, expected);
          if (edge != null && hasProperties(edge, expected)) {
            matches.add(id);
          }
          needsSecondMatch |= edge != null;
          return edge != null || chosenIds.contains(id);
        };
    if (expected.get(DataMapping.KEY) instanceof String givenKey) {
      return isTaken.test(givenKey) ? null : givenKey;
    }
    // Without properties every parallel edge matches, so no match can have a later key.
    needsSecondMatch |= !hasNewEndpoint && !expected.isEmpty();
    // All patterns start with the empty key, as a native put without a key does.
    LongFunction<String> getKey =
        index -> index == 0 ? "" : deriveEdgeKeys(create, expected).getKey(index);
    if (!hasKeySequence(first, expected)) {
      return searchFreeKey(getKey, isTaken);
    }
    // Any parallel edge takes the empty key, so passing over it is too common to count as late.
    // It is therefore chosen only while the next key is free too.
    String nextKey = getKey.apply(1);
    var _ = reader.findEdges(List.of(first, withKey(first, nextKey)));
    return searchFreeKey(
        getKey, key -> isTaken.test(key) || (key.isEmpty() && isTaken.test(nextKey)));
  }

  /**
   * Returns whether a match of {@code edge} could hide under a later key, and commits check that.
   */
  private boolean hasKeySequence(EdgeId edge, Map<String, Object> expected) {
    return !expected.isEmpty()
        && !expected.containsKey(DataMapping.KEY)
        && !hasNewEndpoint(edge)
        && reader.checksSearches();
  }

  private boolean hasNewEndpoint(EdgeId edge) {
    return chosenIds.contains(edge.source()) || chosenIds.contains(edge.target());
  }

  private DerivedKeys deriveEdgeKeys(Update.CreateEdge create, Map<String, Object> expected) {
    return new DerivedKeys(hashElement(create.label(), expected).get(), reader);
  }

  private static EdgeId withKey(EdgeId edge, String key) {
    return new EdgeId(edge.source(), edge.label(), edge.target(), key);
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
}
