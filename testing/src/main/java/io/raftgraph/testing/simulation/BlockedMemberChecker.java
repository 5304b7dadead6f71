package io.raftgraph.testing.simulation;

import io.raftgraph.protocol.v1.ShardAssignment;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that a member which reports a blocked handler owns no shard while its group has a working
 * member. A member that keeps an assignment between two heartbeats was in the group throughout.
 */
final class BlockedMemberChecker {
  private record Heartbeat(long sendNs, long receiptNs) {}

  private final Map<ShardAssignment, Long> firstReceiptsNs = new HashMap<>();
  private final List<Heartbeat> blockedOwnerHeartbeats = new ArrayList<>();

  void recordBlockedHeartbeat(List<ShardAssignment> assignments, long sendNs, long receiptNs) {
    if (!assignments.isEmpty()) {
      blockedOwnerHeartbeats.add(new Heartbeat(sendNs, receiptNs));
    }
  }

  /** Checks the response to a member that has never reported a blocked handler. */
  void checkWorkingHeartbeat(List<ShardAssignment> assignments, long sendNs, long receiptNs) {
    for (ShardAssignment assignment : assignments) {
      long firstNs = firstReceiptsNs.computeIfAbsent(assignment, _ -> receiptNs);
      if (blockedOwnerHeartbeats.stream()
          .anyMatch(blocked -> firstNs < blocked.sendNs() && blocked.receiptNs() < sendNs)) {
        throw new PromiseViolation("P4", "a blocked member kept shards beside", assignment);
      }
    }
  }
}
