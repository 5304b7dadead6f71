# With many shards, a slow disk still exhausted the heap

- Found by: independent storage tester (model).
- Cause: Every limit was per replica: unwritten log, entries in flight, unapplied entries and the leader's tail.
- Fix: Above 128 MiB of unwritten log on a node, each replica gets an equal share. Raft's byte limits shrink beyond 64 replicas per node.
- Cost: with more than 64 replicas per node, a lagging follower needs a repair sooner.
- Test: `SegmentBackpressureTest`.
