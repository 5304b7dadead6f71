# A node that had missed a token's creation called it invalid

- Found by: three independent testers (model), each on their own.
- Showed as: A cut-off or restarted node answered a valid token with the final `UNAUTHENTICATED`. That ended 6 of 12 consumers, and `backup --follow` at every restart.
- Cause: The lease was checked only for known tokens.
- Fix: An unknown token gets `UNAVAILABLE` unless the cache was confirmed within 3 s. `token create` waits for all nodes or for those 3 s, so a recent confirmation covers every token that a caller can have.
- Test: `RevocationPartitionTest.nodeThatMayHaveMissedACreationDoesNotCallTheTokenInvalid`.
- Open, found by the fix's tester (model): a majority of the nodes that is cut off from the metadata group confirms its own outdated cache. Failing the creation would lose the only copy of its token. `majorityThatMissedACreationDoesNotCallTheTokenInvalid` is expected to fail.
- Cost: `token create` takes 3 s while a node is down.
