package io.raftgraph.engine.runtime;

/** What a request does or waits for on the node that received it. */
public enum RequestStage {
  /** From its arrival until it is admitted and started. */
  QUEUE,
  /** Decoding, validation and planning. */
  PLANNING,
  /** A write waits for the commit of its request id's claim. */
  CLAIM,
  /** A write waits for its deciding shards, apart from {@link #IN_HALF}. */
  COMMIT,
  /** A deciding shard has committed a write, and waits until the in halves are saved. */
  IN_HALF,
  /** A read on the index waits for the voters' reports, and for its turn on the loop. */
  QUORUM_ROUND,
  /** A read runs on the index. */
  INDEX,
  /** A read waits until the index has caught up with a shard. */
  LAGGING_SHARD,
  /** A read was passed to an index node. */
  FORWARD,
  /** A read runs on the shards: its barriers and hops. */
  SHARDS
}
