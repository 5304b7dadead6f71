# A node halted when many consumers started at a snapshot

- Found by: independent tester (model).
- Showed as: with 300 new consumers of all shards, a node exited with its own `OVERLOADED`.
- Cause: a full history queue threw, and a follower that first had to apply the pin queued its read from a waiter, outside the handler that catches refusals. Each refused read also leaked a reference to its view.
- Fix: a queue refuses by answering the caller (`Caller.tryEnterQueue`), and throws nothing. The queue takes a view's reference only once it has accepted the read. See [reconnect-storm](../reconnect-storm.md).
- Test: `ReconnectStormTest.followerSurvivesNewSnapshotsBehindThousandsOfReaders`. No test counts the references.
- Cost: a loop queues up to 65,536 calls instead of 8,192 of each kind.
