# A repeated Cypher transaction wrote twice

- Found by: an independent tester (model).
- Showed as: Chromium sent the console's POST again after a lost response, and 500 was added twice. The Java and JavaScript drivers repeat a transaction after a lost `COMMIT` reply.
- Cause: a transaction had no identity.
- Fix: `request_id` over HTTP, which the console always sends, and `raftgraph_request_id` in Bolt's transaction metadata. See [repeated-cypher-transactions.md](../repeated-cypher-transactions.md).
- Test: `TransactionClaimTest`, `CypherIT.requestIdWritesAtMostOnce`, `LostCommitReplyIT.requestIdKeepsTheRepeatFromWriting`, and the console's test of a statement that the browser sends again.
- Cost: one more commit for a transaction with an id. A driver's repeat without an id still writes twice, which `LostCommitReplyIT` pins.
