# A Cypher delete missed an edge that `wait_for: SOURCE` had acknowledged

- Found by: an independent tester (model).
- Showed as: `DETACH DELETE` of the target succeeded and deleted nothing, for about 60 of 100 edges.
- Cause: only a native delete flushed the outboxes for its shard. The statement's `MATCH` found no vertex, so it sent no delete.
- Fix: before a deleting statement first reads vertices or in edges of a shard, it flushes that shard's early sources. See [cypher-in-half-waits.md](../cypher-in-half-waits.md).
- Test: `InHalfWaitTest.deleteSeesAnEdgeThatOnlyItsSourceHasSaved`.
- Cost: one more leader read per shard and deleting statement. Like a native delete, it needs every shard with recent `SOURCE` writes.
