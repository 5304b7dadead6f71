# During a repair, a large delete waits for a failed shard that it does not need (open)

- Found by: independent override tester (model).
- Showed as: Two shards had no majority, and one was overridden. There, a `delete_vertex` with 66,000 in edges timed out; one with 65,000 took 4.4 s.
- Cause: A regression of [this fix](delete-skips-rewritten-edge.md): beyond `MAX_CHECKED_HALVES`, a request counts as needing every unrepaired source.
- Fix: None attempted. Without the limit, the check would block the loop for a scan of all in halves. A fix needs a check in steps.
- Test: `BlockedRepairTest.largeDeleteInTheOverriddenShardDoesNotWaitForAnUnrelatedShard`, as an expected failure.
