package io.raftgraph.graph.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SummaryTree}s of one store's long lists with a declared label. They are derived from
 * the store and exist only on the heap, so they affect no snapshot. They are guarded like the
 * store's layers, and are current whenever its queue is empty. See journal/window-aggregates.md.
 */
public final class WindowSummaries {
  /** A list with at most this many edges has no summaries, because a scan of it is as fast. */
  public static final int MAX_SCANNED_EDGE_COUNT = 1024;

  /** The work of one {@link #extendSummaries}, in units of reading one edge. */
  public static final int BUILD_STEP_COST = 2048;

  /** One of this many changes checks whether its list has become long. A prime avoids aliasing. */
  private static final int SAMPLING_INTERVAL = 127;

  /** Per thread and not per store, because a cursor's buffers grow to the largest edge. */
  static final ThreadLocal<EdgeCursor> CURSORS = ThreadLocal.withInitial(EdgeCursor::new);

  private final GraphStore store;
  private final Int2ObjectHashMap<List<SummaryTree>> treesByVertexHash = new Int2ObjectHashMap<>();
  private final List<SummaryTree> changedTrees = new ArrayList<>();
  private final Slice changedLabel = new Slice();
  private Map<Slice, EdgeSummarizer> summarizersByLabel = Map.of();
  private int unsampledCount;

  WindowSummaries(GraphStore store) {
    this.store = store;
  }

  /** Replaces the declared labels. Those with unchanged properties keep their summaries. */
  public void setSummarizers(Map<Slice, EdgeSummarizer> newSummarizersByLabel) {
    store.runUpdate(
        () -> {
          List<SummaryTree> trees =
              treesByVertexHash.values().stream().flatMap(List::stream).toList();
          for (SummaryTree tree : trees) {
            EdgeSummarizer summarizer = newSummarizersByLabel.get(tree.label);
            if (summarizer == null
                || !summarizer.getPropertyNames().equals(findPropertyNames(tree.label))) {
              removeTree(tree);
            }
          }
          summarizersByLabel = Map.copyOf(newSummarizersByLabel);
        });
  }

  /** Returns the summarized properties of {@code label}, or null if it is not declared. */
  public @Nullable List<Slice> findPropertyNames(Slice label) {
    EdgeSummarizer summarizer = summarizersByLabel.get(label);
    return summarizer == null ? null : summarizer.getPropertyNames();
  }

  /**
   * Summarizes the next {@link #BUILD_STEP_COST} of a list, from its newest edges to its oldest.
   * Only the store's owner may call it.
   *
   * @return false, with nothing done, if the list is complete, short or not declared
   */
  public boolean extendSummaries(Slice vertex, EdgeDirection direction, Slice label) {
    // Applying the queue uses the cursor too, so it cannot be left to opening the list.
    store.applyQueue();
    long degree = CURSORS.get().open(store, vertex, direction, label).degree();
    SummaryTree tree = findTree(vertex, direction, label);
    if (degree <= MAX_SCANNED_EDGE_COUNT
        || !summarizersByLabel.containsKey(label)
        || (tree != null && !hasLongTail(tree, degree))) {
      return false;
    }
    store.runUpdate(
        () -> {
          SummaryTree extended = findOrAddTree(vertex, direction, label);
          if (extended != null) {
            extended.refreshNodes(BUILD_STEP_COST);
          }
        });
    return true;
  }

  /** Returns the number of edge halves that summaries cover. */
  public long getCoveredEdgeCount() {
    store.applyQueue();
    return treesByVertexHash.values().stream()
        .flatMap(List::stream)
        .mapToLong(SummaryTree::getCoveredEdgeCount)
        .sum();
  }

  /** Returns whether the tail of a list with {@code degree} is too long for a read to scan. */
  static boolean hasLongTail(SummaryTree tree, long degree) {
    return degree - tree.getCoveredEdgeCount() > SummaryTree.LEAF_WEIGHT;
  }

  @Nullable SummaryTree findTree(Slice vertex, EdgeDirection direction, Slice label) {
    for (SummaryTree tree : treesByVertexHash.getOrDefault(VertexIds.hash(vertex), List.of())) {
      if (tree.direction == direction && tree.label.equals(label) && tree.vertex.equals(vertex)) {
        return tree;
      }
    }
    return null;
  }

  /**
   * Notes that the edge with the identity of {@code record} leaves {@code oldTimestampMs}, and
   * takes the timestamp of {@code record}. {@link #refreshTrees} must follow in the same update.
   *
   * @param isNew whether the edge is known to be absent so far
   */
  void markChanged(ListId list, EdgeRecord record, boolean isNew, long oldTimestampMs) {
    if (summarizersByLabel.isEmpty()) {
      return;
    }
    boolean isSampled = ++unsampledCount == SAMPLING_INTERVAL;
    if (isSampled) {
      unsampledCount = 0;
    } else if (!treesByVertexHash.containsKey(list.vertexHash)) {
      return;
    }
    EdgeDirection direction = ListId.getDirection(list.listKey());
    Slice label = ListId.getLabel(list.listKey(), store.labels, changedLabel);
    SummaryTree tree =
        isSampled
            ? findOrAddTree(list.vertex(), direction, label)
            : findTree(list.vertex(), direction, label);
    if (tree == null) {
      return;
    }
    if (tree.changeCount++ == 0) {
      changedTrees.add(tree);
    }
    if (isNew) {
      tree.addEdge(record);
      return;
    }
    tree.markStale(record);
    if (oldTimestampMs != record.timestampMs) {
      EdgeRecord oldPosition = record.copySortKey();
      oldPosition.timestampMs = oldTimestampMs;
      tree.markStale(oldPosition);
    }
  }

  /**
   * Brings the changed trees up to date. Each also covers more of its tail than was added to it.
   */
  void refreshTrees() {
    for (int index = 0; index < changedTrees.size(); index++) {
      SummaryTree tree = changedTrees.get(index);
      long degree = CURSORS.get().open(store, tree.vertex, tree.direction, tree.label).degree();
      if (degree <= MAX_SCANNED_EDGE_COUNT) {
        removeTree(tree);
        continue;
      }
      int changeCount = tree.changeCount;
      tree.refreshNodes(0);
      if (hasLongTail(tree, degree)) {
        tree.refreshNodes(SummaryTree.LEAF_WEIGHT + 2L * changeCount);
      }
    }
    changedTrees.clear();
  }

  /** Returns null if {@code label} is not declared. */
  private @Nullable SummaryTree findOrAddTree(Slice vertex, EdgeDirection direction, Slice label) {
    SummaryTree tree = findTree(vertex, direction, label);
    EdgeSummarizer summarizer = summarizersByLabel.get(label);
    if (tree == null && summarizer != null) {
      tree = new SummaryTree(store, vertex.copy(), direction, label.copy(), summarizer);
      treesByVertexHash.computeIfAbsent(VertexIds.hash(vertex), _ -> new ArrayList<>(1)).add(tree);
    }
    return tree;
  }

  private void removeTree(SummaryTree tree) {
    int vertexHash = VertexIds.hash(tree.vertex);
    List<SummaryTree> trees = treesByVertexHash.get(vertexHash);
    trees.remove(tree);
    if (trees.isEmpty()) {
      treesByVertexHash.remove(vertexHash);
    }
  }
}
