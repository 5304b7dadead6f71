# A keyless `MERGE` missed its pattern under a later key

- Found by: a developer (model), by reading the code.
- Showed as: two equal elements, after others had created, changed, created and deleted the pattern before the commit.
- Cause: the chosen key was free again, and an absent element has no version.
- Fix: replicas [remember creations under a later key](../merge-without-key.md#a-key-that-is-taken-and-freed). It needs feature level 2.
- Test: `MergeRaceTest.mergeConflictsAfterItsKeyWasTakenAndFreed`, also across new leaders.
- Cost: one system value per request that creates under a later key, and up to 26 MB of heap on a node with 256 replicas. A merge of an edge with properties reads one more key, and needs the secret.
