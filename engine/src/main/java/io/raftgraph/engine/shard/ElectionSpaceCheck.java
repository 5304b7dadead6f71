package io.raftgraph.engine.shard;

/** The loop service that knows whether the voters of a shard have disk space. */
public interface ElectionSpaceCheck {
  /** See {@link io.raftgraph.raft.RaftHost#lacksSpaceForElection}. */
  boolean lacksSpaceForElection(int shard);
}
