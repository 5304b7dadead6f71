# A `MERGE` that found its edge succeeded before the in half existed

- Found by: an independent tester (model).
- Showed as: 10 of 3,435 leader reads from the target missed an edge that the same client's `MERGE` had just matched. The bookmark was empty.
- Cause: the match reads the out half, and a statement without mutations sent nothing. A native no-op waits for the outbox.
- Fix: the statement waits for the mirrors of the edges that it matched, and a deleting one for unsaved deletes at the vertices that it read. See [cypher-in-half-waits.md](../cypher-in-half-waits.md).
- Test: `InHalfWaitTest.matchingMergeWaitsForTheInHalf`, `InHalfWaitTest.repeatedDeleteWaitsForTheInHalf`.
- Cost: one more leader read for such a statement. It fails transiently while the target's shard is down and mirrors for it are unsaved. The bookmark and the wait of a repeated delete need feature level 2.
