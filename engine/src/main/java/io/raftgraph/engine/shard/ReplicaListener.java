package io.raftgraph.engine.shard;

import io.raftgraph.raft.Configuration;
import io.raftgraph.storage.segment.LogEntry;
import java.util.List;
import java.util.function.Supplier;

/** Observes all replicas of one loop, including the metadata group's. */
public interface ReplicaListener {
  default void onOpened(Replica replica) {}

  /** Called before the replica's state is freed. A new replica of the shard may open later. */
  default void onClosed(Replica replica) {}

  /** Called instead of {@link #onClosed} when the engine closes. The loop has stopped. */
  default void freeMemory(Replica replica) {}

  /** Called after a change of term, role, leader, configuration or {@link Replica#isLeader}. */
  default void onRoleChanged(Replica replica) {}

  /**
   * Called instead of {@link EntryListener#onEntryApplied} after a repair has applied {@code
   * entries}, of which only the last can change a system value.
   */
  default void onEntriesCopied(Replica replica, Supplier<List<LogEntry>> entries) {}

  /**
   * Called when the log of {@code leaderId} cannot bring {@code target} up to date, so that it must
   * copy from the members of {@code configuration}.
   */
  default void onRepairRequired(RepairTarget target, int leaderId, Configuration configuration) {}

  /** Called when a repair has replaced {@link Replica#getState}, before the old state is freed. */
  default void onStateReplaced(Replica replica) {}
}
