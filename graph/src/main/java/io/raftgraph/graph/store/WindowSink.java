package io.raftgraph.graph.store;

/** Accumulates edges, singly or as summaries. The result must not depend on their order. */
public interface WindowSink {
  void addEdge(PropertySource edge);

  /** Adds a result of {@link EdgeSummarizer#takeSummary}. */
  void addSummary(byte[] summary);
}
