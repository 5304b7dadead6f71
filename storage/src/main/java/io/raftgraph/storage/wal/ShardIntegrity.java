package io.raftgraph.storage.wal;

/** Whether a replica holds all state that it has reported as durable. The ordinal is stored. */
public enum ShardIntegrity {
  /** It may have lost state. Releases up to 0.3.0 stored this value for a missing witness too. */
  SUSPECT,
  CURRENT,
  /** It was {@link #CURRENT} until a start found no witness, and nothing else is wrong. */
  UNCONFIRMED
}
