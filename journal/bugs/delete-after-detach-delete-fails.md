# A vertex cannot be deleted after its last neighbor is detached

- Found by: an independent tester (model).
- Showed as: the usual removal of orphans always failed, and with `allow_partial` was applied in part.
- Cause: the cascade of the detached vertex runs after `if_no_edges` of the other, or in another shard at the same time.
- Fix: `OrphanDeletion` gives the edges between the two their own deletes, and refuses a remaining edge before any write.
- Test: `DeletedElementTest.vertexCanBeDeletedAfterItsLastNeighborIsDetached`.
- Cost: one read before a commit that has both kinds of delete.
