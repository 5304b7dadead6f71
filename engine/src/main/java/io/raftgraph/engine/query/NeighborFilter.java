package io.raftgraph.engine.query;

import static java.util.Objects.requireNonNull;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.protocol.v1.EdgeCount;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a step's {@code vertex_filter} and {@code neighbor_edges} for one hop, once per
 * distinct neighbor. The lookup that filters a neighbor also returns the properties that the
 * response needs.
 */
final class NeighborFilter {
  private static final long REJECTED = 0;

  /** The new neighbors of one round. A value is {@link #REJECTED} once a condition is false. */
  private static final class Batch {
    final SliceTable neighbors;
    final @Nullable Batch previous;
    @Nullable Records records;

    Batch(SliceTable neighbors, @Nullable Batch previous) {
      this.neighbors = neighbors;
      this.previous = previous;
    }

    boolean isAccepted(int index) {
      return neighbors.getValue(index) != REJECTED
          && (records == null || !records.get(index).isEmpty());
    }

    boolean contains(Slice neighbor) {
      return neighbors.indexOf(neighbor) >= 0 || (previous != null && previous.contains(neighbor));
    }
  }

  private final QueryExecution execution;
  private final @Nullable VertexLookup lookup;
  private final List<EdgeCount> edgeCounts;
  private @Nullable Batch lastBatch;

  /** The index of the neighbor in the batch that {@link #findBatch} returned. */
  private int foundIndex;

  NeighborFilter(
      QueryExecution execution, @Nullable VertexLookup lookup, List<EdgeCount> edgeCounts) {
    this.execution = execution;
    this.lookup = lookup;
    this.edgeCounts = edgeCounts;
  }

  /**
   * Evaluates the conditions for the new neighbors of {@code candidates}, and then runs {@code
   * next}.
   */
  void evaluateNeighbors(Hop candidates, Runnable next) {
    Batch batch = new Batch(candidates.createNeighborTable(execution.getBudget()), lastBatch);
    lastBatch = batch;
    candidates.forEachEdge(
        execution,
        (_, edge) -> {
          if (batch.previous == null || !batch.previous.contains(edge.getNeighbor())) {
            batch.neighbors.add(edge.getNeighbor());
          }
        },
        () -> lookUpNeighbors(batch, next));
  }

  /** Requires an evaluated {@code neighbor}. */
  boolean acceptsNeighbor(Slice neighbor) {
    return findBatch(neighbor).isAccepted(foundIndex);
  }

  boolean hasRecords() {
    return lookup != null;
  }

  /** Returns the lookup's record of an accepted {@code neighbor}. Requires {@link #hasRecords}. */
  Slice getRecord(Slice neighbor) {
    return requireNonNull(findBatch(neighbor).records).get(foundIndex);
  }

  void releaseBuffers(QueryBudget budget) {
    for (; lastBatch != null; lastBatch = lastBatch.previous) {
      budget.releaseTable(lastBatch.neighbors);
      if (lastBatch.records != null) {
        lastBatch.records.release(budget);
      }
    }
  }

  private Batch findBatch(Slice neighbor) {
    for (Batch batch = requireNonNull(lastBatch); ; batch = requireNonNull(batch.previous)) {
      foundIndex = batch.neighbors.indexOf(neighbor);
      if (foundIndex >= 0) {
        return batch;
      }
    }
  }

  private void lookUpNeighbors(Batch batch, Runnable next) {
    if (lookup == null) {
      checkEdgeCount(batch, 0, next);
      return;
    }
    lookup.readVertices(
        execution,
        batch.neighbors,
        records -> {
          batch.records = records;
          checkEdgeCount(batch, 0, next);
        });
  }

  private void checkEdgeCount(Batch batch, int conditionIndex, Runnable next) {
    if (conditionIndex == edgeCounts.size()) {
      next.run();
      return;
    }
    // The value of a vertex is the number of its edges.
    SliceTable counts = execution.getBudget().createTable(batch.neighbors.size());
    execution.forEachIndex(
        batch.neighbors.size(),
        index -> {
          if (batch.isAccepted(index)) {
            counts.setValue(counts.intern(batch.neighbors.get(index)), 0);
          }
        },
        () ->
            countEdges(
                batch,
                counts,
                edgeCounts.get(conditionIndex),
                () -> checkEdgeCount(batch, conditionIndex + 1, next)));
  }

  private void countEdges(Batch batch, SliceTable counts, EdgeCount condition, Runnable next) {
    long minCount = Integer.toUnsignedLong(condition.getMinCount());
    long maxCount =
        condition.hasMaxCount() ? Integer.toUnsignedLong(condition.getMaxCount()) : Long.MAX_VALUE;
    IntConsumer rejectIfOutOfRange =
        index -> {
          if (counts.getValue(index) < minCount || counts.getValue(index) > maxCount) {
            batch.neighbors.setValue(batch.neighbors.indexOf(counts.get(index)), REJECTED);
          }
        };
    long limit = condition.hasMaxCount() ? maxCount + 1 : minCount;
    new Expansion(
            condition.getStep(),
            limit,
            null,
            new ExpandOutput.Neighbors(),
            Expansion.Input.VERTICES,
            List.of())
        .selectEdges(
            execution,
            counts,
            hop ->
                hop.forEachEdge(
                    execution,
                    (index, _) -> counts.setValue(index, counts.getValue(index) + 1),
                    () -> {
                      hop.releaseBuffers(execution.getBudget());
                      execution.forEachIndex(counts.size(), rejectIfOutOfRange, next);
                    }));
  }
}
