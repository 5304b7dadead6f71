package io.raftgraph.graph.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A B+ tree of the summaries of one edge list. It covers a prefix of the list in edge order; the
 * remaining, older edges are its <em>tail</em>. A new edge is added to the nodes above it. Every
 * other change makes them stale, and {@link #refreshNodes} computes those again from the store, so
 * no value is ever subtracted. The same operation splits leaves and extends the tree.
 */
final class SummaryTree {
  /** A new leaf has from this to twice this weight, unless its range has less. */
  static final int LEAF_WEIGHT = 128;

  private static final int MAX_CHILD_COUNT = 16;
  private static final int PROPERTY_BYTES_PER_WEIGHT = 128;

  final Slice vertex;
  final EdgeDirection direction;
  final Slice label;

  /** The top level; all its nodes have the same height. */
  List<SummaryNode> roots = List.of();

  /** The number of changes since the last refresh. */
  int changeCount;

  private final GraphStore store;
  private final EdgeSummarizer summarizer;

  /** {@code summarizer} is shared by the trees of {@code store}. */
  SummaryTree(
      GraphStore store,
      Slice vertex,
      EdgeDirection direction,
      Slice label,
      EdgeSummarizer summarizer) {
    this.store = store;
    this.vertex = vertex;
    this.direction = direction;
    this.label = label;
    this.summarizer = summarizer;
  }

  /** Returns the number of edges before the tail. */
  long getCoveredEdgeCount() {
    long count = 0;
    for (SummaryNode root : roots) {
      count += root.edgeCount;
    }
    return count;
  }

  /** Marks the nodes whose range has {@code position}. */
  void markStale(EdgeRecord position) {
    for (SummaryNode node = findNode(roots, position);
        node != null;
        node = findNode(node.children, position)) {
      node.isStale = true;
    }
  }

  /** Adds {@code edge}, which the list did not have, to the nodes whose range has it. */
  void addEdge(EdgeRecord edge) {
    int propertiesOffset = edge.propertiesOffset();
    PropertySource properties =
        (name, reader) ->
            PropertyCodec.findProperty(
                edge.array, propertiesOffset, edge.end, name, store.propertyPrefixes, reader);
    for (SummaryNode node = findNode(roots, edge);
        node != null;
        node = findNode(node.children, edge)) {
      summarizer.addSummary(node.summary);
      summarizer.addEdge(properties);
      node.summary = summarizer.takeSummary();
      node.edgeCount++;
      node.newestTimestampMs = Math.max(node.newestTimestampMs, edge.timestampMs);
      if (node.isLeaf()) {
        node.weight += getWeight(edge, edge.end - propertiesOffset);
        if (node.weight >= 2 * LEAF_WEIGHT) {
          markStale(edge);
        }
      }
    }
  }

  /** Returns the one of {@code nodes} whose range has {@code position}; null if it follows all. */
  private @Nullable SummaryNode findNode(List<SummaryNode> nodes, EdgeRecord position) {
    for (int index = 0; index < nodes.size(); index++) {
      if (position.compare(nodes.get(index).last, store.labels) <= 0) {
        return nodes.get(index);
      }
    }
    return null;
  }

  /** A leaf holds a key on the heap, so long keys make it cover more properties. */
  private static int getWeight(EdgeRecord edge, int propertyBytes) {
    if (propertyBytes < PROPERTY_BYTES_PER_WEIGHT) {
      return 1;
    }
    int keyBytes = edge.versionOffset() - edge.identityOffset;
    return 1 + propertyBytes / Math.max(PROPERTY_BYTES_PER_WEIGHT, 2 * keyBytes);
  }

  /** Replaces the stale nodes, and covers further edges of the tail up to {@code tailWeight}. */
  void refreshNodes(long tailWeight) {
    changeCount = 0;
    roots =
        roots.isEmpty()
            ? scanLeaves(null, null, tailWeight)
            : refreshLevel(roots, null, tailWeight);
    while (roots.size() > MAX_CHILD_COUNT) {
      roots = groupNodes(roots);
    }
    while (roots.size() == 1 && !roots.getFirst().isLeaf()) {
      roots = roots.getFirst().children;
    }
  }

  /** Returns the replacement of the consecutive {@code nodes}, which follow {@code after}. */
  private List<SummaryNode> refreshLevel(
      List<SummaryNode> nodes, @Nullable EdgeRecord after, long tailWeight) {
    List<SummaryNode> result = new ArrayList<>(nodes.size() + 1);
    nodes.getLast().isStale |= tailWeight > 0;
    for (int start = 0, end = 1; start < nodes.size(); start = end++) {
      if (!nodes.get(start).isStale) {
        result.add(nodes.get(start));
        continue;
      }
      // A sparse node takes in its successor, which bounds the memory after deletes.
      while (end < nodes.size()
          && (nodes.get(end).isStale || (end == start + 1 && isSparse(nodes.get(start))))) {
        end++;
      }
      result.addAll(
          replaceNodes(
              nodes.subList(start, end),
              start == 0 ? after : nodes.get(start - 1).last,
              end == nodes.size() ? tailWeight : 0));
    }
    return result;
  }

  private List<SummaryNode> replaceNodes(
      List<SummaryNode> nodes, @Nullable EdgeRecord after, long tailWeight) {
    if (nodes.getFirst().isLeaf()) {
      return scanLeaves(after, nodes.getLast().last, tailWeight);
    }
    List<SummaryNode> children = new ArrayList<>();
    nodes.forEach(node -> children.addAll(node.children));
    return groupNodes(refreshLevel(children, after, tailWeight));
  }

  private static boolean isSparse(SummaryNode node) {
    return node.weight < (node.isLeaf() ? LEAF_WEIGHT / 2 : MAX_CHILD_COUNT / 4);
  }

  /** Returns the fewest parents of {@code nodes}, with equal numbers of children. */
  private List<SummaryNode> groupNodes(List<SummaryNode> nodes) {
    int parentCount = Math.ceilDiv(nodes.size(), MAX_CHILD_COUNT);
    List<SummaryNode> parents = new ArrayList<>(parentCount);
    for (long index = 0; index < parentCount; index++) {
      List<SummaryNode> children =
          List.copyOf(
              nodes.subList(
                  (int) (index * nodes.size() / parentCount),
                  (int) ((index + 1) * nodes.size() / parentCount)));
      parents.add(SummaryNode.combineNodes(children, children, children.size(), summarizer));
    }
    return parents;
  }

  /** Summarizes the edges after {@code after} through {@code last}, and then {@code tailWeight}. */
  private List<SummaryNode> scanLeaves(
      @Nullable EdgeRecord after, @Nullable EdgeRecord last, long tailWeight) {
    List<SummaryNode> leaves = new ArrayList<>();
    EdgeRecord position = new EdgeRecord();
    long newestTimestampMs = 0;
    int edgeCount = 0;
    int weight = 0;
    EdgeCursor cursor = WindowSummaries.CURSORS.get();
    cursor.openAfter(store, vertex, direction, label, after);
    while (cursor.next()) {
      int edgeWeight = getWeight(cursor.getRecord(), cursor.getStoredPropertyBytes());
      if (last == null || cursor.getRecord().compare(last, store.labels) > 0) {
        if (tailWeight <= 0) {
          break;
        }
        tailWeight -= edgeWeight;
      }
      if (edgeCount++ == 0) {
        newestTimestampMs = cursor.timestampMs();
      }
      summarizer.addEdge(cursor);
      position.setSortKey(cursor.getRecord());
      weight += edgeWeight;
      if (weight >= LEAF_WEIGHT) {
        leaves.add(createLeaf(position, newestTimestampMs, edgeCount, weight));
        edgeCount = 0;
        weight = 0;
      }
    }
    if (edgeCount > 0) {
      SummaryNode rest = createLeaf(position, newestTimestampMs, edgeCount, weight);
      if (!leaves.isEmpty()) {
        SummaryNode full = leaves.removeLast();
        rest =
            SummaryNode.combineNodes(
                List.of(full, rest), List.of(), full.weight + weight, summarizer);
      }
      leaves.add(rest);
    }
    return leaves;
  }

  private SummaryNode createLeaf(EdgeRecord last, long newestTimestampMs, int count, int weight) {
    return new SummaryNode(
        List.of(), last.copySortKey(), newestTimestampMs, count, summarizer.takeSummary(), weight);
  }
}
