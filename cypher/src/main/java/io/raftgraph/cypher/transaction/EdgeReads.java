package io.raftgraph.cypher.transaction;

import static io.raftgraph.cypher.transaction.ElementHashes.ENTRY_BYTES;
import static io.raftgraph.cypher.transaction.ElementHashes.MISSING;
import static io.raftgraph.cypher.transaction.ElementHashes.hashEdge;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.graph.Condition;
import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.graph.TimeWindow;
import io.raftgraph.cypher.value.Direction;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** Reads of edges, with the version of each edge that they have returned. */
final class EdgeReads {
  private static final int READ_BYTES = 336;
  private static final int IN_HALF_BYTES = 32;
  private static final int LIST_BYTES = 96;

  /** In place of a version: two reads disagree, so no state of the edge agrees with both. */
  private static final long CHANGED = -2;

  /** What a read asks for, and whether its in halves are recorded. */
  record Selection(
      Expansion.Source source,
      Direction direction,
      Set<String> labels,
      Set<String> neighborLabels,
      List<Condition> conditions,
      boolean hasInHalves) {
    /** Returns what the reads of a scan share. */
    Selection withoutVertex() {
      return withVertex(new VertexId("", ""));
    }

    Selection withVertex(VertexId vertex) {
      return new Selection(
          new Expansion.Source(vertex, source.neighbor(), source.window()),
          direction,
          labels,
          neighborLabels,
          conditions,
          hasInHalves);
    }
  }

  /** An edge that {@code read} has returned at its target. */
  private record InHalf(EdgeRead read, long edgeHash) {}

  private final Budget budget;

  /** The reads without a neighbor, by their vertex. */
  private final Map<VertexId, List<EdgeRead>> listReads = new HashMap<>();

  private final EmptyReads emptyReads = new EmptyReads();
  private final EndedReads endedReads = new EndedReads();
  private final InListSummary inLists = new InListSummary();

  /** The reads with a neighbor, by each of their two vertices. */
  private final Map<VertexId, List<EdgeRead>> pairReads = new HashMap<>();

  /** Rows often repeat a read, which then costs memory only for its differences. */
  private final Map<Selection, EdgeRead> lastReads = new HashMap<>();

  private final Map<VertexId, List<InHalf>> inHalvesBySource = new HashMap<>();

  /** By {@link EdgeRead#getEntryKey}. It has a read's first edge only if that has changed. */
  private final Long2LongHashMap returnedVersions = new Long2LongHashMap(MISSING);

  /** The result of reading an edge by its identity, or 0, by the edge's hash. */
  private final Long2LongHashMap lookedUpVersions = new Long2LongHashMap(MISSING);

  /** What the statement's own batches have since made of an edge, which replaces what was read. */
  private final Long2LongHashMap committedVersions = new Long2LongHashMap(MISSING);

  private final Set<String> conditionNames = new HashSet<>();
  private final Set<String> labelsWithUsedValues = new HashSet<>();
  private boolean usesAllValues;

  /** Stays empty unless {@link #countsReturnedEdges}. */
  private final ReturnedEdges returnedEdges = new ReturnedEdges(this::retainBytes);

  private final boolean countsReturnedEdges;
  private long readCount;
  private long sizeBytes;

  EdgeReads(boolean countsReturnedEdges, Budget budget) {
    this.countsReturnedEdges = countsReturnedEdges;
    this.budget = budget;
  }

  /** Returns a new read, or an earlier one of {@code selection} that is complete. */
  EdgeRead beginRead(Expansion expansion, Selection selection) {
    EdgeRead earlier = lastReads.get(selection);
    earlier = earlier != null ? earlier : endedReads.findRead(selection);
    if (earlier != null && earlier.isComplete()) {
      return earlier;
    }
    Expansion.Source source = selection.source();
    EdgeRead read = new EdgeRead(++readCount, expansion, selection);
    lastReads.put(selection, read);
    retainBytes(READ_BYTES);
    addSelection(selection);
    VertexId neighbor = source.neighbor();
    addToList(neighbor == null ? listReads : pairReads, source.vertex(), read);
    if (neighbor != null && !neighbor.equals(source.vertex())) {
      addToList(pairReads, neighbor, read);
    }
    return read;
  }

  /** Records that {@code read} of {@code selection} returns no further edge, and shrinks it. */
  void endRead(EdgeRead read, Selection selection) {
    VertexId vertex = read.source.vertex();
    List<EdgeRead> list = getList(listReads, vertex);
    // A repeat shares an earlier read. Testing only the last one keeps the time constant.
    if (list.isEmpty() || list.getLast() != read || !endedReads.tryAdd(read, selection)) {
      return;
    }
    lastReads.remove(selection, read);
    list.removeLast();
    releaseBytes(READ_BYTES - EndedReads.READ_BYTES);
    if (list.isEmpty()) {
      listReads.remove(vertex);
      releaseBytes(LIST_BYTES + budget.estimateBytes(vertex));
    }
  }

  /** Adds a complete read without a result. */
  void addEmptyRead(Expansion expansion, Selection selection) {
    if (emptyReads.tryAdd(expansion, selection)) {
      retainBytes(ENTRY_BYTES / 2);
      addSelection(selection);
    } else {
      beginRead(expansion, selection).finish();
    }
  }

  /** Records that the statement depends on the values of edges with {@code labels}, or with any. */
  void useValues(Set<String> labels) {
    usesAllValues |= labels.isEmpty();
    labelsWithUsedValues.addAll(labels);
  }

  boolean usesValuesOf(EdgeId id) {
    return (usesAllValues || labelsWithUsedValues.contains(id.label())) && couldHaveSeen(id);
  }

  /** With {@code isInHalf}, the edge is also among the {@link #findInHalfReads} of its source. */
  void addEdge(EdgeRead read, Edge edge, boolean isInHalf) {
    long edgeHash = hashEdge(edge.id());
    long firstVersion = getReturnedVersion(read, edgeHash);
    if (firstVersion != edge.version() && !read.trySetFirstEdge(edgeHash, edge.version())) {
      long version = firstVersion == MISSING && !read.isComplete() ? edge.version() : CHANGED;
      if (returnedVersions.put(read.getEntryKey(edgeHash), version) == MISSING) {
        retainBytes(ENTRY_BYTES);
      }
    }
    if (firstVersion != MISSING) {
      return;
    }
    countReturned(edge.id());
    if (isInHalf) {
      retainBytes(IN_HALF_BYTES);
      addToList(inHalvesBySource, edge.id().source(), new InHalf(read, edgeHash));
    }
  }

  void addLookUp(EdgeId id, long version) {
    long edgeHash = hashEdge(id);
    long firstVersion = lookedUpVersions.get(edgeHash);
    retainBytes(firstVersion == MISSING ? ENTRY_BYTES : 0);
    lookedUpVersions.put(
        edgeHash, firstVersion == MISSING || firstVersion == version ? version : CHANGED);
    if (version != 0) {
      countReturned(id);
    }
  }

  ReturnedEdges getReturnedEdges() {
    return returnedEdges;
  }

  void addCommitted(EdgeId id, long version) {
    if (couldHaveSeen(id) && committedVersions.put(hashEdge(id), version) == MISSING) {
      retainBytes(ENTRY_BYTES);
    }
  }

  /** Returns the properties that {@link #agreesWith} needs. */
  Set<String> getConditionNames() {
    return conditionNames;
  }

  boolean isEmpty() {
    return readCount == 0 && emptyReads.isEmpty() && lookedUpVersions.isEmpty();
  }

  boolean couldHaveSeen(EdgeId id) {
    return (!lookedUpVersions.isEmpty() && lookedUpVersions.containsKey(hashEdge(id)))
        || findReads(id).findAny().isPresent();
  }

  /** Returns whether each read had the result that it has if the edge is {@code stored}. */
  boolean agreesWith(EdgeId id, @Nullable Edge stored) {
    long edgeHash = hashEdge(id);
    long version = stored == null ? 0 : stored.version();
    long lookedUpVersion = lookedUpVersions.get(edgeHash);
    if (committedVersions.containsKey(edgeHash)) {
      return committedVersions.get(edgeHash) == version;
    }
    return (lookedUpVersion == MISSING || lookedUpVersion == version)
        && findReads(id).allMatch(read -> agreesWith(read, edgeHash, stored));
  }

  private boolean agreesWith(EdgeRead read, long edgeHash, @Nullable Edge stored) {
    long returnedVersion = getReturnedVersion(read, edgeHash);
    return returnedVersion == MISSING
        ? stored == null || !read.selects(stored)
        : stored != null && stored.version() == returnedVersion;
  }

  /**
   * Returns whether {@code read} had the result that it has if the edge is {@code stored}, or the
   * statement has changed that edge itself.
   */
  boolean agreesOrHasCommitted(EdgeRead read, long edgeHash, @Nullable Edge stored) {
    return committedVersions.containsKey(edgeHash) || agreesWith(read, edgeHash, stored);
  }

  /** Returns the reads that name {@code vertex} as their own vertex or as the neighbor. */
  Stream<EdgeRead> findReads(VertexId vertex) {
    return Stream.concat(findListReads(vertex), getList(pairReads, vertex).stream());
  }

  /**
   * Returns the reads at other vertices that name {@code source} as their neighbor or have returned
   * its out edges, each with the hashes of those edges.
   */
  Map<EdgeRead, Set<Long>> findInHalfReads(VertexId source) {
    Map<EdgeRead, Set<Long>> edgeHashesByRead = new LinkedHashMap<>();
    for (EdgeRead read : getList(pairReads, source)) {
      if (!read.source.vertex().equals(source) && read.expansion.direction() != Direction.OUT) {
        edgeHashesByRead.put(read, new HashSet<>());
      }
    }
    for (InHalf half : getList(inHalvesBySource, source)) {
      edgeHashesByRead.computeIfAbsent(half.read(), _ -> new HashSet<>()).add(half.edgeHash());
    }
    return edgeHashesByRead;
  }

  InListSummary getInLists() {
    return inLists;
  }

  /** Returns whether the reads in {@link #getInLists} agree with {@code stored}. */
  boolean agreesAtTarget(Edge stored) {
    long edgeHash = hashEdge(stored.id());
    return findListReads(stored.id().target())
        .filter(read -> read.hasInHalves && !read.source.vertex().equals(stored.id().source()))
        .allMatch(read -> agreesOrHasCommitted(read, edgeHash, stored));
  }

  void releaseMemory() {
    budget.release(sizeBytes);
  }

  private long getReturnedVersion(EdgeRead read, long edgeHash) {
    long version = returnedVersions.get(read.getEntryKey(edgeHash));
    return version == MISSING ? read.getVersionIfFirst(edgeHash) : version;
  }

  private void addSelection(Selection selection) {
    selection.conditions().forEach(condition -> conditionNames.add(condition.property()));
    if (!selection.conditions().isEmpty() || !selection.source().window().equals(TimeWindow.ALL)) {
      useValues(selection.labels());
    }
    if (selection.hasInHalves() && selection.source().neighbor() == null) {
      inLists.addRead(selection);
    }
  }

  private Stream<EdgeRead> findListReads(VertexId vertex) {
    return Stream.concat(
        Stream.concat(getList(listReads, vertex).stream(), endedReads.findReads(vertex).stream()),
        emptyReads.findReads(vertex).stream());
  }

  private Stream<EdgeRead> findReads(EdgeId id) {
    List<EdgeRead> atSource = getList(pairReads, id.source());
    List<EdgeRead> atTarget = getList(pairReads, id.target());
    return Stream.concat(
            Stream.concat(findListReads(id.source()), findListReads(id.target())),
            (atSource.size() <= atTarget.size() ? atSource : atTarget).stream())
        .filter(
            read -> {
              budget.countSteps(1);
              return read.connects(id);
            });
  }

  private <T> List<T> getList(Map<VertexId, List<T>> lists, VertexId vertex) {
    return lists.getOrDefault(vertex, List.of());
  }

  private <T> void addToList(Map<VertexId, List<T>> lists, VertexId vertex, T element) {
    List<T> list = lists.computeIfAbsent(vertex, _ -> new ArrayList<>(1));
    if (list.isEmpty()) {
      retainBytes(LIST_BYTES + budget.estimateBytes(vertex));
    }
    list.add(element);
  }

  private void countReturned(EdgeId id) {
    if (countsReturnedEdges) {
      returnedEdges.addEdge(id);
    }
  }

  private void retainBytes(long bytes) {
    sizeBytes += budget.retain(bytes);
  }

  private void releaseBytes(long bytes) {
    budget.release(bytes);
    sizeBytes -= bytes;
  }
}
