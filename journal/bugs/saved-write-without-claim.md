# A crash forgot the request id of a saved write

- Found by: an independent tester (model), by reading the code. It was never released.
- Showed as: A write was saved, and all nodes crashed before its answer. Thirty seconds later, other mutations with the same `request_id` were applied in another shard, and no write had been counted as unchecked.
  Restarts of the followers and then a crash of the home shard's leader had the same effect. On three processes under load, four `SIGKILL`s of all nodes interrupted 345 ids, and one was applied twice.
- Cause: A write started on the votes of the home shard's leader and a witness, which hold the claim only in memory. `ReusedIdProbe` excused every pair during which a process exited, if a majority had faults.
- Fix: A write starts after its claim's commit, unless `write.claim_votes` is set. The probe accepts that excuse only with this setting. Even without it, 100 `BARRIERS` seeds with votes miss the bug, so only the scripted tests cover it.
- Test: `ClaimDurabilityTest.idOfASavedWriteStaysClaimedAfterACrashOfAllNodes` and `idOfASavedWriteStaysClaimedAfterRestartsOfTheFollowersAndACrashOfTheLeader`.
- Cost: 2 to 4 ms for a write with a caller's id under load, as [measured before](../cheaper-writes.md#taking-the-claim-off-the-commit-path).
