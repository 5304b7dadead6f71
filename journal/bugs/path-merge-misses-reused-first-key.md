# A path `MERGE` to a vertex without properties missed a reused first key

- Found by: an independent tester (model), with random interleavings of transactions.
- Showed as: two matching paths, after the oldest of several changed paths was deleted and another client merged the pattern before the commit.
- Cause: such a vertex has no put that checks the keys which its search passed over, and only the edge of the last occupant was checked. The other merge took the first key, so no replica noted it.
- Fix: the commit also checks [the edge between the vertices with the first keys](../merge-without-key.md#the-first-keys).
- Test: `MergeRaceTest.mergeOfAPathConflictsAfterItsFirstKeyWasFreedAndTaken`.
- Cost: one more read and check per edge, if the first key of such a vertex is taken.
