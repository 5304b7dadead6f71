package io.raftgraph.bench.payments;

/** How the four traversals of a risk check are sent. */
public enum CheckFormat {
  MULTI_READ,
  SEPARATE_READS,
  /** One Cypher statement over Bolt. */
  CYPHER
}
