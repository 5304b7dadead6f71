# The repair of a lower epoch does not end, and blocks `delete_vertex`

- Found by: independent override tester (model).
- Showed as: The survivor of an override wrote one edge into another shard and was wiped. A second override reached no other node, and took a lower epoch.
  25 s after all nodes had returned, `delete_vertex` of a vertex without edges got `UNAVAILABLE`, "a repair of its edges, is in progress". `status` listed no problem.
- Cause, by reading: The [repair of the lower epoch](second-override-skips-repair.md) logs a delete of that edge, but the intact shard
  [refuses its mirror](second-override-fences-mirrors.md). The pass is repeated, and `InboundFlush` keeps reporting a repairing source.
  The simulator agrees: the in half remains, the outbox is not empty, and the delete succeeds if the lost history wrote no edge.
- Fix: The intact shard [accepts the mirrors of a concurrent history](second-override-fences-mirrors.md), so the pass ends.
- Test: `ConcurrentOverrideTest.repairOfALowerEpochDoesNotBlockDeletes`.
