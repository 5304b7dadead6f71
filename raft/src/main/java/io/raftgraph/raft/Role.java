package io.raftgraph.raft;

/** A replica's role as {@code status} reports it. */
public enum Role {
  LEADER,
  FOLLOWER,
  CANDIDATE,
  LEARNER,
  RECOVERING,
  /** See {@link RaftNode#setSuspendedForCapacity}. */
  SUSPENDED
}
