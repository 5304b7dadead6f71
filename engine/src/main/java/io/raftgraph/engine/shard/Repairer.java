package io.raftgraph.engine.shard;

import io.raftgraph.raft.Configuration;
import io.raftgraph.storage.ShardLog;
import java.util.Optional;
import java.util.function.Consumer;

/** The loop service that brings a lagging replica up to date from its peers' files. */
public interface Repairer {
  /** See {@link io.raftgraph.raft.RaftHost#onRepairRequired}. */
  void startRepair(Replica replica, int leaderId, long targetIndex, Configuration configuration);

  /**
   * Passes the state of a peer's snapshot to {@code onFinished}, or nothing if {@code log} is to be
   * loaded.
   */
  void repairBeforeOpening(int shard, ShardLog log, Consumer<Optional<AppliedState>> onFinished);
}
