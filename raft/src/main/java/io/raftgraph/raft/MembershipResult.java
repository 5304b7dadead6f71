package io.raftgraph.raft;

/** The result of a membership request. Requests are idempotent: repeat one until it is done. */
public enum MembershipResult {
  /** The committed configuration satisfies the request. */
  DONE,
  /** A configuration entry or the leader's first entry has not committed yet. */
  IN_PROGRESS,
  /** The learner has not caught up, or the new voters would have no reachable majority. */
  NOT_READY,
  /** This replica does not lead, or is itself to be removed and is transferring leadership. */
  NOT_LEADER
}
