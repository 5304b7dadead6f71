package io.raftgraph.engine.lifecycle;

import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphView;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexCursor;
import io.raftgraph.protocol.v1.EdgeTtl;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a shard's vertices for out halves past their TTL. Lists are sorted by timestamp, so
 * the cost is one seek per vertex and policy, plus the expired edges.
 */
final class ExpiryScan {
  /** Bounds the time for which a slice and its log entry occupy a loop. */
  static final int MAX_SLICE_EDGES = 128;

  private static final int MAX_SLICE_STEPS = 512;

  private final GraphView graph;
  private final List<EdgeTtl> ttls;
  private final List<Slice> labels;
  private final VertexCursor vertices = new VertexCursor();
  private final EdgeCursor edges = new EdgeCursor();

  /** The index of the policy whose list {@link #edges} reads; -1 before the first vertex. */
  private int policyIndex = -1;

  private boolean isComplete;

  /** Starts after the vertex {@code afterId}, or at the first if it is null. */
  ExpiryScan(GraphView graph, List<EdgeTtl> ttls, @Nullable Slice afterId) {
    this.graph = graph;
    this.ttls = ttls;
    labels = ttls.stream().map(ttl -> Slice.of(ttl.getLabel())).toList();
    vertices.openScan(graph, afterId);
  }

  List<EdgeTtl> getTtls() {
    return ttls;
  }

  boolean isComplete() {
    return isComplete;
  }

  /**
   * Does a bounded part of the pass, and returns how many edges it added to {@code batch}.
   *
   * @param acceptsTarget false leaves the edges to that vertex for a later pass
   */
  int scanSlice(long nowMs, Predicate<Slice> acceptsTarget, EdgeDeleteBatch batch) {
    int edgeCount = 0;
    int byteCount = 0;
    for (int step = 0;
        step < MAX_SLICE_STEPS
            && edgeCount < MAX_SLICE_EDGES
            && byteCount < EdgeDeleteBatch.MAX_STEP_BYTES
            && !isComplete;
        step++) {
      if (policyIndex < 0 || !edges.next()) {
        openNextList(nowMs);
      } else if (acceptsTarget.test(edges.neighbor())) {
        byteCount += batch.addEdge(vertices.id(), labels.get(policyIndex), edges.neighbor(), edges);
        edgeCount++;
      }
    }
    return edgeCount;
  }

  /** Like {@link #scanSlice}, but only counts the edges. */
  int countSlice(long nowMs) {
    int edgeCount = 0;
    for (int step = 0; !isComplete; step++) {
      boolean hasEdge = policyIndex >= 0 && edges.next();
      edgeCount += hasEdge ? 1 : 0;
      if (step == MAX_SLICE_STEPS) {
        break;
      }
      if (!hasEdge) {
        openNextList(nowMs);
      }
    }
    return edgeCount;
  }

  /** Returns the last vertex that {@link #countSlice} has visited. */
  Slice getVertex() {
    return vertices.id();
  }

  private void openNextList(long nowMs) {
    policyIndex = (policyIndex + 1) % ttls.size();
    if (policyIndex == 0 && !vertices.next()) {
      isComplete = true;
      return;
    }
    long cutoffMs = nowMs - ttls.get(policyIndex).getTtlMs();
    edges.open(
        graph, vertices.id(), EdgeDirection.OUT, labels.get(policyIndex), Long.MIN_VALUE, cutoffMs);
  }
}
