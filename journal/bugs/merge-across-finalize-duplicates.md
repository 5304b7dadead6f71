# Keyless `MERGE`s on both sides of the finalization created two vertices

- Found by: an independent tester (model).
- Showed as: both committed. After a first fix, that took two nodes that saw different levels, or a request that was under way.
- Cause: the two levels derive different keys.
- Fix: `admin finalize` [fences the commits of level 1](../merge-without-key.md#the-secret) in every shard before it raises the level.
- Test: `MergeRaceTest.commitWithUnsaltedKeysConflictsAfterTheFinalization`.
- Cost: the finalization needs a leader in every shard. If it fails after a fence, keyless merges in that shard get a transient error until it is repeated.
