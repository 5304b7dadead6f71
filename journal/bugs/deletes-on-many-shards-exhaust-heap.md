# Deleting 10,000 vertices on 4,096 shards exhausted the heap

- Found by: independent tester (model).
- Showed as: One request ended one or two of three nodes with 2 GiB of heap.
- Cause: Each deciding shard asked every other shard to flush its outbox, which made 15 million calls. Each reply also rescanned all shards.
- Fix: A loop sends one probe per source for all its shards (`OutboxProbes`). Only a source that reports an unsaved outbox for a shard gets a call from it.
- Test: `WriteMemoryTest.erasuresOfAllShardsShareTheirCallsToOtherShards`. `ErasureCoverageTest` runs at both feature levels.
- Open: No node exits any more. But with all three nodes on three cores, that request still got `PARTIALLY_APPLIED`, and other writes failed for 30 s in two runs, against 1.5 s with puts in place of the deletes. Stack samples showed mostly the Raft and periodic work of 4,096 replicas per node, and elections.
- Cost: A new message, so the fix needs `admin finalize`.
