package io.raftgraph.engine.shard;

import io.raftgraph.raft.Configuration;

/** The loop service that brings a lagging replica up to date from its peers' files. */
public interface Repairer {
  /** See {@link io.raftgraph.raft.RaftHost#onRepairRequired}. */
  void startRepair(Replica replica, int leaderId, long targetIndex, Configuration configuration);
}
