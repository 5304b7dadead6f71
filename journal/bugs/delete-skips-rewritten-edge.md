# A delete without `erase` left an edge that only the repair had rewritten

- Found by: developer (model), by reading; shown by an independent override tester (model).
- Showed as: The source was cut off between the commit of a rewrite and its mirror, and the target's leader restarted. A `delete_vertex`
  of the target got `DELETED` after the cut, but the edge and the vertex remained.
- Cause: The deferral of deletes was only in the old leader's memory, and the deletion took the rewrite for a later put.
- Fix: A delete without `erase` does not start if it selects an in half from a shard that did not answer its flush, while the repair of either
  shard is pending. It would wait for that shard anyway. The target logs the source's history before it allows a rewrite, so later leaders know of the repair.
- Rejected: No bound for that source, as in an erasure. It would delete puts that follow the source's return.
- Cost: Such a delete is not queued, so the client must retry it.
- Limit, by reading: The rule does not cover a rewrite by `verify --repair-edges` while no repair is pending, or an edge without an in half.
  The [logged deferral](undelivered-rewrite-recreates-erased-vertex.md) covers both.
- Test: `BlockedRepairTest.deleteIncludesAnEdgeWhoseRewriteIsInterrupted`.
