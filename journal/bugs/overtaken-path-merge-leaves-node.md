# A path `MERGE` that another had overtaken left its node

- Found by: an independent tester (model).
- Showed as: `PARTIALLY_APPLIED`, and two equal nodes of which one had no edge.
- Cause: the commit had written its node, lost its lock, and then found the path complete.
- Fix: it [deletes its part of the path](../merge-without-key.md#a-lost-lock) if the other node exists, and nobody has changed its own.
- Test: `LostLockTest.overtakenCommitDeletesItsPartOfThePath` and `overtakenCommitKeepsANodeThatAnotherHasWritten`.
- Cost: the stream has the puts and their deletes.
