# `DETACH DELETE` kept an in edge that was updated during it

- Found by: an independent tester (model).
- Showed as: the statement counted the edge as deleted, but it stayed, and so did the vertex without its properties.
- Cause: the cascade deletes the versions that existed at its start, and the source's shard does not know of it.
- Fix: the deletion [tracks updated edges as an erasure does](../erasure-and-updates.md#detach-delete). It needs feature level 2.
- Test: `LostUpdateTest.detachDeleteRemovesAnInEdgeThatIsUpdatedMeanwhile`.
- Cost: a put of an edge that is being detached can wait, and the deletion takes one more step.
