package io.raftgraph.graph.state;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.EdgeList;
import io.raftgraph.graph.store.GraphView;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexCursor;
import io.raftgraph.protocol.v1.DeleteEdges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Iterates over the edge halves of one vertex that a {@link DeleteEdges} selects. The graph may
 * change between calls; edges added meanwhile may be skipped.
 */
public final class SelectedEdgeCursor {
  private final GraphView graph;
  private final DeleteEdges selector;
  private final Slice vertex;
  private final EdgeCursor edges = new EdgeCursor();
  private final List<EdgeList> lists = new ArrayList<>();
  private final int candidateCount;
  private final Set<String> labels;
  private int listIndex = -1;
  private boolean isComplete;

  public SelectedEdgeCursor(GraphView graph, DeleteEdges selector) {
    this.graph = graph;
    this.selector = selector;
    this.vertex = Slice.of(selector.getVertex().toByteArray());
    this.labels = new HashSet<>(selector.getLabelsList());
    List<EdgeList> candidates = findCandidateLists();
    candidateCount = candidates.size();
    for (EdgeList list : candidates) {
      if (selectsList(selector, labels, list.direction(), list.label())) {
        lists.add(list);
      }
    }
  }

  public boolean next() {
    return nextWithin(Integer.MAX_VALUE);
  }

  /**
   * Like {@link #next}, but also returns false after {@code maxListCount} lists without a match.
   */
  public boolean nextWithin(int maxListCount) {
    for (int count = 0; listIndex < 0 || !edges.next(); count++) {
      isComplete = listIndex + 1 == lists.size();
      if (isComplete || count == maxListCount) {
        return false;
      }
      listIndex++;
      edges.open(graph, vertex, direction(), label(), getFromMs(selector), getToMs(selector));
    }
    return true;
  }

  public boolean isComplete() {
    return isComplete;
  }

  /** Returns the number of lists that the constructor examined. */
  int getListCount() {
    return candidateCount;
  }

  public Slice vertex() {
    return vertex;
  }

  public EdgeDirection direction() {
    return lists.get(listIndex).direction();
  }

  public Slice label() {
    return lists.get(listIndex).label();
  }

  /** Returns the cursor that is positioned at the current edge half. */
  public EdgeCursor edge() {
    return edges;
  }

  /** Returns whether the selector matches the edge half that {@code change} puts. */
  boolean selects(ChangeView change) {
    return change.getOwner().equals(vertex)
        && selectsTime(selector, change.timestampMs)
        && selectsList(selector, labels, change.getDirection(), change.label);
  }

  /** Returns whether {@code selector} matches an edge half of its vertex. */
  static boolean selectsEdge(
      DeleteEdges selector, EdgeDirection direction, Slice label, long timestampMs) {
    return selectsTime(selector, timestampMs)
        && selectsList(selector, selector.getLabelsList(), direction, label);
  }

  static boolean selectsTime(DeleteEdges selector, long timestampMs) {
    return timestampMs >= getFromMs(selector) && timestampMs < getToMs(selector);
  }

  /** The list of a named label may be empty, and has the degree 0 here. */
  private List<EdgeList> findCandidateLists() {
    if (selector.getLabelsCount() == 0) {
      VertexCursor vertices = new VertexCursor();
      vertices.find(graph, vertex);
      return vertices.edgeLists();
    }
    List<Slice> sortedLabels = labels.stream().map(Slice::of).sorted().toList();
    return Arrays.stream(EdgeDirection.values())
        .flatMap(direction -> sortedLabels.stream().map(label -> new EdgeList(direction, label, 0)))
        .toList();
  }

  static boolean selectsList(
      DeleteEdges selector, Collection<String> labels, EdgeDirection direction, Slice label) {
    DeleteEdges.Direction excluded =
        direction == EdgeDirection.OUT ? DeleteEdges.Direction.IN : DeleteEdges.Direction.OUT;
    return selector.getDirection() != excluded
        && (labels.isEmpty() || labels.contains(label.toUtf8String()));
  }

  static long getFromMs(DeleteEdges selector) {
    return selector.hasFromMs() ? selector.getFromMs() : Long.MIN_VALUE;
  }

  private static long getToMs(DeleteEdges selector) {
    return selector.hasToMs() ? selector.getToMs() : Long.MAX_VALUE;
  }
}
