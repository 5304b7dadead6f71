# Deletes of edges to a failed shard exhausted the heap

**Found by** an independent tester (model). `delete_edge` of 30,000 edges of 10 KB toward a shard without a majority ended a node of the healthy shard.

**Cause.** Only puts were checked against `write.outbox.size`, although the mirror of a delete holds the edge's old properties.

**Fix.** `delete_edge` and the steps of `delete_vertex` and `delete_edges` are checked too.

**Tests.** `BlockedDeletionTest.fullOutboxRefusesDeletesOfEdgesToTheFailedShard`.

**Cost.** Such a `delete_edge` gets `OVERLOADED`.
