package io.raftgraph.graph.store;

/** Consecutive mutations of a {@link MutationBatch}, ordered by their partition of the backlog. */
public final class PartitionedMutations {
  final MutationBatch batch;

  /** The offset in the batch at which each partition starts, and then the end of the last. */
  final int[] bounds;

  PartitionedMutations(MutationBatch batch, int[] bounds) {
    this.batch = batch;
    this.bounds = bounds;
  }
}
