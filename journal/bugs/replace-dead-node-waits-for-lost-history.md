# A dead node could not be replaced if it held the last copy of a retained entry

- Found by: independent membership tester (model).
- Showed as: One node was dead, one had lagged, and the third had a flipped bit in an old segment. `replace-node` did not end, the shard kept two running voters, and an old token got `UNAVAILABLE`.
- Cause: The backfill gave up an entry only if every voter answered, and the dead voter was removed only after the backfill.
- Fix: A voter need not answer once an operator drains it and it has been silent for `node.dead.timeout`. An automatic rebuild still waits, because the node may return with the entry.
- Guard: Only a replica that is caught up applies that rule, because all nodes look dead to one that is cut off. A reviewer (model) found that case by reading; it was not reproduced and has no test.
- Test: `DeadHistoryHolderTest`.
- Cost: Such a replacement takes at least that timeout.
