# Concurrent `MERGE`s create a pattern twice

- Found by: the developer (model) of keyless merges, who had listed the three races as known issues.
- Showed as: two edges after undirected merges from both ends; two elements if a former match or a parallel edge was deleted meanwhile; a second node beside a half-written path.
- Cause: the two commits wrote different elements, and so had no condition in common.
- Fix: the commit [checks the keys that its search has passed, and locks a pattern that spans shards](../merge-without-key.md#conditions-and-locks). The locks, and the checks of vertices, need feature level 2.
- Test: `ConcurrentWriteTest`, `RandomUpdateTest.mergesCreateAPatternOnce`.
- Cost: a keyless merge that creates matches twice. An undirected edge or a path takes one or two more commits, and fails if a leader changes meanwhile.
