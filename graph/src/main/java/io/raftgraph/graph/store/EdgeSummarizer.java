package io.raftgraph.graph.store;

import java.util.List;

/** Computes the summaries of one edge label. The store does not interpret their bytes. */
public interface EdgeSummarizer extends WindowSink {
  /** Returns the summarized properties, which determine the encoding. Thread-safe. */
  List<Slice> getPropertyNames();

  /** Returns the summary of all that was added since the previous call. */
  byte[] takeSummary();
}
