# A working member was removed while it handled the backlog of another shard

- Found by: independent tester of fixes (model).
- Showed as: A member inherited two shards, handled two long batches of one first, and was removed 2 s after it had finished a batch.
- Cause: It got one timeout per overdue shard, and the shard that it was handling was not overdue.
- Fix: Its shards with a backlog count too. That alone left a third removal in 5 of 27 runs, because the count fell when the member handed a shard over. So each wait keeps its highest count, and 18 runs then had none.
- Test: `GroupProgressTest.backlogOfAnotherShardAddsOneTimeout` and `handoverOfABacklogDoesNotShortenTheTimeoutOfAnotherShard`.
- Cost: A member that is blocked on one shard keeps it for one more timeout per other shard with a backlog.
