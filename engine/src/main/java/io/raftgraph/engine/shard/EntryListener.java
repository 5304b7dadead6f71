package io.raftgraph.engine.shard;

import io.raftgraph.raft.Entry;

/** A listener that also observes each entry, which costs every write a call on each replica. */
public interface EntryListener extends ReplicaListener {
  /** Called before {@code entry} is applied, and before any report or read reveals its commit. */
  default void onEntryCommitted(Replica replica, Entry entry) {}

  /** Called after {@code entry} is applied and appended to the segments, before its waiters run. */
  default void onEntryApplied(Replica replica, Entry entry) {}
}
