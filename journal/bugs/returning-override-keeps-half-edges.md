# A returning override lacks the in halves that a later override's repair deleted

- Found by: independent override tester (model).
- Showed as: Node 6 was overridden (epoch 6) and stopped. The stale node 1 was overridden while no other node ran (epoch 1). Node 6 then
  returned with its disk, against the advice to wipe it, and won. 10 edges from before both overrides had out halves but no in halves,
  `verify` failed, and an acknowledged erasure of their target left all 10.
- Cause: Since [the repair of lower epochs](second-override-skips-repair.md), the intact shard deletes the in halves whose out halves
  the second history lacks. When the first history returns, that shard scans again, but has no half to check. The overridden shard has the
  out halves, but its history already records its own repair, so it starts no pass. The simulator shows these states:

  | Phase | Epoch | Out halves | In halves | Repaired epoch in both shards |
  |---|---|---|---|---|
  | First override | 3 | 1 | 1 | 3 |
  | Second override | 2 | 0 | 0 | 2 |
  | First survivor has returned | 3 | 1 | 0 | 3 |

- Fix: Only the intact shard knows that it has followed another history, so it requests the missing scan. It logs each switch (`PeerHistories`) no later than
  the first mirror, trim or deletion that depends on it, and clears its repaired epoch. The next pass then also checks the overridden shard's halves.
  A pass that spans a switch does not count. Stale routing causes no switch: it only makes the shard ask the leader.
- Cost: Until that pass has ended, `delete_vertex` and deletes of in edges wait in the intact shard, if the overridden one answers. Each other shard scans that one once per switch.
- Limit: A target that was erased during the second history returns with the first history's edges, like other [edges whose delete the source has lost](repair-recreates-erased-vertex.md).
  The first history ended its own repair, so it records no unchanged puts. Both shards have the same state if it acknowledged such a put after its return, and the edge must then stay.
  `returningOverrideDoesNotRecreateAnErasedVertex` is the expected failure.
- Test: `ConcurrentOverrideTest` (`returningOverride…`, `erasureWaitsForTheInHalvesOfAReturningOverride`) and `AlternatingHistoriesTest`.
