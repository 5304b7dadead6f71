package io.raftgraph.graph.store;

import java.util.List;

/**
 * A node of a {@link SummaryTree}. It covers the positions after the preceding node's {@link
 * #last}, through its own.
 */
final class SummaryNode {
  /** Empty in a leaf. */
  final List<SummaryNode> children;

  /** The sort key of the last edge. It is that of a stored edge, so no deleted key remains. */
  final EdgeRecord last;

  long newestTimestampMs;
  long edgeCount;
  byte[] summary;

  /** The number of children, or the cost of scanning a leaf in units of reading one edge. */
  int weight;

  /** Whether an edge of the node's range has changed. Set only within an update of the store. */
  boolean isStale;

  SummaryNode(
      List<SummaryNode> children,
      EdgeRecord last,
      long newestTimestampMs,
      long edgeCount,
      byte[] summary,
      int weight) {
    this.children = children;
    this.last = last;
    this.newestTimestampMs = newestTimestampMs;
    this.edgeCount = edgeCount;
    this.summary = summary;
    this.weight = weight;
  }

  /** Returns a node with {@code children} and {@code weight} that covers all of {@code parts}. */
  static SummaryNode combineNodes(
      List<SummaryNode> parts, List<SummaryNode> children, int weight, EdgeSummarizer summarizer) {
    long edgeCount = 0;
    for (SummaryNode part : parts) {
      summarizer.addSummary(part.summary);
      edgeCount += part.edgeCount;
    }
    return new SummaryNode(
        children,
        parts.getLast().last,
        parts.getFirst().newestTimestampMs,
        edgeCount,
        summarizer.takeSummary(),
        weight);
  }

  boolean isLeaf() {
    return children.isEmpty();
  }
}
