package io.raftgraph.graph.store;

import java.io.IOException;
import java.io.OutputStream;

/** Opaque content that a snapshot stores under a name, beside the graph. */
@FunctionalInterface
public interface SnapshotSection {
  /** Runs once, on the thread that writes the snapshot. Must write equal bytes on all replicas. */
  void writeTo(OutputStream output) throws IOException;
}
