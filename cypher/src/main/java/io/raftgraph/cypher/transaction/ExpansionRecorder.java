package io.raftgraph.cypher.transaction;

import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.value.Direction;
import io.raftgraph.cypher.value.Edge;
import org.jspecify.annotations.Nullable;

/** Adds the part of one expansion that a write can depend on to {@link EdgeReads}. */
final class ExpansionRecorder {
  private final Expansion expansion;
  private final EdgeReads reads;
  private final WriteTargets targets;
  private final boolean exposesNeighbors;
  private int sourceIndex;

  /** The read of the source at {@link #sourceIndex}, once it has begun. */
  private @Nullable EdgeRead current;

  /** {@code exposesNeighbors} is whether the statement can tell which neighbors were reached. */
  ExpansionRecorder(
      Expansion expansion, EdgeReads reads, WriteTargets targets, boolean exposesNeighbors) {
    this.expansion = expansion;
    this.reads = reads;
    this.targets = targets;
    this.exposesNeighbors = exposesNeighbors;
  }

  void addEdge(int edgeSourceIndex, Edge edge) {
    finishSourcesBefore(edgeSourceIndex);
    EdgeRead read = beginRead();
    if (read != null) {
      read.countEdge(edge);
      boolean isInHalf = recordsInHalves() && !edge.id().source().equals(read.source.vertex());
      if (isInHalf || targets.hasEdges()) {
        reads.addEdge(read, edge, isInHalf);
      }
    }
  }

  /** Records that the sources before {@code endIndex} have no further edge. */
  void finishSourcesBefore(int endIndex) {
    while (sourceIndex < endIndex) {
      if (current != null) {
        current.finish();
      } else if (isRecorded()) {
        reads.addEmptyRead(expansion, createSelection());
      }
      skipSourcesBefore(sourceIndex + 1);
    }
  }

  /** Records that the remaining edges of the sources before {@code endIndex} are not read. */
  void skipSourcesBefore(int endIndex) {
    if (current != null) {
      reads.endRead(current, createSelection());
    }
    sourceIndex = endIndex;
    current = null;
  }

  private @Nullable EdgeRead beginRead() {
    if (current == null && isRecorded()) {
      current = reads.beginRead(expansion, createSelection());
    }
    return current;
  }

  private EdgeReads.Selection createSelection() {
    return new EdgeReads.Selection(
        expansion.sources().get(sourceIndex),
        expansion.direction(),
        expansion.labels(),
        expansion.neighborLabels(),
        expansion.edgeConditions(),
        recordsInHalves());
  }

  private boolean isRecorded() {
    return targets.hasEdges() || recordsInHalves();
  }

  private boolean recordsInHalves() {
    return targets.hasVertices()
        && expansion.direction() != Direction.OUT
        && (exposesNeighbors || expansion.sources().get(sourceIndex).neighbor() != null);
  }
}
