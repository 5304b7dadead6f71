# A returning override lacks the in halves that a later override's repair deleted

- Found by: independent override tester (model).
- Showed as: Node 6 was overridden (epoch 6) and stopped. The stale node 1 was overridden while no other node ran (epoch 1). Node 6 then
  returned with its disk, against the advice to wipe it, and won. 10 edges from before both overrides had out halves but no in halves,
  `verify` failed, and an acknowledged erasure of their target left all 10.
- Cause: Since [the repair of lower epochs](bug-second-override-skips-repair.md), the intact shard deletes the in halves whose out halves
  the second history lacks. When the first history returns, that shard scans again, but has no half to check. The overridden shard has the
  out halves, but its history already records its own repair, so it starts no pass. The simulator shows these states:

  | Phase | Epoch | Out halves | In halves | Repaired epoch in both shards |
  |---|---|---|---|---|
  | First override | 3 | 1 | 1 | 3 |
  | Second override | 2 | 0 | 0 | 2 |
  | First survivor has returned | 3 | 1 | 0 | 3 |

- Open: No fix was attempted. The change that caused this regression stays, because the bug that it fixed needs no operator error.
  `raftgraph verify --repair-edges` restores the in halves.
- Design, untested: Only the intact shard knows that it has repaired another history, so it must request the missing scan.
  1. Before the first page of a pass, it commits the pass's epoch. If the previous one was concurrent, it also commits a flag that requires
     a reverse scan. `repaired-epoch/` is not enough: the first history can return after a pass has deleted halves but before it has ended,
     and that key then still holds the first epoch.
  2. While the flag is set, a pass is due, and `HalfEdgeRepair` also sends `CHECK_PAGE` to the overridden shard, with its own shard as
     `peer_shards`. Each request names the epoch, and a leader of another epoch refuses it. The entry that records the repair clears the flag.
  3. While that scan is due, `delete_vertex` and deletes of in edges wait in the intact shard, as they do in an overridden one.
     Otherwise an erasure still misses the edges. This costs availability while the overridden shard is down.
  4. Unsolved: a target that was erased during the second history. The first history has discarded its records of unchanged puts at the end
     of its own repair, so `OverrideState.isLastPutBeforeOverride` can no longer prove that such an edge is older than the erasure.
- Test: `ConcurrentOverrideTest.returningOverrideRestoresItsInHalves` is expected to fail.
  `manualRepairRestoresTheInHalvesOfAReturningOverride` checks the same scenario's preconditions and the remedy.
