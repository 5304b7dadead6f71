# A `MERGE` after the deletion of its transaction's own element duplicated a concurrent one

- Found by: an independent tester (model), with random interleavings of transactions.
- Showed as: two matches, after one transaction merged a keyless pattern, deleted it and merged it again, while another client merged it.
- Cause: the second merge passed over the first key. `MergeGuard` left the check of a written element to its mutation, but an element that is created and deleted has none.
- Fix: the commit expects such a vertex or edge to be absent, if a merge has read it or it has [the first key](../merge-without-key.md#the-first-keys).
- Test: `MergeRaceTest.mergeAfterTheDeletionOfItsOwnElementConflicts` and `mergeOfAnEdgeConflictsAfterItsOwnEdgesWereChangedAndDeleted`.
- Cost: one check per such element, only in these transactions.
