package io.raftgraph.engine.query.operator;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.QueryBudget;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.request.EdgeCountRange;
import io.raftgraph.engine.query.scatter.Records;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.protocol.v1.EdgeCount;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import java.util.function.IntConsumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a step's {@code vertex_filter} and {@code neighbor_edges} for one hop, once per
 * distinct neighbor. The lookup that filters a neighbor also returns the properties that the
 * response needs.
 */
public final class NeighborFilter {
  private static final long REJECTED = 0;
  private static final int INITIAL_CANDIDATE_COUNT = 64;

  /**
   * The new neighbors of one round. Their ids are consecutive from {@link #firstId}. A value is
   * {@link #REJECTED} once a condition is false.
   */
  private static final class Batch implements Hop.EdgeVisitor {
    final SliceTable neighbors;
    final @Nullable Batch previous;
    final int firstId;
    @Nullable Records records;

    /** The neighbor's id for each candidate edge of the round, so that it is hashed only once. */
    final IntArrayList candidateIds = new IntArrayList(INITIAL_CANDIDATE_COUNT, -1);

    Batch(SliceTable neighbors, @Nullable Batch previous) {
      this.neighbors = neighbors;
      this.previous = previous;
      this.firstId = previous == null ? 0 : previous.firstId + previous.neighbors.size();
    }

    @Override
    public void visitEdge(int vertexIndex, EdgeListReader edge) {
      int id = previous == null ? -1 : previous.findId(edge.getNeighbor());
      candidateIds.addInt(id >= 0 ? id : firstId + neighbors.intern(edge.getNeighbor()));
    }

    boolean isAccepted(int index) {
      return neighbors.getValue(index) != REJECTED
          && (records == null || !records.get(index).isEmpty());
    }

    private int findId(Slice neighbor) {
      int index = neighbors.indexOf(neighbor);
      return index >= 0 ? firstId + index : previous == null ? -1 : previous.findId(neighbor);
    }
  }

  private final QueryExecution execution;
  private final @Nullable VertexLookup lookup;
  private final List<EdgeCount> edgeCounts;
  private @Nullable Batch lastBatch;

  NeighborFilter(
      QueryExecution execution, @Nullable VertexLookup lookup, List<EdgeCount> edgeCounts) {
    this.execution = execution;
    this.lookup = lookup;
    this.edgeCounts = edgeCounts;
  }

  /** Appends an edge whose details are the id of its {@code neighbor}. */
  static void writeEdgeWithId(Slice neighbor, int id, WireWriter output) {
    neighbor.writeDelimited(output);
    output.writeByte(Integer.BYTES).writeInt(id);
  }

  /** Reads the id that {@link #writeEdgeWithId} wrote. */
  public static int readId(EdgeListReader edge) {
    return ShortRanges.getInt(edge.getNeighbor().array(), edge.getNeighbor().end() + 1);
  }

  /**
   * Evaluates the conditions for the new neighbors of {@code candidates}, and then runs {@code
   * next}.
   */
  void evaluateNeighbors(Hop candidates, Runnable next) {
    Batch batch = new Batch(candidates.createNeighborTable(execution.getBudget()), lastBatch);
    lastBatch = batch;
    candidates.forEachEdge(execution, batch, () -> lookUpNeighbors(batch, next));
  }

  /** Returns the neighbor's id for each edge of the last evaluated candidates. */
  IntArrayList getCandidateIds() {
    return requireNonNull(lastBatch).candidateIds;
  }

  boolean acceptsNeighbor(int id) {
    Batch batch = findBatch(id);
    return batch.isAccepted(id - batch.firstId);
  }

  public boolean hasRecords() {
    return lookup != null;
  }

  /** Returns the lookup's record of an accepted neighbor. Requires {@link #hasRecords}. */
  public Slice getRecord(int id) {
    Batch batch = findBatch(id);
    return requireNonNull(batch.records).get(id - batch.firstId);
  }

  void releaseBuffers(QueryBudget budget) {
    for (; lastBatch != null; lastBatch = lastBatch.previous) {
      budget.releaseTable(lastBatch.neighbors);
      if (lastBatch.records != null) {
        lastBatch.records.release(budget);
      }
    }
  }

  private Batch findBatch(int id) {
    Batch batch = requireNonNull(lastBatch);
    while (id < batch.firstId) {
      batch = requireNonNull(batch.previous);
    }
    return batch;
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
    EdgeCountRange range = EdgeCountRange.of(condition);
    IntConsumer rejectIfOutOfRange =
        index -> {
          if (!range.contains(counts.getValue(index))) {
            batch.neighbors.setValue(batch.neighbors.indexOf(counts.get(index)), REJECTED);
          }
        };
    new Expansion(
            condition.getStep(),
            range.getDecidingCount(),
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
