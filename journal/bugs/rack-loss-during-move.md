# The loss of one rack during a move stopped the shard

- Found by: independent membership tester (model).
- Showed as: `NO_QUORUM` with two intact replicas in the other racks.
- Cause: The destination voted during its whole backfill, so two of four voters shared a rack.
- Fix: It is promoted only with a confirmation of its history that is under 2 s old. A leaving leader transfers first, a dead
  leaving voter is demoted first, and each step follows the last commit at once.
  If the leaving node lives, four voters still exist for one commit. Demoting it first would expose the other two racks, and a swap in one
  entry permits disjoint majorities. So the promotion names both nodes, and its quorums are those of joint consensus: any three voters, or the two
  that stay. Each majority of four intersects them, so the read barrier and `safe-to-stop` are unchanged. A change of any other voter first ends the joint configuration.
- Test: `MoveFailureTest`, `MembershipTest`, `RandomizedClusterTest`.
- Cost: A joint configuration has format 2. If its rack fails and the leader changes, it lasts until the move continues or is undone, and reads fall back on ReadIndex.
