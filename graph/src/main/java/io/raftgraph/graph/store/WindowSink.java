package io.raftgraph.graph.store;

/** Receives the edges of a window in edge order, singly or as summaries of consecutive edges. */
public interface WindowSink {
  void addEdge(PropertySource edge);

  /** Adds a result of {@link EdgeSummarizer#takeSummary}. */
  void addSummary(byte[] summary);
}
