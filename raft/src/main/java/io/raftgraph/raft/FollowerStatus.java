package io.raftgraph.raft;

/**
 * A leader's view of another member.
 *
 * @param matchIndex the last entry that the member is known to hold durably
 * @param reachable whether it replied within the election timeout and has not disconnected since
 * @param current whether its last reply said that it is not recovering
 * @param repairing whether it is copying files instead of receiving entries
 * @param caughtUp whether it is reachable, current and receives entries from the in-memory tail
 */
public record FollowerStatus(
    int nodeId,
    boolean voter,
    long matchIndex,
    boolean reachable,
    boolean current,
    boolean repairing,
    boolean caughtUp) {}
