package io.raftgraph.engine.query.index.operator;

/** Why an index node left a read to the shards. */
public enum FallbackReason {
  /** The index is being built, is catching up, or has reached its memory limit. */
  NOT_READY,
  /** The read needs something that the schema's {@code traversal_index} does not declare. */
  UNCOVERED,
  /** The read needs edges that are older than the {@code newest} ones of the declaration. */
  OLDER_EDGES,
  /** The read needs more work than a loop does without yielding, or more than its budget. */
  TOO_LARGE,
  /** The read aggregates a long window, for which the shard has summaries. */
  WINDOW_AGGREGATE,

  /** The index could not show in time that it is current for a shard. */
  LAGGING,
  /** The read fails, times out or was cancelled. The shards' path reports every error. */
  ERROR
}
