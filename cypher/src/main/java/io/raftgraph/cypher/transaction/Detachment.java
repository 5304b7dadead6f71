package io.raftgraph.cypher.transaction;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.graph.PropertySelection;
import io.raftgraph.cypher.graph.TimeWindow;
import io.raftgraph.cypher.graph.UnchangedEdges;
import io.raftgraph.cypher.value.Direction;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The stored edges of one vertex in a {@code DETACH DELETE}. They are written without a mutation of
 * their own, so the vertex's mutation gets a condition on the lists that the statement has read.
 * Another shard can still update an in edge until the cascade arrives there, so one whose values
 * the statement depends on gets its own mutation.
 */
final class Detachment {
  private final VertexId vertex;
  private final StoredGraph graph;
  private final WriteBuffer buffer;
  private final ReadValidator validator;
  private final List<EdgeReads> readSets;

  // The lists that the statement has read. The direction is null if there is none.
  private @Nullable Direction direction;
  private final Set<String> labels = new TreeSet<>();
  private boolean hasAllLabels;

  private final List<Edge> edges = new ArrayList<>();
  private boolean hasMoreEdges;
  private long edgeBytes;

  Detachment(VertexId vertex, StoredGraph graph, WriteBuffer buffer, ReadValidator validator) {
    this.buffer = buffer;
    this.vertex = vertex;
    this.graph = graph;
    this.validator = validator;
    readSets = validator.listEdgeReads().stream().filter(reads -> !reads.isEmpty()).toList();
    readSets.stream()
        .flatMap(reads -> reads.findReads(vertex))
        .forEach(
            read -> {
              Direction followed = read.expansion.direction();
              addLists(
                  read.source.vertex().equals(vertex) ? followed : followed.reverse(),
                  read.expansion.labels());
            });
  }

  /** Selects all edges of the vertex, for {@link #addEdge}. */
  Expansion createExpansion() {
    return createExpansion(Direction.BOTH, Set.of());
  }

  void addEdge(Edge edge) {
    buffer.excludeFromCondition(edge.id().getNeighbor(vertex), edge.id());
    if (readSets.isEmpty()) {
      return;
    }
    if (readSets.stream().anyMatch(reads -> reads.couldHaveSeen(edge.id()))) {
      addLists(
          edge.id().source().equals(vertex) ? Direction.OUT : Direction.IN,
          Set.of(edge.id().label()));
    }
    validator.markDeleted(edge.id());
    retainEdge(edge);
  }

  private void retainEdge(Edge edge) {
    hasMoreEdges |= edges.size() == UnchangedEdges.MAX_EDGE_COUNT;
    if (!hasMoreEdges) {
      edgeBytes += graph.budget().retain(graph.budget().estimateBytes(edge));
      edges.add(edge);
    }
  }

  /** Checks the edges against the statement's reads. Returns null if it has read none. */
  @Nullable UnchangedEdges finishCondition() {
    if (readSets.stream().anyMatch(reads -> reads.getReturnedEdges().hasEdges(vertex))) {
      throw ReadValidator.createConflict();
    }
    try {
      return direction == null ? null : createCondition(direction);
    } finally {
      clearEdges();
    }
  }

  private UnchangedEdges createCondition(Direction readDirection) {
    Set<String> readLabels = hasAllLabels ? Set.of() : Set.copyOf(labels);
    if (hasMoreEdges) {
      clearEdges();
      graph.visitEdges(
          createExpansion(readDirection, readLabels),
          match -> {
            retainEdge(match.edge());
            if (hasMoreEdges) {
              throw createLimitError();
            }
          });
    }
    Map<Integer, Long> maxVersionsByShard = new HashMap<>();
    UnchangedEdges condition = new UnchangedEdges(readDirection, readLabels, maxVersionsByShard, 0);
    int edgeCount = 0;
    for (Edge edge : edges) {
      if (condition.selects(vertex, edge.id())) {
        validator.checkEdge(edge.id(), edge);
        if (needsMutation(edge.id())) {
          buffer.putEdge(edge.id(), edge.version(), null, edge.id().key().length());
        }
        edgeCount += buffer.edges.containsKey(edge.id()) || buffer.isDeleted(edge.id()) ? 0 : 1;
        maxVersionsByShard.merge(
            graph.graph().getShard(edge.id().source()), edge.version(), Math::max);
      }
    }
    return condition.withMinEdgeCount(edgeCount);
  }

  private boolean needsMutation(EdgeId id) {
    return !id.source().equals(vertex)
        && !graph.graph().hasOneShard()
        && !buffer.edges.containsKey(id)
        && readSets.stream().anyMatch(reads -> reads.usesValuesOf(id));
  }

  private Expansion createExpansion(Direction selectedDirection, Set<String> selectedLabels) {
    Set<String> names = new HashSet<>();
    readSets.forEach(reads -> names.addAll(reads.getConditionNames()));
    return new Expansion(
        List.of(new Expansion.Source(vertex, null, TimeWindow.ALL)),
        selectedDirection,
        selectedLabels,
        Set.of(),
        List.of(),
        List.of(),
        Expansion.NO_LIMIT,
        new PropertySelection(false, names));
  }

  private void addLists(Direction listDirection, Set<String> listLabels) {
    direction = direction == null || direction == listDirection ? listDirection : Direction.BOTH;
    hasAllLabels |= listLabels.isEmpty();
    labels.addAll(listLabels);
  }

  private void clearEdges() {
    graph.budget().release(edgeBytes);
    edgeBytes = 0;
    edges.clear();
    hasMoreEdges = false;
  }

  private static CypherException createLimitError() {
    return new CypherException(
        ErrorKind.LIMIT_EXCEEDED,
        "DETACH DELETE checks that the relationships which its statement has matched are unchanged, and the node has more than "
            + UnchangedEdges.MAX_EDGE_COUNT
            + " of those types. Match the node by its key alone, or delete its relationships first");
  }
}
