# A concurrent `MERGE` of a path with a key got a constraint error

- Found by: an independent tester (model).
- Showed as: 1 of 12,000 contended merges failed with an error that no driver retries.
- Cause: it saw the winner's node before its edges.
- Fix: it [asks for the pattern's lock, and matches again](../merge-without-key.md#a-path-with-a-given-key). The lock needs feature level 2.
- Test: `MergeRaceTest.mergeBesideAHalfWrittenPathWithAKeyGetsNoConstraintError`.
- Cost: one more commit for a non-atomic merge of an edge with a new node that has properties, and before a true constraint error.
