# A group's reset to a snapshot left deleted data in a Java consumer's state

- Found by: independent client tester (model).
- Showed as: After `group reset --from snapshot`, the remedy that `status` prints for expired tokens, an index kept all 40 erased vertices.
- Cause: Only a `TOKEN_EXPIRED` called the reset handler, and the reset removes that error.
- Fix: `BatchDispatcher` calls it at every `SNAPSHOT_BEGIN` instead, which is Python's documented rule.
- Test: `ConsumerGroupIT.resetToASnapshotDiscardsEachShardBeforeItsRows`.
- Cost: It also runs before a first snapshot. After `TOKEN_EXPIRED`, it runs only once the new snapshot begins.
