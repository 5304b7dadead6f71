# A reused request id was applied although a replica of its home shard knew it

- Found by: independent testers (models).
- Showed as: 15 of 30 reused ids were applied while two of four shards had no majority. With a short `timeout_ms`, one dead and one briefly stalled node had the same effect.
- Cause: Without a majority in the home shard, the write skipped the check altogether.
- Fix: [The remaining replicas check the id](../request-ids-in-an-outage.md).
- Test: `RequestIdReuseTest.remainingReplicaOfAHomeShardChecksIdsFromBeforeAndDuringItsOutage` and `reusedIdWithAShortTimeoutIsRefusedDuringABriefStall`.
- Cost: One more round trip for such a write. The fix needs `admin finalize`.
- Open: The cases in which no reachable replica knows the id. Two tests of them are expected failures.
