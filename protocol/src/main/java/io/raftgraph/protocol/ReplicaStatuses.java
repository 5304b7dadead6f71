package io.raftgraph.protocol;

import io.raftgraph.protocol.v1.ReplicaStatus;

/** Interprets the replicas of a status response. */
public final class ReplicaStatuses {
  private ReplicaStatuses() {}

  /** Returns whether {@code replica} leads or follows, and is not being repaired. */
  public static boolean isActiveVoter(ReplicaStatus replica) {
    return (replica.getRole() == ReplicaStatus.Role.LEADER
            || replica.getRole() == ReplicaStatus.Role.FOLLOWER)
        && !replica.hasRepair();
  }
}
